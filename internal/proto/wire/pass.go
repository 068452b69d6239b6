package wire

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// These messages travel only on a gateway's shared connections, from format 7. docs/internals/gateway.md has their rules.

// PassesAhead is how many passes of a download a gateway may have at once (rule G3).
const PassesAhead = 3

// Pass stands for one whole blob in the body of a download, and tells a gateway all that it needs to read it (rule G2).
type Pass struct {
	Blob record.Blob `msg:"b"`
	// Offset is the blob's place in the body. The passes of a download leave no gaps, up to the one that is Last.
	Offset int64 `msg:"o,omitempty"`
	Last   bool  `msg:"l,omitempty"`
	// Age and CodingAge, at which blobs are due to be coded, are hints to whether this one has been.
	Age       time.Duration `msg:"a"`
	CodingAge time.Duration `msg:"c"`
	Group     config.Group  `msg:"g"`
	// Endpoints has that of each of the Group's Members, in their order.
	Endpoints []string `msg:"e"`
	// Seal is what its holders want to see.
	Seal string `msg:"s"`
}

// IsWellFormed reports whether a reader can go by the pass.
func (p *Pass) IsWellFormed() bool {
	g := &p.Group
	noSlot := func(past config.SlotHolder) bool { return past.Slot < 0 || past.Slot >= len(g.Holders) }
	return 0 < p.Blob.Size && p.Blob.Size <= record.MaxBlobSize && p.Offset >= 0 &&
		(!g.IsWide() || g.Code.Check() == nil) && len(g.Holders) == g.Code.Width() &&
		!slices.ContainsFunc(g.Past, noSlot) && len(p.Endpoints) == len(g.Members())
}

// HolderCall is all that a gateway can ask of a holder. It has one of the fields after the Seal, and is answered by a Reply.
type HolderCall struct {
	// Seal is that of a Pass.
	Seal string `msg:"s"`
	// Get is for a piece of the pass's blob.
	Get *GetCopy `msg:"g,omitempty"`
	// Suspects are shards of that blob that have sound checksums, and do not fit each other. The server looks for itself.
	Suspects record.PieceKinds `msg:",omitempty"`
}

// Bytes returns the most that the answer's Payload can have.
func (c *HolderCall) Bytes() int64 {
	if c.Get == nil {
		return 0
	}
	from, to := min(max(c.Get.From, 0), record.MaxBlobSize), min(max(c.Get.To, 0), record.MaxBlobSize)
	return max((to+record.BlockSize-1)/record.BlockSize-from/record.BlockSize, 0) * record.BlockSize
}
