package config

import (
	"errors"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Handover GroupHandover

// PlanID names an operator's order, which plans windows for any number of routes.
type PlanID uint64

// String is the form that operators see.
func (id PlanID) String() string {
	if id == StandInPlan {
		return "stand-in"
	}
	return "p" + strconv.FormatUint(uint64(id), 10)
}

// ParsePlanID reverses String.
func ParsePlanID(text string) (PlanID, error) {
	digits, ok := strings.CutPrefix(strings.ToLower(text), "p")
	n, err := strconv.ParseUint(digits, 10, 64)
	if !ok || err != nil {
		return 0, fmt.Errorf("%q is not a plan id, such as p12", text)
	}
	return PlanID(n), nil
}

// Kind is the command that made a plan.
type Kind string

// The kinds of plan.
const (
	Move      Kind = "move"
	Split     Kind = "split"
	Drain     Kind = "drain"
	Rebalance Kind = "rebalance"
)

// Plan remembers an operator's order, so that it can be recognized if it is repeated, and undone after it is fixed.
// Servers read only its Disk. For the rest they go by each route's Planned.
type Plan struct {
	ID        PlanID
	Kind      Kind
	Token     uint64 // drawn by whoever gave the order
	Start     Time
	End       Time // when a loan is handed back, or 0
	Routes    int
	Handovers []Handover // dropped when it is cancelled
	Skipped   int
	Cancelled *Cancellation

	Bytes  int64           // about how many it copies
	Server ServerID        // that a drain empties
	Bucket record.BucketID // that is still to be split, or 0
	Splits int             // how many routes a split halves

	// Groups change hands a few at a time from Start on. Once it is cancelled, they are those that go back.
	Groups        []GroupHandover `msg:",omitempty"`
	GroupsPending bool            `msg:",omitempty"` // some of them have yet to begin
	Slots         int             `msg:",omitempty"` // how many it moves

	Disk *DirDrain `msg:",omitempty"`
	// Undone says that a drain's server was put back in service after the drain had run. Format 6 has it.
	Undone bool `msg:",omitempty"`
}

// GroupHandover is what a plan does to a row of a group: To[i] takes the slot of From[i].
type GroupHandover struct {
	Group    record.GroupID
	From, To Owners
	Row      int
	// EndsAt is an epoch that no comparison completes before the handover. Format 6 sets it once all of the plan's have begun.
	EndsAt Epoch `msg:",omitempty"`
}

// Handover is what a plan does to a route, and to any that it splits into: To[i] takes the place of From[i].
type Handover struct {
	Span     record.Span
	From, To Owners
}

// Cancellation is how a plan was undone: how many routes had their window removed, and how many go back at Start.
type Cancellation struct {
	Unplanned, HandedBack int
	Start                 Time
	// These count slots of groups in the same way.
	SlotsUnplanned, SlotsHandedBack int
}

// IsUndone reports whether a plan is a drain whose server has been put back in service since.
func (c *Config) IsUndone(p *Plan) bool {
	return p.Server != 0 && (p.Undone || c.Server(p.Server).Leaves == 0)
}

// Plan returns nil for a plan that is unknown or no longer kept.
func (c *Config) Plan(id PlanID) *Plan { return c.plans.Get(id) }

// Plans yields the plans that are kept, oldest first.
func (c *Config) Plans() iter.Seq[*Plan] { return c.plans.From(0) }

// planState is the plans' part of a Config.
type planState struct {
	LastPlan PlanID    // every id up to this one has been given out
	plans    planTable `msg:"Plans"`
}

type planTable struct{ table[PlanID, Plan, *Plan] }

func (p *Plan) tableKey() PlanID { return p.ID }

func (e *editor) putPlan(p Plan) error {
	if p.ID == e.LastPlan+1 {
		e.LastPlan++
	} else if e.Plan(p.ID) == nil {
		return errors.New("a plan must replace a kept one, or take the next id")
	}
	e.plans.edit(e.Config).Set(p.ID, &p)
	return e.checkPlan(&p)
}

func (e *editor) forgetPlan(id PlanID) error {
	_, ok := e.plans.edit(e.Config).Delete(id)
	return require(ok, "no such plan")
}
