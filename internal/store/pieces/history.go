package pieces

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/tip"
)

// A disk's history vouches for all that the disk has ever synced (rule D2). This file ends the history of a disk that has gone back
// by less than the holder's inventory can tell, and carries it through a rebuild that has found the disk whole.

// Tip is how far a disk has come, kept where it outlasts the process and cannot go back with the disk. It may be forgotten at
// any restart. Its marks have the disk's salt and head.
type Tip interface {
	// Last returns what an earlier process set last, or zero.
	Last() tip.Mark
	// Set waits for no disk.
	Set(tip.Mark)
}

// nextFrame adds to some ops what a rebuild needs to know of the disk.
func (v *volume) nextFrame(ops []op) frame {
	f := frame{
		Number: v.state.Applied + 1, Ops: ops, Head: v.state.Head, Used: v.state.Used,
		Written: v.data.syncedLength(), LengthSynced: true,
	}
	if len(v.runs) > 0 {
		f.Run = v.runs.Current()
	}
	dropsGroup := false
	for _, o := range ops {
		_, held := v.groups[o.ID.Group()]
		arrives := o.Kind == opPut || o.Kind == opLack
		if arrives {
			f.Head++
		}
		if (arrives || o.Kind == opSetValue || o.Kind == opJoin) && (!held || dropsGroup) {
			f.Head++ // the group may be born
		}
		dropsGroup = dropsGroup || o.Kind == opDropGroup
	}
	return f
}

// noteTip comes once a frame is synced, and before anything shows it.
func (v *volume) noteTip(f frame) {
	if v.tip != nil {
		v.tip.Set(tip.Mark{Run: v.data.Salt, Step: uint64(f.Head)})
	}
}

// tipShows reports whether this machine has seen the sync of a frame's puts, each of which moves the head.
func (v *volume) tipShows(f frame) bool {
	return v.tip != nil && f.Head != 0 && v.tip.Last() == tip.Mark{Run: v.data.Salt, Step: uint64(f.Head)}
}

// checkTip ends the history if this machine has seen the disk go further than its last frame.
// The tip is next set after a checkpoint, so after a crash the next start does the same.
func (v *volume) checkTip(last frame) error {
	if v.tip == nil || v.tip.Last().Run != v.data.Salt || v.tip.Last().Step <= uint64(last.Head) {
		return nil
	}
	v.log.Error("the disk has gone back: what it has lost must be fetched again")
	return v.change((*txn).endHistory)
}

func (t *txn) endHistory() {
	t.runs = nil
	t.rows.Delete(runTable.start())
	for g := range t.v.groups {
		t.group(g).Value = nil
	}
}

// keepHistory follows a rebuild. The disk keeps the runs that its log shows, unless the log has a gap, the files are shorter than
// they were, or the pieces that were found take less room than the index knew of. A lack that garbage hides is no worse than rot:
// the groups' cursors have gone with the index, so each is compared from the start.
func (v *volume) keepHistory(frames []frame) error {
	last := lastOf(frames)
	if last.Head == 0 || last.Number-frames[0].Number >= uint64(len(frames)) || v.data.length() < last.Written || v.state.Used < last.leastUsed() {
		return nil
	}
	var runs record.Runs
	for i, f := range frames {
		if f.Run == 0 {
			runs = nil
		} else if len(runs) == 0 || runs.Current() != f.Run { // the log's first run, or that of an earlier rebuild
			before := lastOf(frames[:i]).Head
			runs = runs.Begin(f.Run, before, uint64(before))
		}
		for _, o := range f.Ops {
			if o.Kind == opStart {
				runs = runs.Begin(o.Run, f.Head, uint64(f.Head))
			}
		}
	}
	// The rebuild is a run of its own. Its arrivals would otherwise make up for those of a disk that has gone back.
	return v.change(func(t *txn) { t.beginRun(runs, v.newRun(), last.Head) })
}

func (v *volume) newRun() record.Run { return record.Run(v.rt.Uint64() | 1) }

// beginRun ends the last of some runs at a head.
func (t *txn) beginRun(runs record.Runs, run record.Run, head record.Seq) {
	t.runs = runs.Begin(run, head, uint64(head))
	t.rows.Set(runTable.start(), encode(t.runs))
}

// lastOf returns zero for an empty log.
func lastOf(frames []frame) (last frame) {
	if len(frames) > 0 {
		last = frames[len(frames)-1]
	}
	return last
}

// leastUsed returns the pages that pieces took after the frame, if all that it may have freed were of the largest size.
func (f frame) leastUsed() page {
	used, freed := f.Used, page(0)
	for _, o := range f.Ops {
		switch o.Kind {
		case opPut:
			used += totalPages(o.Row.Extents)
		case opDrop, opLose:
			freed += pagesFor(largestPiece)
		case opReap:
			freed += reapRows * pagesFor(largestPiece)
		default:
		}
	}
	return used - min(used, freed)
}
