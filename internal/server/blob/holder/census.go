package holder

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/pace"
)

// census is the member's half of rule D6.
func (h *Holder) census(q *wire.Census) *wire.Reply {
	if len(q.Blobs) == 0 || len(q.Epochs) != len(q.Blobs) {
		return wire.Fail(errors.New("a census needs blobs, and an epoch for each"))
	}
	if _, ok := h.Peers.Feed.Await(config.Version(slices.Max(q.Epochs)), configWait); !ok {
		return replyTo(errBehind)
	}
	reply := &wire.Reply{Presence: make([]wire.Presence, len(q.Blobs))}
	for i, id := range pace.Paced(h.Peers.Pacer, pace.Chore, q.Blobs) {
		reply.Presence[i] = h.presence(id, q.Epochs[i], q.Read)
	}
	return reply
}

// presence says Lacking only under the epoch. Under a later one, the piece may have been handed on and dropped.
// It says Present under any: epochs follow each other quickly during a repair.
func (h *Holder) presence(id record.BlobID, epoch config.Epoch, read bool) wire.Presence {
	_, before := h.enter(id.Group(), epoch)
	held, err := h.holds(id, read)
	_, after := h.under(id.Group(), epoch)
	switch {
	case held:
		return wire.Present
	case cmp.Or(before, err, after) == nil:
		return wire.Lacking
	}
	return wire.Unsure
}

// holds with read discards a piece that it finds damaged, as any read does.
func (h *Holder) holds(id record.BlobID, read bool) (bool, error) {
	if !read {
		return h.Pieces.Has(id)
	}
	p, err := h.Pieces.Get(id)
	p.Data.Release()
	if isGone(err) {
		return false, nil
	}
	return err == nil, err
}

// mendShort fetches the pieces that an audit has found missing here, and that the cursors may have passed.
// It leaves a group whose epoch this holder has yet to finish to the comparisons, which are fetching all that it lacks.
func (h *Holder) mendShort(q *wire.Mend) *wire.Reply {
	missing := map[record.GroupID][]record.BlobID{}
	for _, id := range q.Blobs {
		missing[id.Group()] = append(missing[id.Group()], id)
	}
	var failure error // one group's must not hold up the others
	for _, id := range slices.Sorted(maps.Keys(missing)) {
		var c *config.Group
		h.locked(func() {
			if g := h.group(id); g != nil && g.finished == g.config.Epoch {
				c = g.config
			}
		})
		if c == nil {
			continue
		}
		needed := slices.DeleteFunc(missing[id], func(piece record.BlobID) bool { return !h.hasSlotFor(c, piece) })
		if o, err := h.repair.restore(c, needed); err != nil || len(o.left[open]) > 0 {
			failure = cmp.Or(failure, err, o.unheard)
		}
	}
	return replyTo(failure)
}

// TakeUnmended reports whether, since the last call, this server has given up on a damaged piece that no other member has.
// Only the records can tell whether a file needs it. It does not block.
func (h *Holder) TakeUnmended() (some bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, g := range h.groups {
		some, g.unmended = some || g.unmended, false
	}
	return some
}
