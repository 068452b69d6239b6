package config

import "slices"

// keptChanges is how many of the latest orders the config remembers.
const keptChanges = 1000

// Change records who gave an order that changed the config. It is written in the same change.
type Change struct {
	Version Version // set by Apply
	Time    Time
	By      string
	Order   string
	Plan    PlanID // that it made or cancelled, or 0
}

func (e *editor) noteChange(a Change) error {
	a.Version = e.Version
	e.Changes = append(slices.Clip(e.Changes[max(0, len(e.Changes)+1-keptChanges):]), a)
	return nil
}
