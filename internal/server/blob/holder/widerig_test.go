package holder

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

const (
	// codedSize gains from every code that these tests use.
	codedSize = 17_000
	// never is a code-after that no script reaches.
	never = 24 * time.Hour
	// ample is enough for the holders to hear of shards, and for one that is not the coder to take over.
	ample = shardNewsAfter + codersLead + 2*codersPause
)

// wideRig is a rig whose group 1 has a code. Its first servers hold the slots in order, and the second is the coder.
type wideRig struct {
	*rig
	codec   *stripe.Codec
	stripes map[*blob][]stripe.Shard
}

func putShards(p *world.Packet) bool  { return p.Request.PutShard != nil || p.Request.PutShards != nil }
func codedWords(p *world.Packet) bool { return p.Request.Coded != nil }
func shows(p *world.Packet) bool      { return p.Request.Show != nil }

func newWideRig(t *testing.T, k, m int, tune ...func(*rig)) wideRig {
	return seededWideRig(t, 1, k, m, tune...)
}

func seededWideRig(t *testing.T, seed uint64, k, m int, tune ...func(*rig)) wideRig {
	tune = append(tune, func(r *rig) { r.size = k + 2*m })
	code := config.NewCode(k, m)
	r := wideRig{seededRig(t, seed, tune...), new(stripe.Codecs).For(code), map[*blob][]stripe.Shard{}}
	if !r.codec.Gains(codedSize) {
		t.Fatalf("nothing would be coded with %s", code)
	}
	r.codeAfter(never)
	widening := config.Widening{Group: 1, Code: code}
	for _, s := range r.servers[config.Copies:code.Width()] {
		widening.Holders = append(widening.Holders, s.id)
	}
	r.change(config.Delta{WidenGroups: []config.Widening{widening}})
	r.awaitComplete()
	return r
}

func (r *rig) codeAfter(age time.Duration) {
	settings := config.DefaultSettings()
	settings.Code, settings.CodeAfter, settings.CodeAbove = config.AutoCode, age, 1
	r.change(config.Delta{Settings: &settings})
}

func (r wideRig) holder(slot int) *server { return r.server(r.group().Holders[slot]) }
func (r wideRig) coder() *server          { return r.holder(1) }

// spare returns a server that had no slot at the start.
func (r wideRig) spare(i int) *server { return r.servers[r.codec.Width()+i] }

func (r wideRig) give(slot int, s *server) {
	r.change(config.Delta{MoveSlots: []config.SlotMove{{Group: 1, Slot: slot, To: s.id}}})
}

// save stores three copies of each of some blobs that are large enough to be coded, and returns the last.
func (r wideRig) save(count int) (b *blob) {
	r.t.Helper()
	for range count {
		epoch := r.group().Epoch
		b = r.newBlob(1, codedSize+r.IntN(100))
		r.send(b, epoch, r.holder(0), r.holder(1), r.holder(2))
		r.within(aWhile, "a put", func() bool { return len(b.acks[epoch]) == config.Copies })
	}
	return b
}

// saveCoded is save, and waits until the blobs are coded. Later ones are not.
func (r wideRig) saveCoded(count int) *blob {
	r.t.Helper()
	b := r.save(count)
	r.codeAfter(time.Second)
	r.wait(aWhile)
	r.codeAfter(never)
	r.checkTidy(true)
	return b
}

func (r wideRig) shards(b *blob) []stripe.Shard {
	if r.stripes[b] == nil {
		var err error
		r.stripes[b], err = r.codec.Encode(nil, b.ID, b.Sums, b.Data.Bytes())
		r.must(err)
	}
	return r.stripes[b]
}

// plant gives a slot its shard, as a coder would that got no further.
func (r wideRig) plant(b *blob, slot int) { r.plantAs(b, slot, r.shards(b)[slot].Data.Bytes()) }

func (r wideRig) plantAs(b *blob, slot int, data []byte) {
	r.t.Helper()
	id := b.ID.Shard(slot)
	put := &wire.PutShard{Shard: id, Epoch: r.group().Epoch, Key: b.Key, Sums: record.SumBlob(id, data)}
	r.expect(wire.OK, r.holder(slot), wire.Request{PutShard: put, Payload: buffer.Of(data)})
}

func (r wideRig) release(b *blob, members ...*server) {
	b.dead = true
	for _, s := range members {
		r.net.From(r.outside).Send(s.name, &wire.Request{Drop: &wire.Drop{Blobs: []record.BlobID{b.ID}}}, time.Minute, func(*wire.Reply, error) {})
	}
}

// kinds returns the pieces of a blob that a server can read, and that have the right bytes.
func (r wideRig) kinds(s *server, b *blob) (kinds record.PieceKinds) {
	if r.has(s, b) {
		kinds = record.Copy.Set()
	}
	if s.holder == nil || !r.codec.Gains(b.Data.Len()) {
		return kinds
	}
	store, shards := s.holder.Pieces, r.shards(b)
	s.process.Do(time.Minute, func() {
		for number, want := range shards {
			p, err := store.Get(b.ID.Shard(number))
			if err == nil && p.Key == b.Key && bytes.Equal(p.Data.Bytes(), want.Data.Bytes()) {
				kinds |= record.ShardKind(number).Set()
			}
			p.Data.Release()
		}
	})
	return kinds
}

func (r wideRig) live() []*blob {
	return slices.DeleteFunc(slices.Clone(r.blobs), func(b *blob) bool { return b.dead || !b.acknowledged() })
}

// checkWhole fails unless the holders have all three copies of each blob, or all its shards, each in its slot.
func (r wideRig) checkWhole() {
	r.t.Helper()
	for _, b := range r.live() {
		copies, shards := 0, 0
		for slot := range r.group().Holders {
			kinds := r.kinds(r.holder(slot), b)
			if slot < config.Copies && kinds.Has(record.Copy) {
				copies++
			}
			if kinds.Has(record.ShardKind(slot)) {
				shards++
			}
		}
		if copies < config.Copies && shards < r.codec.Width() {
			r.t.Fatalf("whole: %s has %d copies and %d shards in %+v", b.Key.Name, copies, shards, *r.group())
		}
	}
}

// untidy says what differs from a group in which each blob is in copies alone, or else in shards alone.
func (r wideRig) untidy(coded bool) error {
	for _, b := range r.live() {
		for _, s := range r.servers {
			want := kindsFor(r.group(), r.group().SlotsOf(s.id))
			if coded && r.codec.Gains(b.Data.Len()) {
				want = want.Shards()
			} else {
				want &= record.Copy.Set()
			}
			if got := r.kinds(s, b); got != want && s.holder != nil {
				return fmt.Errorf("%s has %v of %s, and should have %v", s.name, slices.Collect(got.All()), b.Key.Name, slices.Collect(want.All()))
			}
		}
	}
	return nil
}

func (r wideRig) checkTidy(coded bool) {
	r.t.Helper()
	r.checkWhole()
	if err := r.untidy(coded); err != nil {
		r.t.Fatal("tidy: ", err)
	}
}

// settle lets the epoch complete, and destroys the servers that are then no members.
func (r wideRig) settle() {
	r.t.Helper()
	r.awaitComplete()
	r.destroyOthers()
	r.checkWhole()
}

// destroy wipes the holders of some slots, gives up on them, and gives their slots to servers that have none.
func (r wideRig) destroy(slots ...int) {
	var d config.Delta
	heirs := slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return r.group().HasMember(s.id) })
	for i, slot := range slots {
		if heirs[i].holder == nil {
			r.boot(heirs[i])
		}
		r.wipe(r.holder(slot))
		d.MoveSlots = append(d.MoveSlots, config.SlotMove{Group: 1, Slot: slot, To: heirs[i].id})
		d.GiveUpMembers = append(d.GiveUpMembers, config.GroupMember{Group: 1, Server: r.holder(slot).id})
	}
	r.change(d)
	if !r.group().Survives(r.group().Faults()) {
		r.change(config.Delta{SalvageGroups: []record.GroupID{1}})
	}
}

func (r wideRig) fetched() (pieces int64) {
	for _, s := range r.servers {
		if s.holder != nil {
			pieces += s.holder.Stats().FetchedPieces
		}
	}
	return pieces
}
