package groups

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Tracker is what a controller knows of the groups. Any task may use the fields before dirty.
type Tracker struct {
	term        *core.Term
	holdings    *holdings
	stranded    stranded
	noSuccessor atomic.Int64 // how many groups have a slot that no server can take
	unsettled   atomic.Bool  // the last decisions spread or widened groups, so more may follow once those are complete
	chosen      atomic.Pointer[chosenCode]
	repair      repairMeter
	inherited   record.GroupID // the last group of earlier terms

	dirty                 groupSet // those with reports that have yet to be reviewed
	maintained            time.Duration
	recentEra, ancientEra eraDelay
}

// NewTracker returns one that has heard no report, for a term that begins with config c.
func NewTracker(t *core.Term, c *config.Config) *Tracker {
	tracker := &Tracker{
		term: t, holdings: &holdings{byGroup: map[record.GroupID][]Holding{}, news: groupSet{}}, dirty: groupSet{}, inherited: c.LastGroup,
	}
	sets := place.NewCopysets(c)
	tracker.chosen.Store(new(chooseCode(c, sets, sets.Servers)))
	return tracker
}

// Hear records a server's report. c is no older than the reporter's config.
func (t *Tracker) Hear(c *config.Config, from wire.Sender, report *wire.Report) {
	t.holdings.add(c, from, report.Groups, t.term.Rt.Elapsed())
	t.stranded.add(report.Files.Stranded)
}

// Draft adds decisions on groups to a draft.
type Draft struct {
	*core.Draft
	tracker       *Tracker
	claimedGroups groupSet // those that a decision has changed
}

// In returns the groups' part of a draft. A draft has only one.
func (t *Tracker) In(d *core.Draft) *Draft {
	return &Draft{Draft: d, tracker: t, claimedGroups: groupSet{}}
}

// All returns the config's groups in order of id, with what their members have reported.
func (d *Draft) All() []Group { return d.tracker.holdings.all(d.Config) }

// survey is a draft with every group and every server's space at hand, which takes a walk over the whole config.
// Its slices are indexed by server id.
type survey struct {
	*Draft
	groups []Group // in order of id
	space  []core.Space
	sets   *place.Copysets // with the disks' sizes in the weights
	chosenCode
}

func (d *Draft) newSurvey() *survey {
	space := d.Term.Heartbeats.Spaces(d.Config.ServerCount())
	sizes := make([]float64, len(space))
	for id, s := range space {
		sizes[id] = float64(s.Capacity)
	}
	return &survey{d, d.All(), space, d.Copysets().BySize(sizes), *d.tracker.chosen.Load()}
}

// group returns one that the config has.
func (d *survey) group(id record.GroupID) Group {
	i, _ := slices.BinarySearchFunc(d.groups, id, func(g Group, id record.GroupID) int { return cmp.Compare(g.ID, id) })
	return d.groups[i]
}

// Maintain takes the decisions on groups that nobody has ordered.
func (d *Draft) Maintain() {
	t := d.tracker
	if len(d.Delta.Leave)+len(d.Delta.GiveUp) > 0 {
		return // who may hold slots is changing
	}
	// The first bucket finds groups on all the servers, however lately they joined.
	firstBucket := d.Config.LastBucket == 0 && len(d.Delta.CreateBuckets) > 0
	if firstBucket || d.Config.LastGroup == 0 && d.Config.ServerCount() >= config.Copies {
		d.newSurvey().openGroups()
		return
	}
	if len(d.Delta.Boots)+len(d.Delta.PutPlans) > 0 || !d.Informed() || d.Elapsed-t.maintained < core.MaintainEvery {
		return
	}
	t.maintained = d.Elapsed
	t.holdings.forgetDeleted(d.Config)
	groups := d.newSurvey()
	groups.noteServers()
	groups.chosenCode = chooseCode(d.Config, groups.sets, slices.DeleteFunc(slices.Clone(groups.sets.Servers), d.isReplaced))
	t.chosen.Store(new(groups.chosenCode))
	if !groups.measured() {
		return
	}
	slots := groups.newSlotMover()
	t.repair.note(slots.bytesToRepair(), d.Elapsed)
	slots.moveSlots()
	slots.reviveGroups()
	if d.Elapsed-d.Term.ServersChanged >= JoinsSettleAfter {
		if len(d.claimedGroups) == 0 {
			groups.openGroups()
		}
		slots.widenGroups()
	}
	t.unsettled.Store(slots.spreading || len(d.Delta.WidenGroups) > 0)
	groups.deleteEmptyGroups()
}

// noteServers brings up to date which servers the groups need, and which have room.
func (d *survey) noteServers() {
	servers := d.Term.Servers
	for id := range servers {
		servers[id].IsMember = false
		if !d.space[id].Full() {
			servers[id].HadRoom = d.Elapsed
		}
	}
	for _, g := range d.groups {
		for _, id := range g.Members() {
			servers[id].IsMember = true
		}
	}
}

// measured reports whether a new controller has heard the groups' sizes, or has waited long enough for them.
func (d *survey) measured() bool {
	return d.Elapsed-d.Term.Began >= core.MeasuredAfter || !slices.ContainsFunc(d.groups, func(g Group) bool { return len(g.holdings) == 0 })
}
