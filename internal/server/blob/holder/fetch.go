package holder

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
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

// fetchAll fetches pieces from the member that showed them, and stops at the first failure.
//
// The group's other sources show the same pieces, and each fetches those that it comes to first. So the work divides
// itself among the members by their speed.
func (h *Holder) fetchAll(c comparison, ids []record.BlobID) error {
	for len(ids) > 0 {
		var mu sync.Mutex
		var failure error
		var taken []record.BlobID
		var rivals []*env.Latch
		env.Each(h.Runtime, ids, fetchesPerSource, func(id record.BlobID) {
			mu.Lock()
			failed := failure != nil
			mu.Unlock()
			if failed {
				return
			}
			rival, err := h.fetchShown(c, id)
			mu.Lock()
			defer mu.Unlock()
			failure = cmp.Or(failure, err)
			if rival != nil {
				taken, rivals = append(taken, id), append(rivals, rival)
			}
		})
		if failure != nil {
			return failure
		}
		for _, rival := range rivals {
			rival.Wait(h.Runtime, env.Forever)
		}
		var err error
		if ids, err = h.lacking(taken); err != nil {
			return err
		}
	}
	return nil
}

// fetchShown is fetch, for a piece that a comparison has shown. It passes over one that the member no longer has.
func (h *Holder) fetchShown(c comparison, id record.BlobID) (rival *env.Latch, _ error) {
	rival, err := h.fetch(c.source, c.epoch, id)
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
	if lacks, err := h.lacks(id); err != nil || !lacks {
		return nil, err
	}
	return nil, h.copyPiece(s, epoch, id)
}

// workOf describes a fetch to the pacer. A piece's size is known only once it has come.
func (h *Holder) workOf(s *source) pace.Work {
	w := pace.Work{Class: pace.Move, Peer: uint64(s.member), Bytes: (h.fetchedBytes.Load() + record.MaxBlobSize) / (h.fetchedPieces.Load() + 1)}
	h.mu.Lock()
	defer h.mu.Unlock()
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
	if s.ended || h.Tasks.Stopped() {
		return nil, nil, errEnded
	}
	if rival := cmp.Or(h.storing[id], h.fetching[id]); rival != nil {
		return nil, rival, nil
	}
	if h.Pieces.Room() < s.group.refused {
		return nil, nil, pieces.ErrFull
	}
	return h.claim(h.fetching, id), nil, nil
}

// copyPiece leaves checking the sums to the store.
func (h *Holder) copyPiece(s *source, epoch config.Epoch, id record.BlobID) error {
	reply, err := h.Peers.Call(s.member, wire.Request{FetchPiece: &wire.FetchPiece{Blob: id, Epoch: epoch}}, fetchTimeout)
	switch {
	case reply != nil && reply.Status == wire.Absent:
		return errAbsent
	case err != nil:
		return err
	case reply.Key == nil:
		return errors.New("a piece came without its key")
	}
	size := int64(len(reply.Payload))
	err = h.store(pieces.Piece{ID: id, Key: *reply.Key, Sums: reply.Sums, Data: reply.Payload})
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case err == nil:
		s.group.refused = 0
		h.fetchedPieces.Add(1)
		h.fetchedBytes.Add(size)
	case errors.Is(err, pieces.ErrFull):
		s.group.refused = size
	case errors.Is(err, errDropped):
		return nil
	}
	return err
}

// copiesElsewhere estimates how many copies the pieces have that this holder lacks: one for each member that
// answers, and that has at least half as many pieces as the fullest.
func (g *group) copiesElsewhere() (copies int) {
	most := int64(1)
	for _, s := range g.sources {
		most = max(most, s.held)
	}
	for _, s := range g.sources {
		if 2*s.held >= most {
			copies++
		}
	}
	return copies
}
