package pieces

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// A shard is a piece like any other, under an id of its own. This file has the little that the store does for coding.

// ShardCounts says how many of a group's pieces and bytes are shards.
type ShardCounts struct {
	ByNumber      [record.MaxShards]int64
	Pieces, Bytes int64
}

func (c *ShardCounts) add(row groupRow) {
	for number, n := range row.Shards {
		c.ByNumber[number] += n
		c.Pieces += n
	}
	c.Bytes += row.ShardBytes
}

// Count returns how many pieces of one kind the group has.
func (g *GroupInfo) Count(p record.PieceKind) int64 {
	if p == record.Copy {
		return g.Pieces - g.Shards.Pieces
	}
	return g.Shards.ByNumber[p.Number()]
}

// Kinds returns those of which the group has a piece.
func (g *GroupInfo) Kinds() (held record.PieceKinds) {
	for p := range record.PieceKind(record.MaxShards + 1) {
		if g.Count(p) > 0 {
			held |= p.Set()
		}
	}
	return held
}

// count adds n, which is 1 or -1, to all that counts a piece.
func (g *groupRow) count(id record.BlobID, row pieceRow, n int64) {
	g.Pieces += n
	g.Bytes += n * int64(row.Size)
	if id.IsShard() {
		number := id.Kind().Number()
		g.Shards = slices.Concat(g.Shards, make([]int64, max(number+1-len(g.Shards), 0)))
		g.Shards[number] += n
		g.ShardBytes += n * int64(row.Size)
		assert.That(g.Shards[number] >= 0, "a group has %d shards of one number", g.Shards[number])
	}
	assert.That(g.Pieces >= 0 && g.ShardBytes <= g.Bytes, "a group has %d pieces, and %d of its %d bytes are in shards",
		g.Pieces, g.ShardBytes, g.Bytes)
}

// Holding is what the index says of a piece. It is zero for one that is not held.
type Holding struct {
	Size int
	// Stored is when the piece came to its present disk, by this server's clock. It is long ago if that is not known.
	Stored time.Time
}

// Held reports whether the piece is synced here.
func (h Holding) Held() bool { return h.Size > 0 }

// LookUp is Has for many pieces of one group. It answers in their order.
func (s *Store) LookUp(g record.GroupID, ids []record.BlobID) ([]Holding, error) {
	return wholly(s, g, func(all parts) ([]Holding, error) {
		found := make([]Holding, len(ids))
		for _, p := range all {
			for from := 0; from < len(ids); from += pageRows {
				to := min(from+pageRows, len(ids))
				if _, err := serve(p.volume, func() (struct{}, error) { return struct{}{}, p.findAll(ids[from:to], found[from:to]) }); err != nil {
					return nil, err
				}
			}
		}
		return found, nil
	})
}

func (v *volume) findAll(ids []record.BlobID, found []Holding) error {
	for i, id := range ids {
		if v.newcomers.lacks(id) {
			continue
		}
		switch row, err := v.find(id); {
		case err == nil:
			found[i] = Holding{row.Size, time.UnixMilli(row.Stored)}
		case !errors.Is(err, ErrNotFound):
			return err
		}
	}
	return nil
}

// Owe adds pieces of one group to those that Lost lists, unless they are held. It does not block.
func (s *Store) Owe(g record.GroupID, ids []record.BlobID) *Ticket {
	s.mu.Lock()
	defer s.mu.Unlock()
	group := s.groupOrNew(g)
	if err := group.failure(); err != nil {
		return s.failed(err)
	}
	if group.turning != nil {
		return s.failed(ErrBusy)
	}
	t := newTicket(s.options.Runtime)
	for _, id := range ids {
		group.home().submitUnder(t, &change{op: op{Kind: opLack, ID: id, Value: []byte(owedMark)}})
	}
	t.finish(nil)
	return t
}

// owedMark is the value of a row in lostTable that Owe has made.
const owedMark = "o"

// IsOwed reports whether Lost lists a piece because of Owe, and not of damage. If it cannot tell, it says no.
func (s *Store) IsOwed(id record.BlobID) bool {
	all, _ := s.partsOf(id.Group())
	return slices.ContainsFunc(all, func(p part) bool {
		owed, _ := serve(p.volume, func() (owed bool, _ error) {
			err := p.index.Get(lostTable.piece(p.view(id.Group()).Born, id), func(value []byte) { owed = string(value) == owedMark })
			return owed, err
		})
		return owed
	})
}

// Discard treats a piece as damaged, though it has the right checksums. Lost then lists it.
func (s *Store) Discard(id record.BlobID) error {
	all, err := s.partsOf(id.Group())
	for _, p := range all {
		row, failure := p.lookUp(id)
		if failure == nil {
			failure = p.submit(&change{op: loseOp(id, row)}).Wait()
		}
		if !errors.Is(failure, ErrNotFound) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
