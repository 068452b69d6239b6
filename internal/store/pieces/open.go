package pieces

import (
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// open recovers the disk, begins a run, and starts the volume's tasks.
func (v *volume) open(tuning Tuning) error {
	if err := v.watched(func() error { return v.openFiles(tuning) }); err != nil {
		return err
	}
	var frames []frame
	err := disk.Insist(v.awaitRoom, func() (err error) {
		frames, err = v.settleLog()
		return err
	})
	if err != nil {
		return err
	}
	v.data.uncacheLog()
	var displaced []Piece
	torn, err := v.recover(frames)
	if errors.Is(err, ErrCorrupt) {
		displaced, err = v.rebuild(frames, err)
	}
	if err != nil {
		return err
	}
	if err := v.checkTip(lastOf(frames)); err != nil {
		return err
	}
	if err := v.begin(torn); err != nil {
		return err
	}
	for _, task := range []func() error{v.runWriter, v.runCommitter, v.runCheckpoints, v.runReaper, v.runEraser, v.runScrubber, v.runProbe} {
		v.run(task)
	}
	for _, p := range displaced {
		if err := v.submit(putChange(p)).Wait(); err != nil {
			v.log.Error("cannot keep a piece that shared its place with another", "error", err)
		}
		p.Data.Release()
	}
	v.opened.Open()
	return nil
}

func (v *volume) openFiles(tuning Tuning) (err error) {
	if v.dir, err = v.disk.openFiles(); err != nil {
		return err
	}
	if err := v.measure(); err != nil {
		return err
	}
	v.mu.Lock()
	v.tuning = tuning.withDefaults(v.space.capacity)
	v.space.reserve, v.space.slack, v.space.limit = v.tuning.Reserve, v.tuning.Slack, v.tuning.Extents
	v.mu.Unlock()
	v.newcomers, v.data.buffers = newNewcomers(v.tuning.Newcomers), v.rt.Buffers()
	v.data.ahead = pagesFor(int(v.tuning.Ahead))
	if v.data.key, err = v.unlock(); err != nil {
		return err
	}
	v.locked(func() { v.plain = v.data.key == nil })
	if v.data.label, err = v.loadLabel(); err != nil {
		return err
	}
	return v.data.open(v.dir, v.space.capacity)
}

// settleLog returns the log's frames once they are on the device. The last run may have failed to sync the last frame
// or its pieces, and the page cache would still show them, so they are written again.
func (v *volume) settleLog() (frames []frame, _ error) {
	err := v.watched(func() (err error) {
		if err := v.data.writeLabel(); err != nil {
			return err
		}
		if frames, err = v.data.readLog(); err != nil {
			return err
		}
		if len(frames) == 0 {
			// Writing the whole ring now means that a full device never refuses a drop.
			zeros := make([]byte, v.data.LogPages.bytes())
			return errors.Join(v.data.write([]extent{{logStart, v.data.LogPages}}, zeros), v.data.sync(v.rt))
		}
		last := frames[len(frames)-1]
		for _, o := range last.Ops {
			if o.Kind != opPut || slices.ContainsFunc(o.Row.Extents, v.data.lacks) {
				continue
			}
			// Either error is left to the piece's check.
			if err := v.data.rewrite(o.Row.Extents...); err != nil && !errors.Is(err, disk.ErrIO) && !errors.Is(err, disk.ErrNoSpace) {
				return err
			}
		}
		return errors.Join(v.data.writeFrame(last), v.data.sync(v.rt))
	})
	return frames, err
}

// recover brings the index up to the end of the log, and returns ops that discard the pieces that a crash tore.
// It fails with ErrCorrupt if the index must be rebuilt.
func (v *volume) recover(frames []frame) ([]op, error) {
	if err := v.watched(v.load); err != nil {
		return nil, err
	}
	if err := v.mapFreeList(); err != nil {
		return nil, err
	}
	for _, f := range frames {
		if f.Number != v.state.Applied+1 {
			continue
		}
		if err := v.watched(func() error { return v.apply(f) }); err != nil {
			return nil, err
		}
	}
	if len(frames) == 0 || frames[len(frames)-1].Number != v.state.Applied {
		return nil, fmt.Errorf("%w: the index has applied frame %d, and the log does not lead on from there", ErrCorrupt, v.state.Applied)
	}
	if err := v.watched(func() error { return v.checkLength(lastOf(frames)) }); err != nil {
		return nil, err
	}
	return v.tornPieces(frames[len(frames)-1])
}

func (v *volume) tornPieces(last frame) (torn []op, _ error) {
	for _, o := range last.Ops {
		g, held := v.groups[o.ID.Group()]
		if o.Kind != opPut || !held {
			continue
		}
		var row pieceRow
		err := v.watched(func() (err error) {
			if held, err = getRow(v.index, pieceTable.piece(g.Born, o.ID), &row); err != nil || !held {
				return err
			}
			// Before format 5 a torn piece could lie beyond its file's end, and still read well if it lacked only zeros.
			err = v.data.checkPiece(o.ID, row)
			if errors.Is(err, ErrCorrupt) || slices.ContainsFunc(row.Extents, v.data.lacks) {
				torn, err = append(torn, loseOp(o.ID, row)), nil
			} else if errors.Is(err, ErrUnreadable) {
				v.noteRead(o.ID, err)
				err = nil
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return torn, nil
}

// load opens the index, and reads what is kept in memory.
func (v *volume) load() error {
	names, err := v.dir.List()
	if err != nil {
		return err
	}
	if slices.Contains(names, rebuildName) {
		return fmt.Errorf("%w: the last run found the index damaged", ErrCorrupt)
	}
	if v.index, err = v.disk.openIndex(false, v.asIndexUser()); err != nil {
		return err
	}
	var state stateRow
	var runs record.Runs
	groups := map[record.GroupID]groupRow{}
	found, stateErr := getRow(v.index, stateTable.start(), &state)
	_, runsErr := getRow(v.index, runTable.start(), &runs)
	groupsErr := scanRows(v.index, groupTable.start(), groupTable.end(), func(key []byte, row groupRow) bool {
		groups[record.GroupID(firstNumber(key))] = row
		return true
	})
	if err := errors.Join(stateErr, runsErr, groupsErr); err != nil {
		return err
	}
	if !found || state.Salt != v.data.Salt || state.Files > len(v.data.files) {
		return fmt.Errorf("%w: the index is empty, or does not match the data files", ErrCorrupt)
	}
	v.reset(state, runs, groups)
	return nil
}

func (v *volume) reset(state stateRow, runs record.Runs, groups map[record.GroupID]groupRow) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.state, v.runs, v.groups = state, runs, groups
	v.space.stored = 0
	for _, g := range groups {
		v.space.stored += g.Bytes
	}
}

func (v *volume) asIndexUser() indexUser {
	return indexUser{v.log, v.onIndexFailure, func() bool {
		v.locked(func() { v.space.indexWaits++ })
		defer v.locked(func() { v.space.indexWaits-- })
		return v.awaitRoom()
	}}
}

// onIndexFailure leaves damage to recovery until the volume has started, since the index can still be rebuilt.
func (v *volume) onIndexFailure(err error) {
	if v.opened.IsOpen() || !errors.Is(err, ErrCorrupt) {
		v.fail(err)
	}
}

// begin commits the first frames of this run. The torn pieces go in the very first, since a later start checks only the
// last frame. They fit, because they came from one frame and their ops are shorter than puts.
func (v *volume) begin(torn []op) error {
	left, listed := v.loadLeftovers()
	if err := disk.Insist(v.awaitRoom, func() error { return v.watched(v.lengthenIfEmpty) }); err != nil {
		return err
	}
	start := op{Kind: opStart, Run: v.newRun(), Files: len(v.data.files)}
	for _, ops := range [][]op{torn, {start}} {
		if len(ops) == 0 {
			continue
		}
		if err := v.checkpoint(); err != nil {
			return err
		}
		if err := disk.Insist(v.awaitRoom, func() error { return v.commit(ops) }); err != nil {
			return err
		}
	}
	v.locked(func() {
		v.space.started = true
		// The last run may have freed pages and not erased them, or written pages and not logged them.
		if listed && len(torn) == 0 {
			v.space.left = left
			v.space.leftover.add(v.rt.Elapsed())
		} else {
			v.space.strays.add(v.rt.Elapsed())
		}
	})
	for n := range v.data.files {
		if err := v.watched(func() error { return v.withFree(v.data.unwritten(n), v.space.remember) }); err != nil {
			return err
		}
	}
	return nil
}
