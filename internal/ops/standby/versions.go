package standby

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// This file makes the versions of one key of the standby equal to the source's (rule S7).
//
// That takes several writes, each on a new reservation. Each reservation must show the head that the last write has
// made, so together they stand for the first, from before the source was read. The last write names the source's head.
// It is made even if no version differs, since a paused worker may hold one that has come and gone.

const (
	// firstPage is enough for a key that is copied as it changes.
	firstPage = 16
	// mostVersions bounds the memory for comparing one key, at about 1 GB.
	mostVersions = 1 << 21
	// Versions are written in turn, but read in batches. Otherwise a link of 80 ms would carry 12 a second of one key.
	batchVersions, batchBytes = 64, 4 << 20
)

// versionCopy is one attempt at a key.
type versionCopy struct {
	Attempt
	slot *remote.Slot
	// isOurs is set once the slot is used, and knows the head which that write has made.
	isOurs func(present *record.Record) bool
	head   *remote.Original // the source's
	// unless is the Source for which head came without its bytes.
	unless record.Source
	// copiedAfter is for the heads that it writes.
	copiedAfter uint64
	record.Histories
	sourceTenures
}

func (a Attempt) onVersions(slot *remote.Slot) *versionCopy {
	c := &versionCopy{Attempt: a, slot: slot, copiedAfter: uint64(a.Break)}
	c.Unproven, c.At = slot.Present.Head().CopiedAfter < uint64(a.AcceptedAt), a.Calendar.Moment()
	return c
}

func (a Attempt) copyVersions(slot *remote.Slot) error {
	c := a.onVersions(slot)
	if !slot.Present.Lost {
		c.unless = slot.Present.Source()
	}
	head, err := a.Original(record.VersionRef{}, c.unless)
	if err != nil {
		return err
	}
	defer head.Close()
	c.head, c.sourceTenures = head, sourceTenures{ofHead: head.Record.ForCopy(), cut: head.Record.Head().Cut.Date()}
	if a.showsLoss(&slot.Present, &head.Record) {
		return errKept
	}
	c.State, c.Intact, c.Released = head.Record.State(), head.Intact, c.isReleased
	if c.State != (record.Source{}) && c.State == slot.Present.State() && c.isUndamaged() {
		return nil
	}
	if err := c.readHistories(); err != nil {
		return err
	}
	if err := c.mendLost(); err != nil {
		return err
	}
	plan := c.Plan()
	if plan.Kept && c.OfSource == config.Doubted && c.sourceHasRemoved() {
		return errRemoved
	}
	if err := c.carryOut(plan); !plan.Kept || err != nil && !errors.Is(err, errHeld) && !errors.Is(err, errUnsure) {
		return err
	}
	return errKept
}

// mendLost puts back the bytes of noncurrent versions, in one write each. It leaves files of parts to the plan.
func (c *versionCopy) mendLost() error {
	lost := map[record.Ballot]*record.Listed{}
	for i, v := range c.Have {
		if v.Lost && v.ID != c.slot.Present.VersionID() {
			lost[v.Source.Origin] = &c.Have[i]
		}
	}
	for _, want := range c.Want {
		have := lost[want.Source.Origin]
		if have == nil || want.Lost {
			continue
		}
		original, err := c.Original(record.VersionRef{ID: want.ID}, record.Source{})
		if err != nil {
			return err
		}
		if original.Record.Live && original.Record.Manifest == nil {
			have.Lost, err = false, c.Mend(c.slot, have.ID, original)
		}
		if err := cmp.Or(err, original.Close()); err != nil {
			return err
		}
	}
	return nil
}

// sourceHasRemoved reports whether the plan keeps nothing but a null version that a later one has replaced.
// Any other removal leaves no lasting trace of which version it took, so it looks just like a loss.
func (c *versionCopy) sourceHasRemoved() bool {
	rest := c.Histories
	rest.Have = slices.DeleteFunc(slices.Clone(c.Have), func(v record.Listed) bool {
		replaces := func(other record.Listed) bool { return other.Null && other.Date() > v.Date() }
		return v.Null && slices.ContainsFunc(c.Want, replaces)
	})
	return !rest.Plan().Kept
}

// isUndamaged reports whether the two heads still speak for their versions.
func (c *versionCopy) isUndamaged() bool {
	if c.OfSource != config.Unbroken || c.head.Record.Lost {
		return false
	}
	return !c.HasLost && !c.slot.Present.Lost && c.slot.Present.Head().CopiedAfter >= uint64(c.Break)
}

func (c *versionCopy) isReleased(v record.Listed) bool {
	version := &record.Record{Origin: v.ID, Live: true, From: &v.Source, History: &record.History{ID: v.ID}}
	return c.Release != nil && c.Release(version)
}

// readHistories reads only the new versions if the source has done nothing but add those.
func (c *versionCopy) readHistories() (err error) {
	present, source := &c.slot.Present, &c.head.Record
	copyOf := present.Head().CopyOf
	c.onlyAdded = !copyOf.IsZero() && source.Head().Edited <= copyOf.Date()
	if c.onlyAdded && present.HasVersion() && c.isUndamaged() {
		newest := present.Head().Listed(present)
		if c.Want, err = c.list(c.sourcePage, source, newest.Date()); err != nil {
			return err
		}
		if len(c.Want) > 0 && c.Want[0].Source.Origin == newest.Source.Origin {
			c.Have = []record.Listed{newest}
			return nil
		}
	}
	if c.Have, err = c.list(c.StandbyVersions, present, 0); err == nil {
		c.Want, err = c.list(c.sourcePage, source, 0)
	}
	return err
}

type pager func(below record.Ballot, limit int) (*api.Versions, error)

func (c *versionCopy) sourcePage(below record.Ballot, limit int) (*api.Versions, error) {
	page, err := c.SourceVersions(below, limit)
	c.Intact = c.Intact && err == nil && page.Intact
	return page, err
}

// list returns a head's versions, oldest first. It begins with the newest that is no later than a date.
func (*versionCopy) list(next pager, head *record.Record, since int64) (versions []record.Listed, _ error) {
	if !head.HasVersion() {
		return nil, nil
	}
	history := head.Head()
	versions = append(versions, history.Listed(head))
	isOld := func(v record.Listed) bool { return v.Date() <= since }
	isFirst := history.Cut == history.ID && !head.IsUnfinished() && history.ID == head.Origin
	for more, limit := !isFirst, firstPage; more && !isOld(versions[len(versions)-1]); limit = api.MostVersionsListed {
		if len(versions) > mostVersions {
			return nil, fmt.Errorf("the key has more than %d versions", mostVersions)
		}
		page, err := next(versions[len(versions)-1].ID, limit)
		if err != nil {
			return nil, err
		}
		versions, more = append(versions, page.Versions...), len(page.Versions) == limit
	}
	if i := slices.IndexFunc(versions, isOld); i >= 0 {
		versions = versions[:i+1]
	}
	slices.Reverse(versions)
	return versions, nil
}

func (c *versionCopy) carryOut(plan record.VersionPlan) error {
	if plan.KeepsLocks { // so that the key stays unproven
		c.copiedAfter = c.slot.Present.Head().CopiedAfter
	}
	for _, v := range plan.Retag {
		if _, err := c.Edit(c.slot, api.VersionEdit{Retag: &v, Judged: true}); err != nil {
			return err
		}
	}
	// An abandoned fill leaves the next head unfinished. That must not be the last, or an owner's would follow it.
	if c.Intact && !c.slot.Present.Head().Awaits.IsZero() {
		if err := c.edit(api.VersionEdit{}); err != nil {
			return err
		}
	}
	if err := c.proveReplaceable(plan); err != nil {
		return err
	}
	if len(plan.Clear) > 0 && c.Reopen != nil {
		if err := c.Reopen(); err != nil {
			return err
		}
	}
	if err := c.remove(plan.Clear, record.Ballot{}, true); err != nil {
		return err
	}
	for _, hole := range plan.Fill {
		if err := c.fill(hole); err != nil {
			return err
		}
	}
	var whole record.Ballot
	if !plan.Kept && !plan.KeepsLocks {
		whole = c.State.Origin
	}
	var lost error
	var batch []*reading
	for i, v := range plan.Append {
		if err := c.reserveNext(); err != nil {
			return err
		}
		if len(batch) == 0 {
			batch = c.readBatch(plan.Append[i:], i == 0)
		}
		placing := record.Placing{Null: v.Null, CopiedAfter: c.copiedAfter}
		isLast := i == len(plan.Append)-1 && len(plan.Remove) == 0
		if isLast {
			placing.CopyOf = whole
		}
		switch err := c.add(batch[0], placing); {
		case err != nil && v.Lost && i < len(plan.Append)-1: // it must not hold the newer ones up
			lost, whole = err, record.Ballot{}
		case err != nil, isLast:
			return cmp.Or(err, lost)
		}
		batch = batch[1:]
	}
	if len(plan.Remove) == 0 {
		return c.edit(api.VersionEdit{Placing: record.Placing{CopyOf: whole}})
	}
	return cmp.Or(c.remove(plan.Remove, whole, !c.Unproven), lost)
}

// proveReplaceable reads the source's bytes of each version that is about to be cleared and copied again. They may be
// lost with no mark, and the standby then has the only copy.
func (c *versionCopy) proveReplaceable(plan record.VersionPlan) error {
	cleared := make(map[record.Ballot]bool, len(plan.Clear))
	for _, v := range plan.Clear {
		cleared[v.Source.Origin] = true
	}
	copies := slices.Clone(plan.Append)
	for _, hole := range plan.Fill {
		copies = append(copies, hole.Listed)
	}
	for _, v := range copies {
		if !cleared[v.Source.Origin] {
			continue
		}
		original, err := c.Original(record.VersionRef{ID: v.ID}, record.Source{})
		if err != nil {
			return err
		}
		_, err = io.CopyN(io.Discard, original, original.Record.Size)
		if err := cmp.Or(err, original.Close()); err != nil {
			return err
		}
		if !original.Record.HasVersion() {
			return remote.ErrChanged
		}
	}
	return nil
}

// reserveNext gives the next write its slot.
func (c *versionCopy) reserveNext() error {
	if c.isOurs == nil {
		return nil
	}
	slot, err := c.Reserve()
	if err != nil {
		return err
	}
	if slot.Bucket != c.slot.Bucket || !c.isOurs(&slot.Present) {
		return remote.ErrChanged
	}
	c.slot, c.isOurs = slot, nil
	return nil
}

// reading is the outcome of reading one of the source's versions.
type reading struct {
	record.Listed
	original *remote.Original
	err      error
}

// readBatch reads the first of some versions, or the first few into memory. It may use the bytes that came with the head.
func (c *versionCopy) readBatch(versions []record.Listed, headIsFresh bool) (batch []*reading) {
	var size int64
	for _, v := range versions[:min(len(versions), batchVersions)] {
		size += v.Size
		if size > batchBytes && len(batch) > 0 {
			break
		}
		batch = append(batch, &reading{Listed: v})
	}
	env.Each(c.Runtime, batch, batchVersions, func(r *reading) {
		if headIsFresh && r.ID == c.head.Record.VersionID() && r.Source != c.unless {
			r.original = c.head
			return
		}
		r.original, r.err = c.Original(record.VersionRef{ID: r.ID}, record.Source{})
		if r.err == nil && len(batch) > 1 {
			download, body := r.original.ReadCloser, make([]byte, r.original.Record.Size)
			defer download.Close()
			_, r.err = io.ReadFull(download, body)
			r.original.ReadCloser = io.NopCloser(bytes.NewReader(body))
		}
	})
	return batch
}

// add puts one of the source's versions on top, unless it is a noncurrent one that has been removed since.
func (c *versionCopy) add(v *reading, placing record.Placing) error {
	if v.err != nil {
		return v.err
	}
	original := v.original
	defer original.Close()
	if !original.Record.HasVersion() {
		if v.ID == c.head.Record.VersionID() {
			return remote.ErrChanged
		}
		return nil
	}
	original.Of.Version = record.VersionRef{ID: v.ID}.String() // for any further read of it
	placing.Tenure = c.tenureOfNext(&original.Record)
	original.Record.Place(placing)
	if err := c.Transfer(c.slot, original); err != nil {
		return err
	}
	c.isOurs = func(present *record.Record) bool {
		isNew := present.VersionID() == present.Origin && present.Head().CopyOf.IsZero()
		return isNew && present.Source().Origin == v.Source.Origin
	}
	return nil
}

// fill puts a version beneath newer ones. Its id is first decided by a head of its own, so that the row of a write which
// loses is never shown.
func (c *versionCopy) fill(hole record.Hole) error {
	id := hole.Place
	id.Write = record.WriteID(c.Runtime.Uint64())
	if err := c.edit(api.VersionEdit{Placing: record.Placing{Fills: id}}); err != nil {
		return err
	}
	if err := c.reserveNext(); err != nil {
		return err
	}
	original, err := c.Original(record.VersionRef{ID: hole.ID}, record.Source{})
	if err != nil {
		return err
	}
	defer original.Close()
	if !original.Record.HasVersion() {
		return remote.ErrChanged
	}
	original.Record.Place(record.Placing{Null: hole.Null, CopiedAfter: c.copiedAfter, Fills: id, Tenure: original.Record.Head().Tenure})
	awaiting := c.slot.Present.Origin
	c.isOurs = func(present *record.Record) bool {
		return present.Head().Covers(id) && present.Head().CopyOf.IsZero() && slices.Index(present.Lineage, awaiting) == 0
	}
	return c.Transfer(c.slot, original)
}

// remove takes the oldest first, so the current version changes only once. judged is as in an api.VersionEdit.
func (c *versionCopy) remove(versions []record.Listed, whole record.Ballot, judged bool) error {
	left := len(versions)
	for batch := range slices.Chunk(versions, record.MostGone) {
		edit := api.VersionEdit{Judged: judged}
		for _, v := range batch {
			edit.Remove = append(edit.Remove, v.ID)
		}
		left -= len(batch)
		if left == 0 {
			edit.Placing.CopyOf = whole
		}
		if err := c.edit(edit); err != nil {
			return err
		}
	}
	return nil
}

func (c *versionCopy) edit(edit api.VersionEdit) error {
	if err := c.reserveNext(); err != nil {
		return err
	}
	edit.Placing.CopiedAfter = c.copiedAfter
	if !edit.Placing.CopyOf.IsZero() { // the two heads then have the same version
		edit.Placing.Tenure = c.ofHead
	}
	origin, err := c.Edit(c.slot, edit)
	c.isOurs = func(present *record.Record) bool { return present.Origin == origin }
	return err
}

// dropVersions removes every version of a key whose bucket the source has deleted.
func (a Attempt) dropVersions(slot *remote.Slot) error {
	c := a.onVersions(slot)
	versions, err := c.list(c.StandbyVersions, &slot.Present, 0)
	return errors.Join(err, c.remove(versions, record.Ballot{}, !c.Unproven))
}
