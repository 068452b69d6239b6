package holder

import (
	"cmp"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// kindsFor returns the pieces that some slots call for. Slot i of a wide group calls for shard i, and the first three for a copy.
func kindsFor(c *config.Group, slots config.Slots) (kinds record.PieceKinds) {
	if slots.HasCopy() {
		kinds = record.Copy.Set()
	}
	if c.IsWide() {
		for slot := range slots.All() {
			kinds |= record.ShardKind(slot).Set()
		}
	}
	return kinds
}

// hasKind reports whether any slot of a group calls for a kind of piece.
func hasKind(c *config.Group, kind record.PieceKind) bool {
	return kind == record.Copy || c.IsWide() && kind.Number() < len(c.Holders)
}

// holdersOf returns the servers whose slots call for a kind of piece.
func holdersOf(c *config.Group, kind record.PieceKind) []config.ServerID {
	if kind == record.Copy {
		return c.Holders[:config.Copies]
	}
	return c.Holders[kind.Number():][:1]
}

// hasSlotFor reports whether one of this server's slots in the latest epoch calls for a piece.
func (h *Holder) hasSlotFor(c *config.Group, piece record.BlobID) bool {
	return kindsFor(c, c.SlotsOf(h.Peers.Self)).Has(piece.Kind())
}

// kindsHere returns the kinds of piece that this server may have of a group, or may list as lost. There is at least one.
func (h *Holder) kindsHere(id record.GroupID) record.PieceKinds {
	info, _ := h.Pieces.Group(id) // the caller's next call meets a failed disk
	kinds := info.Kinds()
	if c := h.Peers.Feed.Current().Group(id); c != nil {
		kinds |= kindsFor(c, c.SlotsHeld(h.Peers.Self))
	}
	return cmp.Or(kinds, record.Copy.Set())
}

func isCopy(id record.BlobID) bool { return !id.IsShard() }

// piecesOf appends the ids of some pieces of a blob.
func piecesOf(ids []record.BlobID, blob record.BlobID, kinds record.PieceKinds) []record.BlobID {
	for kind := range kinds.All() {
		ids = append(ids, blob.Piece(kind))
	}
	return ids
}

// blobsOf returns the blobs of some pieces, each of them once.
func blobsOf(ids []record.BlobID) (blobs []record.BlobID) {
	seen := make(map[record.BlobID]bool, len(ids))
	for _, id := range ids {
		if !seen[id.Blob()] {
			seen[id.Blob()], blobs = true, append(blobs, id.Blob())
		}
	}
	return blobs
}
