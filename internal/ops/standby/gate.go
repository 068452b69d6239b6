package standby

import (
	"fmt"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// dateSlack is how long before its acknowledgement a write may be dated, by skew and delays, and not pass for a
// revived file during a doubt.
const dateSlack = time.Minute

var errUnsure = fmt.Errorf("%w, or the source has had a break", remote.ErrChanged)

// gate is rule S4 for a source whose history has a break. Every write that changes what a key holds passes it.
type gate struct {
	Sites
	known    config.Break
	resolved time.Time
	// surprised is set by an answer that shows a break of which the worker has yet to learn.
	surprised atomic.Bool
}

func (g *gate) level() config.Break {
	if g.surprised.Load() {
		return config.Broken
	}
	return g.known
}

// refusal has the attempt start again if only an answer has closed the gate. That may pass, and proves no loss.
func (g *gate) refusal(reason error) error {
	if g.level() != g.known {
		return errUnsure
	}
	return reason
}

func (g *gate) Original(version record.VersionRef, unless record.Source) (*remote.Original, error) {
	original, err := g.Sites.Original(version, unless)
	if err != nil {
		return nil, err
	}
	if !original.Intact {
		g.surprised.Store(true)
	}
	original.Intact = g.level() == config.Unbroken
	return original, nil
}

func (g *gate) SourceVersions(below record.Ballot, limit int) (*api.Versions, error) {
	page, err := g.Sites.SourceVersions(below, limit)
	if err == nil && g.level() != config.Unbroken {
		page.Intact = false
	}
	return page, err
}

func (g *gate) Transfer(slot *remote.Slot, original *remote.Original) error {
	switch level := g.level(); {
	case level == config.Doubted && revives(slot, &original.Record, g.resolved.Add(-dateSlack)),
		level == config.Broken && revives(slot, &original.Record, g.resolved):
		return g.refusal(errKept)
	case level == config.Broken && !onlyAdds(slot, &original.Record):
		return g.refusal(errHeld)
	}
	return g.Sites.Transfer(slot, original)
}

func (g *gate) Edit(slot *remote.Slot, edit api.VersionEdit) (record.Ballot, error) {
	onlyConfirms := len(edit.Remove) == 0 && edit.Retag == nil && !edit.Placing.CopyOf.IsZero()
	if g.level() == config.Broken && !onlyConfirms {
		return record.Ballot{}, g.refusal(errHeld)
	}
	return g.Sites.Edit(slot, edit)
}

// showsLoss reports whether the source has written the key during a doubt, and may by then have lost the copy's original.
func (a Attempt) showsLoss(present, source *record.Record) bool {
	differs := present.HasVersion() && present.Source() != source.Source()
	return a.OfSource == config.Doubted && differs && source.MayHaveLost(present, uint64(a.Cleared))
}

// revives reports whether the standby lacks a version because that was deleted. Once the tombstone has been forgotten,
// only the resolved time shows it.
func revives(slot *remote.Slot, source *record.Record, resolved time.Time) bool {
	present, date := &slot.Present, source.Source().Origin.Date()
	last := present.Head().CopyOf
	switch {
	case !source.HasVersion(), present.HasVersion() && slot.Versioning == record.Unversioned:
		return false
	case !present.HasVersion():
		last = present.State().Origin
	}
	return date < last.Date() || time.Unix(0, date).Before(resolved)
}

// onlyAdds reports whether every file of the key can still be read after the write, and none is marked as deleted.
func onlyAdds(slot *remote.Slot, source *record.Record) bool {
	switch present := &slot.Present; {
	case !present.HasVersion():
		return true
	case slot.Versioning == record.Unversioned:
		return present.Lost && source.Live && present.Source() == source.Source()
	}
	return source.Live && !source.Placing().Null
}
