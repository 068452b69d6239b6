package holder

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	fetchTimeout = 5 * time.Second
	// fetchesPerSource is how many pieces of one group are fetched from one member at a time.
	fetchesPerSource = 8
)

var (
	errAbsent = errors.New("the member does not have the piece")
	errEnded  = errors.New("the member is no longer followed")
)

// fetchAll fetches copies from the member that showed them, and stops at the first failure.
//
// The group's other sources show the same copies, and each fetches those that it comes to first. So the work divides
// itself among the members by their speed.
func (h *Holder) fetchAll(c comparison, ids []record.BlobID) error {
	for len(ids) > 0 {
		var taken []record.BlobID
		var rivals []*env.Latch
		failure := eachUntilFailure(h.Runtime, ids, fetchesPerSource, func(id record.BlobID) error {
			rival, err := h.fetchShown(c, id)
			if rival != nil {
				h.locked(func() { taken, rivals = append(taken, id), append(rivals, rival) })
			}
			return err
		})
		if failure != nil {
			return failure
		}
		for _, rival := range rivals {
			rival.Wait(h.Runtime, env.Forever)
		}
		var err error
		if ids, err = h.lacking(c.source.group, taken); err != nil {
			return err
		}
	}
	return nil
}

// eachUntilFailure is env.Each, but begins no call once one has failed. It returns the first failure.
func eachUntilFailure[T any](rt env.Runtime, items []T, workers int, f func(T) error) error {
	var first atomic.Pointer[error]
	env.Each(rt, items, workers, func(item T) {
		if first.Load() != nil {
			return
		}
		if err := f(item); err != nil {
			first.CompareAndSwap(nil, &err)
		}
	})
	if err := first.Load(); err != nil {
		return *err
	}
	return nil
}

// fetchShown is fetch, for a piece that a comparison has shown. It passes over one that the member no longer has.
func (h *Holder) fetchShown(c comparison, id record.BlobID) (rival *env.Latch, _ error) {
	rival, err := h.fetch(c.source, c.config.Epoch, id)
	h.mu.Lock()
	defer h.mu.Unlock()
	if errors.Is(err, errAbsent) {
		h.needAllAgain(c.source.group)
		err = nil
	}
	if err == nil && rival == nil {
		c.source.missing--
	}
	return rival, err
}

// fetch takes its turn, and returns once the piece is synced here or is dead.
// If the piece is on its way already, it returns the latch of that attempt instead.
func (h *Holder) fetch(s *source, epoch config.Epoch, id record.BlobID) (rival *env.Latch, _ error) {
	defer h.Peers.Pacer.Turn(h.workOf(s))()

	end, rival, err := h.claimFetch(s, id)
	if end == nil {
		return rival, err
	}
	defer end()
	if lacking, err := h.lacking(s.group, []record.BlobID{id}); err != nil || len(lacking) == 0 {
		return nil, err
	}
	p, err := pieceIn(h.Peers.Call(s.member, wire.Request{FetchPiece: &wire.FetchPiece{Blob: id, Epoch: epoch}}, fetchTimeout))
	if err != nil {
		return nil, err
	}
	return nil, h.storeFetched(s.group, id, p)
}

// usualPiece is the mean size of what has been fetched. A piece's own size is known only once it has come.
func (h *Holder) usualPiece() int64 {
	return (h.fetchedBytes.Load() + record.MaxBlobSize) / (h.fetchedPieces.Load() + 1)
}

// workOf describes a fetch to the pacer.
func (h *Holder) workOf(s *source) pace.Work {
	w := pace.Work{Class: pace.Move, Peer: uint64(s.member), Bytes: h.usualPiece()}
	h.mu.Lock()
	defer h.mu.Unlock()
	w.Rank = h.rank(s.group.config)
	switch copies := s.group.copiesElsewhere(); {
	case copies <= 1:
		w.Class = pace.LastCopy
	case copies < config.Copies:
		w.Class = pace.Repair
	}
	return w
}

// claimFetch returns one of its three results.
func (h *Holder) claimFetch(s *source, id record.BlobID) (end func(), rival *env.Latch, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if s.ended {
		return nil, nil, errEnded
	}
	if rival := cmp.Or(h.storing[id], h.fetching[id]); rival != nil {
		return nil, rival, nil
	}
	if err := h.mayFetch(s.group); err != nil {
		return nil, nil, err
	}
	return claim(h, h.fetching, id), nil, nil
}

// mayFetch fails if a piece would be fetched for nothing. The caller holds mu.
func (h *Holder) mayFetch(g *group) error {
	switch {
	case g.ended || h.Tasks.Stopped():
		return errEnded
	case h.Pieces.Room() < g.refused:
		return pieces.ErrFull
	}
	return nil
}

// pieceIn returns what a member has answered to FetchPiece, without its id. It leaves checking the sums to the store.
func pieceIn(reply *wire.Reply, err error) (pieces.Piece, error) {
	switch {
	case reply != nil && reply.Status == wire.Absent:
		return pieces.Piece{}, errAbsent
	case err != nil:
		return pieces.Piece{}, err
	case reply.Key == nil:
		return pieces.Piece{}, errors.New("a piece came without its key")
	}
	return pieces.Piece{Key: *reply.Key, Sums: reply.Sums, Data: reply.Payload}, nil
}

// storeFetched returns nil once the piece is synced here or is dead.
func (h *Holder) storeFetched(g *group, id record.BlobID, p pieces.Piece) error {
	assert.That(g.needs.Has(id.Kind()), "repair has made a piece of kind %d, which no slot calls for", id.Kind())
	p.ID = id
	err := h.store(p)
	h.mu.Lock()
	defer h.mu.Unlock()
	size := int64(p.Data.Len())
	switch {
	case err == nil:
		g.refused = 0
		h.fetchedPieces.Add(1)
		h.fetchedBytes.Add(size)
	case errors.Is(err, pieces.ErrFull):
		g.refused = size
	case errors.Is(err, errDropped):
		return nil
	}
	return err
}

// copiesElsewhere estimates how many copies the pieces have that this holder lacks: one for each member that
// answers, and that has at least half as many copies as the fullest. One whose first answer is on its way counts too.
func (g *group) copiesElsewhere() (copies int) {
	most := int64(1)
	for _, s := range g.sources {
		most = max(most, s.held)
	}
	for _, s := range g.sources {
		if !s.heard || 2*s.held >= most {
			copies++
		}
	}
	return copies
}
