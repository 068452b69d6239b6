package owner

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
)

const (
	// intakeSpan is how far apart the ballots of one intake can be.
	intakeSpan = uint64(500 * time.Millisecond)
	// intakeLife is how long repair is given to bring a commit to a fellow owner that has missed it.
	intakeLife = 5 * time.Second
	maxIntakes = 64
)

// intakes are a route's recent commits. A count is a total, which does not show what it lacks. These do.
type intakes []intake

type intake struct {
	wire.Intake
	changed time.Duration // a Runtime.Elapsed
}

// noteIntake comes after a commit is in the store's counts, and before it is acknowledged.
func (o *Owner) noteIntake(c *wire.Commit) {
	ballot := c.Record.Ballot
	adds := records.CountOfRecord(c.Key, &c.Record)
	in := wire.Intake{Window: c.Under.Window, Span: ballot.Counter / intakeSpan, Files: adds.Files, Bytes: adds.Bytes, Parts: adds.Parts}
	in.Digest = xxhash.Sum64String(c.Key.Name)*(ballot.Counter<<1|1) + uint64(ballot.Write) + uint64(ballot.Attempt)

	o.mu.Lock()
	defer o.mu.Unlock()
	cfg := o.Feed.Current()
	if r := cfg.RouteOf(c.Key); r != nil { // the commit's own route may have been split meanwhile
		if v := o.apply(cfg, r.ID); v.holding != nil {
			v.intakes.add(in, o.reach(v), o.Runtime.Elapsed())
		}
	}
}

func (all *intakes) add(in wire.Intake, reach record.WindowNum, now time.Duration) {
	i := slices.IndexFunc(*all, func(x intake) bool { return x.Window == in.Window && x.Span == in.Span })
	if i >= 0 {
		(*all)[i] = intake{(*all)[i].Plus(in), now}
		return
	}
	all.prune(reach, now)
	if len(*all) == maxIntakes {
		// The two that have been quiet for longest become one, which then matches no other server's.
		slices.SortStableFunc(*all, func(a, b intake) int { return cmp.Compare(a.changed, b.changed) })
		(*all)[1].Intake = (*all)[1].Plus((*all)[0].Intake)
		*all = slices.Delete(*all, 0, 1)
	}
	*all = append(*all, intake{in, now})
}

// prune keeps an intake for twice its life, so that it outlasts the life of another server's copy.
// Those of a window that this server has yet to catch up with stay, since no count may have them.
func (all *intakes) prune(reach record.WindowNum, now time.Duration) {
	*all = slices.DeleteFunc(*all, func(x intake) bool { return x.Window <= reach && now-x.changed > 2*intakeLife })
}

// recent returns what a route has lately taken. The caller holds the lock.
func (o *Owner) recent(id config.RouteID, v view) wire.Recent {
	r, reach, now := wire.Recent{Route: id, Fence: v.Fence}, o.reach(v), o.Runtime.Elapsed()
	v.intakes.prune(reach, now)
	for _, x := range v.intakes {
		x.Old = x.Window <= reach && now-x.changed > intakeLife
		r.Intakes = append(r.Intakes, x.Intake)
	}
	return r
}
