package config

import "slices"

// keptAudits is how many of the latest orders the config remembers.
const keptAudits = 1000

// Audit records who gave an order that changed the config. It is written in the same change.
type Audit struct {
	Version Version // set by Apply
	Time    Time
	By      string
	Order   string
	Plan    PlanID // that it made or cancelled, or 0
}

func (e *editor) audit(a Audit) error {
	a.Version = e.Version
	e.Audits = append(slices.Clip(e.Audits[max(0, len(e.Audits)+1-keptAudits):]), a)
	return nil
}
