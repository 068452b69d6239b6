package standby

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// This file gives copies the tenures of their originals. A standby's own dates would pass over every version that came
// and went between two copies, and a rewind there would put back an older one.

// sourceTenures is what an attempt has learnt of when the source's versions were current.
type sourceTenures struct {
	ofHead record.Tenure
	// cut is when the source's key last lost a version. onlyAdded says that it has lost none since the last copy.
	cut       int64
	onlyAdded bool
	// last is the original that was copied last, as it was read.
	last record.Record
}

// tenureOfNext returns the Placing's Tenure for an original that goes on top of the slot's head.
func (c *versionCopy) tenureOfNext(original *record.Record) record.Tenure {
	t := original.ForCopy()
	t.Born, t.Until = c.ofHead.Born, c.untilOf(&c.slot.Present)
	c.last = *original
	return t
}

// untilOf returns zero if the next version's date will do, or if the source lacks the standby's current version.
func (c *versionCopy) untilOf(present *record.Record) int64 {
	origin := present.Source().Origin
	if !present.HasVersion() || c.onlyAdded || c.cut <= origin.Date() {
		return 0
	}
	if c.last.HasVersion() && c.last.Source().Origin == origin {
		return present.UntilAtStandby(&c.last)
	}
	i := slices.IndexFunc(c.Want, func(v record.Listed) bool { return v.Source.Origin == origin })
	if i < 0 {
		return 0
	}
	row, err := c.Original(record.VersionRef{ID: c.Want[i].ID}, c.Want[i].Source)
	if err != nil { // an old version that cannot be read must not hold up a new one
		return present.UntilAtStandby(new(record.Record))
	}
	defer row.Close()
	return present.UntilAtStandby(&row.Record)
}
