package core

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Draft is a delta in the making. Every decision in it is taken on the config before it, so each route, group,
// bucket name and server is the subject of one decision at most. A second one waits for the next round.
type Draft struct {
	Term    *Term
	Config  *config.Config
	Health  place.Healths
	Now     config.Time // the cluster's time
	Timed   bool        // now no longer rests on this member's own clock. Until then nothing is dated by it.
	Elapsed time.Duration

	Delta   config.Delta
	Claimed RouteSet // the routes that a decision has changed
}

// NewDraft begins an empty draft on the term's config.
func (t *Term) NewDraft() *Draft {
	return &Draft{
		Term: t, Config: t.Config, Health: *t.Health.Load(),
		Timed: t.Time.informed(), Now: t.Time.Now(), Elapsed: t.Rt.Elapsed(),
		Claimed: RouteSet{},
	}
}

// Informed reports whether the time is known, and every server is known to be up or down. Placement waits for that.
func (d *Draft) Informed() bool {
	return d.Elapsed-d.Term.Began >= Silence || d.Timed && !slices.Contains(d.Health[1:], place.Unknown)
}

// IsFree reports whether the draft is free for a decision that may concern any route.
func (d *Draft) IsFree() bool {
	return len(d.Claimed)+len(d.Delta.PutPlans)+len(d.Delta.Boots)+len(d.Delta.Leave)+len(d.Delta.GiveUp) == 0 &&
		d.Delta.Redeploy == nil && d.Informed()
}

// ErrUnmeasured puts off an order that goes by the routes' sizes.
var ErrUnmeasured = errors.New("the servers have not reported their loads yet")

// Copysets returns the triples of servers that placement keeps to.
func (d *Draft) Copysets() *place.Copysets {
	if d.Term.copysets == nil {
		d.Term.copysets = place.NewCopysets(d.Config)
	}
	return d.Term.copysets
}

// NotReady refuses a request that may succeed later.
func NotReady(problem string) *wire.Reply {
	return &wire.Reply{Status: wire.NotReady, Problem: problem}
}
