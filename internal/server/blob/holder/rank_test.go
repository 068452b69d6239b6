package holder

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

func TestTheGroupThatARedeployWaitsForIsRepairedFirst(t *testing.T) {
	const count, others = 1000, 4
	r, a, b, c := newRig(t, fullSize, func(r *rig) { r.memory = 4 * record.MaxBlobSize })
	d, e := r.servers[3], r.servers[4]
	groups := []record.GroupID{r.createGroup(a, e, c)}
	for range others {
		groups = append(groups, r.createGroup(a, b, c))
	}
	for range count {
		r.putIn(groups[0], a, e, c)
		for _, g := range groups[1:] {
			r.putIn(g, a, b, c)
		}
	}
	r.wipe(c)
	repair := config.Delta{Redeploy: &config.Redeploy{Turns: []config.Turn{{Server: e.id, Stage: config.Lent}}}}
	for _, g := range groups {
		repair.MoveSlots = append(repair.MoveSlots, config.SlotMove{Group: g, Slot: 2, To: d.id})
		repair.GiveUpMembers = append(repair.GiveUpMembers, config.GroupMember{Group: g, Server: c.id})
	}
	r.change(repair)
	r.within(time.Minute, "filling the batch's group", func() bool {
		info, _ := d.holder.Pieces.Group(groups[0])
		return info.Pieces == count
	})
	fetched := d.holder.Stats().FetchedPieces
	t.Logf("%d of %d pieces", fetched, len(groups)*count)
	if fetched > 2*count {
		t.Errorf("the batch has waited for %d pieces, and needs %d", fetched, count)
	}
	r.finish()
}

func TestRanksOfRepairs(t *testing.T) {
	copies := &config.Group{Holders: []config.ServerID{1, 2, 3}}
	wide := &config.Group{Holders: []config.ServerID{1, 2, 3, 4, 5, 6}, Code: config.NewCode(3, 3)}
	wiped := &config.Group{Holders: wide.Holders, Code: wide.Code, Wiped: []config.ServerID{5}}
	at := func(id config.ServerID, stage config.Stage) *config.Redeploy {
		return &config.Redeploy{Turns: []config.Turn{{Server: id, Stage: stage}}}
	}
	ended := &config.Redeploy{Turns: at(1, config.Lent).Turns, Ended: true}
	for name, test := range map[string]struct {
		redeploy *config.Redeploy
		group    *config.Group
		self     config.ServerID
		want     int
	}{
		"no redeploy":                {nil, copies, 3, holdsUpNobody},
		"an aborted one":             {ended, copies, 3, holdsUpNobody},
		"the batch has another copy": {at(1, config.Lent), copies, 3, holdsUpBatch},
		"a later batch has":          {at(1, config.Waiting), copies, 3, holdsUpLaterBatch},
		"an earlier batch has":       {at(1, config.Restarted), copies, 3, holdsUpNobody},
		"the batch is elsewhere":     {at(7, config.Lent), copies, 3, holdsUpNobody},
		"the batch is this holder":   {at(3, config.Lent), copies, 3, holdsUpNobody},
		"a wide group lacks a copy":  {at(1, config.Lent), wide, 3, holdsUpBatch},
		"it lacks one shard":         {at(1, config.Lent), wide, 6, holdsUpNobody},
		"it lacks two":               {at(1, config.Lent), wiped, 6, holdsUpBatch},
	} {
		if got := rankOf(test.redeploy, test.group, test.self); got != test.want {
			t.Errorf("%s: got %d, want %d", name, got, test.want)
		}
	}
}
