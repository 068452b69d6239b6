package records

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/seglog"
)

// moveOverhead and the length of the key's name bound what a moved body takes beyond its bytes. Counting it as live
// keeps a segment of tiny bodies from looking like garbage however often it is compacted.
const moveOverhead = seglog.FrameOverhead + 80

func liveSize(k record.Key, p place) int64 { return int64(p.Len) + int64(len(k.Name)) + moveOverhead }

// segmentID is a lane and a segment number.
type segmentID uint64

func segmentOf(lane laneID, number uint32) segmentID { return segmentID(lane)<<32 | segmentID(number) }

func (id segmentID) lane() laneID     { return laneID(id >> 32) }
func (id segmentID) number() uint32   { return uint32(id) }
func (id segmentID) fileName() string { return seglog.FileName(id.lane().String(), id.number()) }

func (p place) segment() segmentID { return segmentOf(p.Lane, p.Pos.Segment()) }

// ended reports whether every frame of a segment has been applied, so that nothing new can come to point into it.
func (st *stateRow) ended(id segmentID) bool { return id.number() < st.Applied[id.lane()].Segment() }

func (t *txn) setSegment(id segmentID, r segmentRow) {
	t.s.segments.Set(id, r)
	t.s.space.noteLive(r.Live)
	if changed := &t.s.scratch.segments; !slices.Contains(*changed, id) {
		*changed = append(*changed, id)
	}
}

func (t *txn) saveSegments() {
	for _, id := range t.s.scratch.segments {
		r, _ := t.s.segments.Get(id)
		t.put(segments.number(uint64(id)), &r)
	}
	t.s.scratch.segments = t.s.scratch.segments[:0]
}

// appended records that a frame has been applied.
func (t *txn) appended(lane laneID, f *seglog.Frame) {
	id := segmentOf(lane, f.Pos.Segment())
	r, known := t.s.segments.Get(id)
	if !known {
		t.s.wakePack.Notify()
	}
	t.s.space.logBytes.Add(f.End().Offset() - r.Size)
	t.setSegment(id, segmentRow{Size: f.End().Offset(), Live: r.Live, Written: t.s.clock()})
	t.s.state.Applied[lane] = f.End()
	t.s.addUnflushed(unflushed{bytes: f.Size()})
}

// repoint accounts for a pointer of k's that has changed.
func (t *txn) repoint(k record.Key, old, next place) {
	if old == next {
		return
	}
	add := func(p place, sign int64) {
		if p.Len > 0 {
			r, _ := t.s.segments.Get(p.segment())
			r.Live += sign * liveSize(k, p)
			t.setSegment(p.segment(), r)
		}
	}
	add(old, -1)
	add(next, +1)
	if old.Len == 0 {
		return
	}
	if r, _ := t.s.segments.Get(old.segment()); r.Swept {
		t.put(deadBodyKey(old), &old)
	}
	if next.Len == 0 {
		t.s.noteDrop()
	}
}
