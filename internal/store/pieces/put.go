package pieces

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/record"
)

// Put returns once the piece is synced. It may be repeated. It fails with record.ErrChecksum if the sums do not match.
func (s *Store) Put(p Piece) error { return s.PutAll([]Piece{p})[0] }

// PutAll is Put for pieces of any groups, and returns their outcomes in their order.
// The pieces join their disks' queues together, so about fifty of them share a sync.
func (s *Store) PutAll(pieces []Piece) []error {
	errs := make([]error, len(pieces))
	puts := make([]queuedPut, 0, len(pieces))
	for i, p := range pieces {
		errs[i] = p.check()
		if errs[i] == nil && !s.heldBehind(p.ID) {
			puts = append(puts, queuedPut{index: i})
		}
	}
	for i := range puts {
		q := &puts[i]
		q.group, q.home, q.stored = s.queuePut(pieces[q.index])
	}
	for _, q := range puts {
		errs[q.index] = s.awaitPut(q, pieces[q.index])
	}
	return errs
}

// queuedPut is one piece of a PutAll.
type queuedPut struct {
	index  int
	group  *group
	home   *volume
	stored *Ticket
}

// awaitPut queues the piece again, on another disk, while its group's home is full.
func (s *Store) awaitPut(q queuedPut, p Piece) error {
	for range s.volumes {
		if err := q.stored.Wait(); !errors.Is(err, ErrFull) || !s.overflow(q.group, q.home, p) {
			return err
		}
		q.group, q.home, q.stored = s.queuePut(p)
	}
	return q.stored.Wait()
}

func (p Piece) check() error {
	if p.ID == (record.BlobID{}) {
		return fmt.Errorf("%w: the zero id, which no listing could show", ErrInvalid)
	}
	if p.Data.Len() == 0 || p.Data.Len() > record.MaxBlobSize || len(p.Key.Name) > MaxNameSize {
		return fmt.Errorf("%w: a piece of %d bytes with a name of %d", ErrInvalid, p.Data.Len(), len(p.Key.Name))
	}
	return p.Sums.Check(p.ID, p.Data.Bytes())
}

func putChange(p Piece) *change { return &change{op: op{Kind: opPut, ID: p.ID}, piece: p} }

// heldBehind reports whether a part other than the home has the piece. If it cannot tell, a second copy does no harm.
func (s *Store) heldBehind(id record.BlobID) bool {
	parts, lost := s.partsOf(id.Group())
	return lost == nil && len(parts) > 1 && parts[:len(parts)-1].have(id)
}

func (s *Store) queuePut(p Piece) (*group, *volume, *Ticket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groupOrNew(p.ID.Group())
	for ; g.turning != nil; g = s.groupOrNew(g.id) {
		if !s.awaitUnlocked(g.turning, stalledTicks*tick) {
			return g, nil, s.failed(fmt.Errorf("%w: the group is changing disks", ErrBusy))
		}
	}
	if err := g.failure(); err != nil {
		return g, nil, s.failed(err)
	}
	return g, g.home(), g.home().submit(putChange(p))
}
