package blob

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Outside is what is known of a blob beyond the slots of its group. A server that was given up, or was restored from a backup,
// may have a piece that it has yet to hand back (rule D4).
type Outside uint8

// What may be known.
const (
	NoneOutside  Outside = iota
	MaybeOutside         // a server that the group did without has not answered, and no operator has let it go
	SomeOutside          // a server has a piece
)

// askOutside asks every server about the blobs that the holders cannot supply. That is rare enough.
func (c *Census) askOutside(cfg *config.Config, extents []Extent, counts []Count) []Outside {
	found, questions, about, most := make([]Outside, len(extents)), map[config.ServerID][]record.BlobID{}, map[config.ServerID][]int{}, 0
	for i, e := range extents {
		if !counts[i].Nowhere || e.Count != nil {
			continue
		}
		for s := range cfg.Servers() {
			for kind := range strayKinds(cfg.Group(e.Blob.ID.Group()), s.ID).All() {
				questions[s.ID], about[s.ID] = append(questions[s.ID], e.Blob.ID.Piece(kind)), append(about[s.ID], i)
			}
			most = max(most, len(questions[s.ID]))
		}
	}
	servers := slices.Sorted(maps.Keys(questions))
	replies := c.Gather(servers, censusTimeout+time.Duration(most)*strayTime, func(id config.ServerID) wire.Request {
		return wire.Request{HasPieces: &wire.HasPieces{Blobs: questions[id]}}
	})
	for n, id := range servers {
		answered := replies[n] != nil && len(replies[n].Has) == len(about[id])
		for j, i := range about[id] {
			if answered && replies[n].Has[j] {
				found[i] = SomeOutside
			} else if !answered && cfg.Awaits(extents[i].Blob.ID.Group(), id) {
				found[i] = max(found[i], MaybeOutside)
			}
		}
	}
	return found
}

// strayTime is less than lookUpTime, since nearly every server can tell at once that it has nothing of a group.
const strayTime = time.Millisecond

// strayKinds returns the pieces that a server could have of a group, which may be deleted, and that none of its slots calls for.
func strayKinds(g *config.Group, id config.ServerID) (kinds record.PieceKinds) {
	var held config.Slots
	shards := record.MaxShards
	if g != nil {
		held = g.SlotsHeld(id)
		if g.IsWide() || !g.Salvaged { // a group that was revived for a copy may once have had any code
			shards = g.Code.K + g.Code.M
		}
	}
	if !held.HasCopy() {
		kinds = record.Copy.Set()
	}
	for number := range shards {
		if !held.Has(number) || !g.IsWide() {
			kinds |= record.ShardKind(number).Set()
		}
	}
	return kinds
}
