package records

import (
	"time"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// tickLength is the grain at which the change log knows the time.
const tickLength = 250 * time.Millisecond

func tickOf(clock time.Duration) uint64 { return uint64(max(clock, 0)/tickLength) + 1 }

// Head returns the end of the change log. Every change up to it is visible.
func (s *Store) Head() record.Position {
	return record.Position{Run: s.view.Load().runs.Current(), Seq: record.Seq(s.head.Load())}
}

// Changed returns a place in the log after which no entry has changed in this run. Named values move only Head.
func (s *Store) Changed() record.Seq { return record.Seq(s.changed.Load()) }

// Continues reports whether this log provably holds the whole history up to p, which Head once returned.
// It is false for a position from another disk, or from after the moment to which this disk was rolled back.
func (s *Store) Continues(p record.Position) bool {
	return s.view.Load().runs.Continues(p, record.Seq(s.head.Load()))
}

// Trimmed returns the place up to which the change log has been discarded.
func (s *Store) Trimmed() record.Seq { return s.view.Load().trimmed }

// SeqBefore returns a place in the change log from at least d ago, but not below Trimmed.
// A change dates from its Submit, and time for which the store was closed does not count.
func (s *Store) SeqBefore(d time.Duration) record.Seq {
	seq := s.Head().Seq
	v, err := scan(s, marks.number(tickOf(s.clock()-d)), marks.end(), func(_ *view, _ []byte, m *markRow) bool {
		seq = m.Head
		return false
	})
	if err != nil {
		return v.trimmed
	}
	return max(seq, v.trimmed)
}

// Changes yields each change to an entry in (after, upTo], in order, with the entry's digest after it.
// Each change has a Seq of its own. It fails with ErrTrimmed if part of that range has been trimmed.
func (s *Store) Changes(after, upTo record.Seq, yield func(record.Seq, record.Digest) bool) error {
	return s.eachChange(after, upTo, func(seq record.Seq, c *changeRow) bool { return yield(seq, c.Digest) })
}

// Hints is Changes for the change feed. For a line that is no hint, it yields one with a zero Ballot.
// The Stamp is zero in a line that a program of format 4 wrote.
func (s *Store) Hints(after, upTo record.Seq, yield func(record.Seq, record.Hint) bool) error {
	return s.eachChange(after, upTo, func(seq record.Seq, c *changeRow) bool {
		if c.NoHint {
			return yield(seq, record.Hint{})
		}
		return yield(seq, record.Hint{Key: c.Digest.Key, Ballot: c.Digest.Ballot, Stamp: c.Stamp})
	})
}

// isHint is rule F1. The floor is that of the scan which brought the next record, or zero for a commit.
func isHint(k record.Key, old, next *record.Record, floor record.WindowNum) bool {
	if !next.IsKept() && next.Origin.IsZero() { // a round has committed an absence again, which would pass for a forgotten delete
		return false
	}
	return !record.Internal(k.Name) && next.Ballot != old.Ballot && next.Stamp >= floor
}

func (s *Store) eachChange(after, upTo record.Seq, yield func(record.Seq, *changeRow) bool) error {
	if after >= upTo {
		return nil
	}
	if r := s.shown.Load(); after >= r.after && after >= s.Trimmed() {
		r.each(after, upTo, yield)
		return nil
	}
	from, to := changes.number(uint64(after)+1), prefixEnd(changes.number(uint64(upTo)))
	v, err := scan(s, from, to, func(v *view, key []byte, c *changeRow) bool {
		return after >= v.trimmed && yield(record.Seq(numberOf(key)), c)
	})
	if err == nil && after < v.trimmed {
		return ErrTrimmed
	}
	return err
}

func (t *txn) logChange(seq record.Seq, c changeRow) {
	t.put(changes.number(uint64(seq)), &c)
	t.s.gaps.cut(c.Digest.Key)
	t.s.state.Changes++
	t.s.changed.Store(uint64(seq))
	t.s.recent.add(change{seq, c}, t.s.tuning.recentChanges())
}

func (s *Store) showRecent() {
	shown := s.recent
	s.shown.Store(&shown)
}

func (t *txn) markTime(clock time.Duration) {
	st := &t.s.state
	st.Clock = max(st.Clock, clock)
	if tick := tickOf(st.Clock); tick > st.Tick {
		st.Tick = tick
		t.put(marks.number(tick), &markRow{st.Head, st.Changes})
	}
}

func (t *txn) beginRun(e record.Run) {
	v := t.editView()
	v.runs = v.runs.Begin(e, t.s.state.Head, t.s.state.Changes)
	t.put(runs.start(), &v.runs)
}

// storedRuns decodes a history of any length. Format 3 wrote one run more than record.Runs decodes.
type storedRuns record.Runs

func (h *storedRuns) UnmarshalMsg(b []byte) ([]byte, error) {
	n, b, err := msgp.ReadArrayHeaderBytes(b)
	for ; err == nil && n > 0; n-- {
		var run record.RunEnd
		b, err = run.UnmarshalMsg(b)
		*h = append(*h, run)
	}
	return b, err
}

// ExtendLog has the change log keep its changes for that much longer, while the disk has room for them.
// It still keeps no more changes than there are files, and the eraser still trims it.
func (s *Store) ExtendLog(by time.Duration) { s.logExtension.Store(int64(by)) }

func (s *Store) retention() time.Duration {
	by := time.Duration(s.logExtension.Load())
	if by == 0 || s.Room() < s.FileCount()*recordOverhead {
		return s.tuning.Retention
	}
	return s.tuning.Retention + by
}

// trimChanges discards the ticks that are too old or too many changes back. The newest tick stays.
// More changes than files are not worth their space, since scanning the files would then cost less.
func (t *txn) trimChanges(retention time.Duration) {
	st := &t.s.state
	oldest := tickOf(t.s.clock() - retention)
	keptChanges := uint64(max(t.s.sizes.files, t.s.tuning.SegmentSize/32))
	var tick uint64
	var upTo record.Seq
	t.check(scanRows(marks.all(t.rows), func(key []byte, m *markRow) bool {
		tick, upTo = numberOf(key), m.Head
		return tick < oldest || st.Changes-m.Changes > keptChanges
	}))
	if upTo > st.Trimmed {
		assert.That(upTo <= st.Head, "the change log is trimmed to %d, past its head %d", upTo, st.Head)
		t.rows.DeleteRange(marks.start(), marks.number(tick))
		t.rows.DeleteRange(changes.number(uint64(st.Trimmed)), changes.number(uint64(upTo)+1))
		st.Trimmed, t.editView().trimmed = upTo, upTo
	}
}
