package quota

import (
	"errors"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func file(size int64) wire.Weighed { return wire.Weighed{Weight: whole("", size), Size: size} }

func TestJudge(t *testing.T) {
	newFile := func(name string, size, since int64) record.Hold {
		return record.Hold{Name: name, Size: size, Adds: whole(name, size), Since: since}
	}
	replacement := record.Hold{Name: "old", Size: 60}
	unproven := func(r *reading) { r.current = false }
	uncounted := func(r *reading) { r.current, r.bounded = false, false }
	overfull := func(r *reading) { r.limit.Bytes = 10 }
	beingDeleted := func(r *reading) {
		r.least, r.keys["old"] = weight{}, keyCount{values: []wire.Weighed{{}, file(60)}}
	}
	const refuse = admit + 1
	// The bucket may hold 100 bytes, and has the file "old" of 60.
	for name, c := range map[string]struct {
		own    record.Hold
		asks   bool
		rival  record.Hold
		change func(*reading)
		want   verdict
	}{
		"a file that just fits":          {own: newFile("a", 40, 5), want: admit},
		"one byte more":                  {own: newFile("a", 41, 5), want: refuse},
		"a file with no hold yet":        {own: newFile("a", 40, 5), asks: true, want: hold},
		"an earlier rival":               {own: newFile("a", 40, 5), rival: newFile("b", 1, 4), want: standBack},
		"a later rival":                  {own: newFile("a", 40, 5), rival: newFile("b", 1, 6), want: hold},
		"a rival for the same key":       {own: newFile("a", 40, 5), rival: newFile("a", 40, 4), want: admit},
		"a rival that only replaces":     {own: newFile("a", 40, 5), rival: replacement, want: admit},
		"a count that is not current":    {own: newFile("a", 41, 5), change: unproven, want: standBack},
		"a file that fits under a bound": {own: newFile("a", 40, 5), change: unproven, want: admit},
		"no bound":                       {own: newFile("a", 1, 5), change: uncounted, want: standBack},
		"an unconfirmed delete":          {own: newFile("a", 41, 5), change: beingDeleted, want: standBack},
		"a replacement over the quota":   {own: replacement, change: overfull, want: admit},
		"a replacement with no bound":    {own: replacement, change: uncounted, want: admit},
		"a replacement whose file goes":  {own: replacement, change: beingDeleted, want: hold},
		"a replacement beside a rival":   {own: replacement, rival: newFile("a", 60, 6), want: hold},
	} {
		stored := file(60)
		r := reading{limit: limitOf(config.Quota{Bytes: 100})}
		if c.rival.Name != "" {
			r.holds = []record.Hold{c.rival}
		}
		r.count = count{most: stored.Weight, least: stored.Weight, bounded: true, current: true}
		absent := keyCount{values: []wire.Weighed{{}}}
		r.keys = map[string]keyCount{"old": {values: []wire.Weighed{stored}}, "a": absent, "b": absent}
		if c.change != nil {
			c.change(&r)
		}
		got, _, err := r.judge(c.own, !c.asks)
		if errors.Is(err, ErrOverQuota) {
			got = refuse
		}
		if got != c.want {
			t.Errorf("%s: the verdict is %d, and not %d", name, got, c.want)
		}
	}
}

func TestTheSharesLeaveRoomForOneRestart(t *testing.T) {
	limit := limitOf(config.Quota{Bytes: 1 << 30, Files: 1_200_000})
	for _, servers := range []int{3, 60, 1000} {
		share := shareOf(limit, servers)
		if share == (weight{}) || !fits(share, divided(limit, margin*int64(servers+1)), limit) {
			t.Errorf("each of %d servers gets %+v", servers, share)
		}
	}
}
