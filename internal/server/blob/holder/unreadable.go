package holder

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/pace"
)

// rereadAfter is the pause before each pass over the pieces that a disk has failed to read. Most such faults are over by then.
const rereadAfter = 2 * time.Second

// mendUnreadable starts a task that reads those pieces again, and replaces the ones that still fail. The caller holds mu.
func (h *Holder) mendUnreadable() {
	if h.rereading || len(h.Pieces.Unreadable()) == 0 {
		return
	}
	h.runAlone(&h.rereading, func() {
		h.Tasks.Sleep(rereadAfter)
		for _, id := range h.Pieces.Unreadable() {
			if h.Tasks.Stopped() {
				return
			}
			if err := h.replaceUnreadable(id); err != nil {
				h.Log.Debug("a piece that cannot be read stays", "group", id.Group(), "error", err)
			}
		}
	})
}

// replaceUnreadable gives the piece up only once it has the same bytes from the other members.
func (h *Holder) replaceUnreadable(id record.BlobID) error {
	defer h.Peers.Pacer.Turn(pace.Work{Class: pace.Repair, Bytes: record.MaxBlobSize})()
	old, err := h.Pieces.Get(id)
	old.Data.Release()
	c := h.Peers.Feed.Current().Group(id.Group())
	if !errors.Is(err, pieces.ErrUnreadable) || c == nil || !h.hasSlotFor(c, id) {
		return err
	}
	s, err := h.courier.survey(c, []record.BlobID{id.Blob()})
	if err != nil {
		return err
	}
	batch, err := h.repair.obtain(id.Kind(), s.blobs, h.repair.nextLead())
	if err != nil {
		return err
	}
	defer release(batch)
	unlock := h.depot.lock(id)
	_, err = h.depot.discardOther(batch[0])
	unlock()
	if err != nil {
		return err
	}
	return h.store(batch)[0]
}

// unreadableIn counts those pieces by group.
func (h *Holder) unreadableIn() map[record.GroupID]int64 {
	counts := map[record.GroupID]int64{}
	for _, id := range h.Pieces.Unreadable() {
		counts[id.Group()]++
	}
	return counts
}
