package config

import (
	"fmt"
	"iter"
	"strconv"
	"strings"
)

//msgp:tuple Handover

// PlanID names an operator's order, which plans windows for any number of routes.
type PlanID uint64

// String is the form that operators see.
func (id PlanID) String() string { return "p" + strconv.FormatUint(uint64(id), 10) }

// ParsePlanID reverses String.
func ParsePlanID(text string) (PlanID, error) {
	digits, ok := strings.CutPrefix(text, "p")
	n, err := strconv.ParseUint(digits, 10, 64)
	if !ok || err != nil {
		return 0, fmt.Errorf("%q is not a plan id, such as p12", text)
	}
	return PlanID(n), nil
}

// Plan remembers an operator's order, so that it can be recognized if it is repeated, and undone after it is fixed.
// Only the controller reads it: servers go by each route's Planned.
type Plan struct {
	ID        PlanID
	Token     uint64 // drawn by whoever gave the order
	Start     Time
	End       Time // when a loan is handed back, or 0
	Routes    int
	Handovers []Handover // dropped when it is cancelled
	Skipped   int
	Cancelled *Cancellation
}

// Handover is what a plan does to one route: To[i] takes the place of From[i].
type Handover struct {
	Route    RouteID
	From, To Owners
}

// Cancellation is how a plan was undone: how many routes had their window removed, and how many go back at Start.
type Cancellation struct {
	Unplanned, HandedBack int
	Start                 Time
}

// Plan returns nil for a plan that is unknown or no longer kept.
func (c *Config) Plan(id PlanID) *Plan { p, _ := c.plans.Get(id); return p }

// Plans yields the plans that are kept, oldest first.
func (c *Config) Plans() iter.Seq[*Plan] {
	return func(yield func(*Plan) bool) { c.plans.Scan(func(_ PlanID, p *Plan) bool { return yield(p) }) }
}
