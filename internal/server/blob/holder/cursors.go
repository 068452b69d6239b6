package holder

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// saveEvery is how far the cursors on the disk may lag. A restart lists what arrived in that time again.
const saveEvery = 5 * time.Second

var errNotSaved = errors.New("the group's cursors cannot be saved now")

// storedCursor is an entry of the group's value in the piece store, in big-endian order. That value is lost or rolled back
// with the group's pieces, so it never claims more than the disk has.
type storedCursor struct {
	Member     uint64
	Epoch, Seq uint64
}

const (
	storedCursorSize = 24
	// Two entries are no member's. One has the coder's cursor. The other has the group's needs in its Seq, which
	// are a copy alone if it is absent.
	coderEntry, needsEntry uint64 = math.MaxUint64, math.MaxUint64 - 1
)

// cursors has the entries of a group's value. One that is absent is zero, which is always safe.
type cursors map[uint64]record.Position

// storedCursors returns none if they were saved for other needs, since they have then passed pieces that now count.
func (h *Holder) storedCursors(g *group) cursors {
	info, _ := h.Pieces.Group(g.id) // a failed disk has no value
	stored := make([]storedCursor, len(info.Value)/storedCursorSize)
	if _, err := binary.Decode(info.Value, binary.BigEndian, stored); err != nil {
		return nil
	}
	all := cursors{needsEntry: {Seq: record.Seq(record.Copy.Set())}}
	for _, c := range stored {
		all[c.Member] = record.Position{Run: record.Run(c.Epoch), Seq: record.Seq(c.Seq)}
	}
	if record.PieceKinds(all[needsEntry].Seq) != g.needs {
		return nil
	}
	return all
}

// save returns once the cursors are synced.
//
// It joins the store's queue under mu. Otherwise it could land after the group was dropped or given a new home,
// and leave cursors without their pieces.
func (h *Holder) save(g *group) error {
	h.mu.Lock()
	if g.ended || g.silent {
		h.mu.Unlock()
		return errNotSaved
	}
	coded := g.coder.saved()
	stored := []storedCursor{{needsEntry, 0, uint64(g.needs)}, {coderEntry, uint64(coded.Run), uint64(coded.Seq)}}
	for _, s := range g.sources[:min(len(g.sources), pieces.MaxValueSize/storedCursorSize-len(stored))] {
		stored = append(stored, storedCursor{uint64(s.member), uint64(s.cursor.Run), uint64(s.cursor.Seq)})
	}
	value, _ := binary.Append(nil, binary.BigEndian, stored) // its type has a fixed size
	saved := h.Pieces.QueueValue(g.id, value)
	g.unsaved, g.savedAt = false, h.Runtime.Elapsed()
	h.mu.Unlock()

	err := saved.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	g.unsaved = g.unsaved || err != nil
	return err
}

// maintain starts the periodic work, such as saving cursors, replacing pieces that were found damaged, and coding.
func (h *Holder) maintain() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.keepInventory()
	h.shedSurplus()
	h.mendUnreadable()
	h.unreadable = h.unreadableIn()
	for _, g := range h.groups {
		if len(g.sources) == 0 {
			continue
		}
		if g.unsaved && h.Runtime.Elapsed()-g.savedAt >= saveEvery {
			h.runAlone(&g.saving, func() { _ = h.save(g) }) // a failure leaves them unsaved
		}
		info, _ := h.Pieces.Group(g.id) // a failed disk holds nothing
		if info.Lost > 0 {
			h.runAlone(&g.mending, func() { h.mend(g) })
		}
		h.startCoding(g, &info)
		h.checkFinished(g)
	}
}

// runAlone starts a task unless the last that was given this flag still runs. The caller holds mu.
func (h *Holder) runAlone(running *bool, task func()) {
	if *running {
		return
	}
	*running = true
	h.Tasks.Go(func() {
		task()
		h.mu.Lock()
		defer h.mu.Unlock()
		*running = false
	})
}
