package records

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// condemnedName is a file that says that a running store found its index corrupt, which Open might not notice.
const condemnedName = "corrupt"

func condemn(d disk.FS, cause error, log *slog.Logger) {
	if !errors.Is(cause, ErrCorrupt) {
		return
	}
	f, err := d.Create(condemnedName)
	if err == nil {
		err = f.Close()
	}
	if err != nil {
		log.Error("cannot mark the store as corrupt", "error", err)
	}
}

func checkNotCondemned(d disk.FS) error {
	names, err := d.List()
	if slices.Contains(names, condemnedName) {
		return fmt.Errorf("%w: the last run found the index damaged", ErrCorrupt)
	}
	return err
}

// Open recovers a store, or makes one on an empty disk, and begins a new run.
// It fails with ErrCorrupt if anything that had been synced, other than file bytes, is damaged or missing.
func Open(o Options) (*Store, error) {
	s := newStore(o)
	if err := s.recover(o.Tuning); err != nil {
		return nil, errors.Join(err, s.release())
	}
	s.rt.Go(s.runApplier)
	for _, l := range s.openLanes() {
		s.rt.Go(l.run)
	}
	if err := s.journal(&write{batch: &journalOp{Run: record.Run(s.rt.Uint64() | 1)}}).Wait(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	for _, task := range []func(){s.runCheckpoints, s.runRangeDeletes, s.runEraser, s.runCompactor, s.runScrubber, s.runProbe, s.forgetMissingChunks} {
		s.background.Go(task)
	}
	return s, nil
}

func newStore(o Options) *Store {
	s := &Store{
		Pacer: pace.New(o.Runtime), rt: o.Runtime, disk: o.Disk, index: o.Index, log: o.Log, fatal: o.Fatal, sealer: sealer{o.Key},
		synced: env.NewMailbox[syncedGroup](o.Runtime), files: newFileCache(o.Disk), background: env.NewGroup(o.Runtime),
		sizes: bucketSizes{rows: map[record.BucketID]sizeRow{}},
	}
	s.wakeCheckpoint, s.wakeRangeDeletes, s.wakePack = s.background.NewSignal(), s.background.NewSignal(), s.background.NewSignal()
	s.wakeEraser, s.segmentTurn = s.background.NewSignal(), env.NewMailbox[struct{}](o.Runtime)
	s.segmentTurn.Put(struct{}{})
	return s
}

func (s *Store) recover(tuning Tuning) error {
	_, capacity, err := s.disk.Space()
	if err != nil {
		return err
	}
	s.tuning = tuning.withDefaults(capacity)
	s.index = disk.CacheRows(s.index, s.tuning.cachedRows(), isCached)
	if err := checkNotCondemned(s.disk); err != nil {
		return err
	}
	names, err := s.disk.List()
	if err != nil {
		return err
	}
	s.space = &space{disk: s.disk, log: s.log, tuning: s.tuning}
	s.view.Store(&view{rangeDeletes: new(btree.Map[record.BucketID, []rangeDelete])})

	var stored []byte
	if err := s.index.Get(formats.start(), func(v []byte) { stored = bytes.Clone(v) }); err != nil {
		return err
	}
	switch {
	case stored == nil:
		err = s.create(names)
	case !bytes.Equal(stored, []byte{format}):
		err = fmt.Errorf("%w: the index has format %d, and this version reads [%d]", ErrFormat, stored, format)
	default:
		err = s.load(names)
	}
	s.recent.after, s.flushed = s.state.Head, s.state.Applied
	s.showRecent()
	for id := laneID(0); id < laneCount && err == nil; id++ {
		err = s.replay(id)
	}
	if err == nil {
		err = s.retireOldLane()
	}
	if err != nil {
		return err
	}
	s.setClock()
	s.space.measure()
	return s.space.keepBallast()
}

func (s *Store) logOptions(id laneID) seglog.Options {
	return seglog.Options{Files: s.disk, Name: id.String(), Step: s.tuning.SegmentSize / 8, Random: s.rt.Uint64, AwaitRoom: s.awaitRoom}
}

// create flushes the index before any frame is written. So frames without an index mean that it was lost.
func (s *Store) create(names []string) error {
	for _, name := range names {
		if lane, _, ok := seglog.ParseFileName(name); ok {
			if err := seglog.RemoveUnused(s.disk, lane, seglog.Start.Segment()); err != nil {
				return fmt.Errorf("the index is empty: %w", err)
			}
		}
	}
	for _, id := range []laneID{journalLane, movedLane} {
		if err := seglog.Create(s.logOptions(id)); err != nil {
			return err
		}
	}
	err := s.transact(func(t *txn) {
		t.rows.Set(formats.start(), []byte{format})
		s.state.Applied = [laneCount]seglog.Pos{retired, seglog.Start, seglog.Start}
		s.state.NotesDrops = true
	})
	if err != nil {
		return err
	}
	return s.index.Flush()
}

// load reads the index's account of the store, and holds the files against it.
func (s *Store) load(names []string) error {
	v := s.view.Load()
	_, stateErr := getRow(s.index, state.start(), &s.state)
	_, runsErr := getRow(s.index, runs.start(), (*storedRuns)(&v.runs))
	rangeDeletesErr := scanRows(rangeDeletes.all(s.index), func(key []byte, r *rangeDeleteRow) bool {
		v.addRangeDelete(rangeDelete{*r, numberOf(key)})
		return true
	})
	sizesErr := scanRows(sizes.all(s.index), func(key []byte, r *sizeRow) bool {
		s.sizes.load(record.BucketID(numberOf(key)), *r)
		return true
	})
	var missing error
	segmentsErr := scanRows(segments.all(s.index), func(key []byte, r *segmentRow) bool {
		id := segmentID(numberOf(key))
		if _, found := slices.BinarySearch(names, id.fileName()); !found {
			missing = fmt.Errorf("%w: %s is missing", ErrCorrupt, id.fileName())
		}
		s.segments.Set(id, *r)
		s.space.noteLive(r.Live)
		s.space.logBytes.Add(r.Size)
		return missing == nil
	})
	if err := errors.Join(stateErr, runsErr, rangeDeletesErr, sizesErr, segmentsErr, missing); err != nil {
		return err
	}
	v.trimmed = s.state.Trimmed
	s.setClock()
	if !s.state.NotesDrops {
		s.noteDrop()
		s.state.NotesDrops = true
	}
	return s.removeDead(names)
}

// setClock carries the store's clock on from the latest time that it has recorded.
func (s *Store) setClock() {
	latest := s.state.Clock
	s.segments.Scan(func(_ segmentID, r segmentRow) bool {
		latest = max(latest, r.Written)
		return true
	})
	s.clockBase = latest - s.rt.Elapsed()
}

// removeDead unlinks the segments that a checkpoint had given up when the last run ended.
func (s *Store) removeDead(names []string) error {
	for _, name := range names {
		lane, number, ok := seglog.ParseFileName(name)
		for l := range laneID(laneCount) {
			id := segmentOf(l, number)
			if _, known := s.segments.Get(id); ok && lane == l.String() && !known && s.state.ended(id) {
				if err := s.disk.Remove(name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *Store) replay(id laneID) error {
	if s.state.Applied[id] == retired {
		return nil
	}
	var page []*write
	apply := func() error {
		defer func() { page = page[:0] }()
		return s.transact(func(t *txn) { t.apply(id, page) })
	}
	log, err := seglog.Recover(s.logOptions(id), s.state.Applied[id], func(f seglog.Frame) error {
		w, err := s.decodeFrame(id, f)
		page = append(page, w)
		if err == nil && len(page) == pageRows {
			err = apply()
		}
		return err
	})
	if err != nil {
		return err
	}
	s.lanes[id] = &lane{s: s, id: id, log: log, wake: s.rt.NewSignal()}
	return apply()
}

func (s *Store) decodeFrame(id laneID, f seglog.Frame) (*write, error) {
	w := &write{frame: f, ticket: &Ticket{}}
	meta, err := s.sealer.open(useMeta, f.Meta)
	switch {
	case err != nil || len(meta) == 0:
		return w, err
	case id != journalLane:
		w.move = new(moveOp)
		return w, decode(meta, w.move)
	}
	w.batch = new(journalOp)
	err = decode(meta, w.batch)
	if err == nil && len(w.batch.Bodies) != len(w.batch.Entries) {
		err = fmt.Errorf("%w: a batch has %d entries and %d bodies", ErrCorrupt, len(w.batch.Entries), len(w.batch.Bodies))
	}
	return w, err
}

// isCached picks the rows of files, which DeleteRange never meets.
func isCached(key []byte) bool { return table(key[0]) == entries || table(key[0]) == missingRows }
