package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// weakStripe says what is wrong with a blob that has no copy left, in a cluster with no fault. Each of its shards must exist,
// and once the group is complete be with the holder of its slot. It then outlives the holders of any m slots.
func (s *sim) weakStripe(c copies) (problem string) {
	for _, b := range c {
		if len(b.whole) > 0 {
			continue
		}
		s.reachIf(stripeCheckedWide, b.group != nil && len(b.group.Past) > 0)
		for number, servers := range b.shards {
			if slices.ContainsFunc(s.nodes, func(n *node) bool { return s.clearedToStop(n) && b.group.SlotsHeld(n.id).Has(number) }) {
				continue // a server that a redeploy has cleared is taken for gone
			}
			if len(servers) == 0 || b.group.IsComplete() && !slices.Contains(servers, s.node(b.group.Holders[number])) {
				return fmt.Sprintf("a blob has no copy, and lacks shard %d in %+v", number, *b.group)
			}
		}
	}
	return ""
}

// isCodable reports whether a blob must be coded in the end.
func (s *sim) isCodable(g *config.Group, b record.Blob) bool {
	return s.config.Codes(g) && s.codecs.For(g.Code).Gains(int(b.Size)) && !s.config.Settings.KeepsCopies(b.Size)
}

// wholeStripe returns nil if each holder reads the right shard of a blob that starts at an offset in a put's content.
// None may keep a copy, unless coding has stopped in the group.
func (s *sim) wholeStripe(g *config.Group, b record.Blob, value history.Value, offset int64) error {
	data := content(value, offset, int(b.Size))
	want, err := s.codecs.For(g.Code).Encode(nil, b.ID, record.SumBlob(b.ID, data), data)
	if err != nil {
		return err
	}
	for slot, id := range g.Holders {
		n := s.node(id)
		var got []byte
		if st := n.pieces; st != nil {
			n.process.Do(time.Minute, func() {
				p, _ := st.Get(b.ID.Shard(slot)) // a failure gives no bytes
				got = bytes.Clone(p.Data.Bytes())
				p.Data.Release()
			})
		}
		switch {
		case !bytes.Equal(got, want[slot].Data.Bytes()):
			return fmt.Errorf("%s cannot read %s of %+v", n.name, blobText(b.ID.Shard(slot)), *g)
		case s.config.Codes(g) && s.hasPiece(n, b.ID):
			return fmt.Errorf("%s keeps a copy of %s, which is coded", n.name, blobText(b.ID))
		}
	}
	return nil
}

// shardsIn returns the shards of a blob that a store can read. It may block.
func shardsIn(st *pieces.Store, g *config.Group, blob record.BlobID) (shards config.Slots) {
	for slot := range g.Code.K + g.Code.M {
		if p, err := st.Get(blob.Shard(slot)); err == nil {
			p.Data.Release()
			shards |= 1 << slot
		}
	}
	return shards
}

func slotsCallFor(g *config.Group, slots config.Slots, kind record.PieceKind) bool {
	if kind == record.Copy {
		return slots.HasCopy()
	}
	return g.IsWide() && slots.Has(kind.Number())
}
