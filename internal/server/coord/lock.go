package coord

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// This file has what a write does about object lock.

// Moment returns the present, by which retentions are judged.
func (c *Coordinator) Moment() record.Moment { return c.Feed.MomentAt(config.TimeOf(c.Now())) }

// spareLocked is rule K1. Every head that removes a version is proposed only if this accepts it, while the round holds
// its promise. A change of a lock is a round on the same key, so it has either been stored by now, or must follow this one.
func (w *writer) spareLocked(winner *record.Record) error {
	var going []record.Ballot
	switch null := winner.Head().Null; {
	case w.Removal != nil:
		going = w.Removal.IDs
	case w.mode() == record.Suspended && !null.IsZero():
		going = []record.Ballot{null}
	}
	var versions []*record.Record
	// Turning locks on renews the bucket's routes, so a round under an older config precedes every lock (rule K4).
	if len(going) > 0 && (w.Copy || w.config.Bucket(w.key.Bucket).Locks) {
		rows, err := w.RowsAmong(&record.Entry{Key: w.key, Record: *winner}, going)
		if err != nil {
			return err
		}
		versions = rows
	}
	if slices.Contains(going, winner.VersionID()) {
		versions = append(versions, winner)
	}
	for _, v := range versions {
		if err := v.Meta.Lock().CheckRemoval(w.Moment(), w.Bypass); err != nil {
			return err
		}
	}
	return nil
}

// lockNew gives a client's new version the retention that it has asked for, or else its bucket's default (rule K4).
// One that a restore fills the bucket with is not new.
func (w *writer) lockNew(origin record.Ballot) {
	if !w.Value.Live {
		return
	}
	lock := w.askedLock
	if b := w.config.Bucket(w.key.Bucket); lock.Mode == 0 && (!w.Restores || !b.Restoring) {
		lock.Retention = b.Retention.From(config.Time(origin.Date()))
	}
	if lock.Mode != 0 {
		lock.Retention = lock.SetAt(w.Moment())
	}
	w.Value.Meta.Headers = record.WithLock(w.Value.Meta.Headers, lock)
}

// rowReaders is how many of a key's rows are read at once.
const rowReaders = 32

// RowsAmong returns those noncurrent versions of a head that have any of some ids, newest first.
func (c *Coordinator) RowsAmong(head *record.Entry, ids []record.Ballot) (rows []*record.Record, _ error) {
	type reading struct {
		record.Entry
		err error
	}
	var readings []*reading
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), record.Ballot.Compare)) {
		if head.Record.History != nil && head.Record.History.Covers(id) {
			readings = append(readings, &reading{Entry: record.Entry{Key: head.Key.Row(id)}})
		}
	}
	var err error
	for batch := range slices.Chunk(readings, rowReaders) {
		env.Each(c.Runtime, batch, rowReaders, func(r *reading) {
			r.Entry, r.err = c.Get(ByID(r.Key), false)
		})
		for _, r := range batch {
			err = cmp.Or(err, r.err)
			if r.Record.HasVersion() {
				rows = append(rows, &r.Record)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Reverse(rows)
	return rows, nil
}
