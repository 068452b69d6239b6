package holder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// rebuildsAtOnce is how many blobs of one group wait for a turn at a time.
const rebuildsAtOnce = 32

// rebuilt says which of some pieces this holder still lacks after a comparison with all the members.
type rebuilt struct {
	// uncalled are the pieces that the answers do not call for. That is final only if every member has answered.
	uncalled []record.BlobID
	joined
}

// rebuild is rule B6 for pieces of a wide group that this holder may need: it makes those that the members' answers call for.
//
// Every member's arrivals name the same blobs, so the group's tasks take turns, and a later one finds little left to do.
func (h *Holder) rebuild(g *group, c *config.Group, ids []record.BlobID) (r rebuilt, err error) {
	defer lock(h, h.rebuilding, g.id)()
	if ids, err = h.lacking(g, ids); err != nil || len(ids) == 0 {
		return r, err
	}
	if r.joined, err = h.join(c, blobsOf(ids)); err != nil {
		return r, err
	}
	wanted := map[record.BlobID]record.PieceKinds{}
	for _, s := range r.blobs {
		wanted[s.blob] = s.wanted(g.needs)
		if !h.Peers.Feed.Current().Codes(c) { // the stripe alone may not be safe, so no copy is surplus
			wanted[s.blob] |= s.all() & g.needs & record.Copy.Set()
		}
	}
	r.uncalled = slices.DeleteFunc(ids, func(id record.BlobID) bool { return wanted[id.Blob()].Has(id.Kind()) })

	var mu sync.Mutex
	env.Each(h.Runtime, r.blobs, rebuildsAtOnce, func(s shown) {
		if lacks := wanted[s.blob] &^ s.of(h.Peers.Self); lacks != 0 {
			failure := h.makeBlobsPieces(g, s, lacks)
			mu.Lock()
			defer mu.Unlock()
			err = cmp.Or(err, failure)
		}
	})
	return r, err
}

// rebuildShown is rebuild for pieces that a member's arrivals have named. It returns nil once the cursor may pass them.
func (h *Holder) rebuildShown(c comparison, ids []record.BlobID) error {
	r, err := h.rebuild(c.source.group, c.config, ids)
	switch {
	case err != nil || r.unheard == nil || len(r.uncalled) == 0:
		return err
	case (r.slots &^ c.config.SlotsOf(h.Peers.Self)).Count() < c.config.Code.K:
		return r.unheard // no blob can be rebuilt until more members are back
	}
	// The member that is away may have what these need. They must not hold up the pieces after them, so mend takes them over.
	return h.Pieces.Owe(c.config.ID, r.uncalled).Wait()
}

// makeBlobsPieces takes a turn, and returns once some pieces of one blob are synced here, or it is known to be dead.
// It fetches a piece that a member has as it is, and makes the others from the blob.
func (h *Holder) makeBlobsPieces(g *group, s shown, kinds record.PieceKinds) error {
	bytes := h.usualPiece()
	if kinds&^s.all() != 0 {
		bytes *= int64(s.group.Code.K + 1)
	}
	defer h.Peers.Pacer.Turn(pace.Work{Class: urgency(s.spare()), Rank: h.rank(s.group), Bytes: bytes})()
	var refusal error
	h.locked(func() { refusal = h.mayFetch(g) })
	if refusal != nil {
		return refusal
	}
	r := &reading{Holder: h, shown: s}
	for kind := range kinds.All() {
		p, err := r.piece(kind)
		if err == nil {
			err = h.storeFetched(g, s.blob.Piece(kind), p)
		}
		if err != nil && !h.wasDropped(s.blob) {
			return err
		}
	}
	return nil
}

// urgency puts the blobs first that can lose the fewest more pieces. One that can lose two is as safe as three copies.
func urgency(spare int) pace.Class {
	return []pace.Class{pace.LastCopy, pace.Repair, pace.Move}[min(max(spare, 0), 2)]
}

// reading gets pieces of one blob from the members that have shown them.
type reading struct {
	*Holder
	shown
	// key and stripe are set once the blob has been read and coded again.
	key    record.Key
	stripe stripe.Shards
}

func (r *reading) piece(kind record.PieceKind) (pieces.Piece, error) {
	p, err := r.fetchKind(kind)
	if err == nil || kind == record.Copy {
		return p, err
	}
	if r.stripe == nil {
		if err := r.recode(); err != nil {
			return pieces.Piece{}, err
		}
	}
	return shardPiece(r.blob, r.key, r.stripe, kind.Number()), nil
}

// fetchKind asks the members that have shown a piece one after another, this server first.
func (r *reading) fetchKind(kind record.PieceKind) (p pieces.Piece, err error) {
	members := rotated(r.by, r.blob)
	if own := slices.IndexFunc(members, func(a answer) bool { return a.member == r.Peers.Self }); own >= 0 {
		members[0], members[own] = members[own], members[0]
	}
	fetch := wire.Request{FetchPiece: &wire.FetchPiece{Blob: r.blob.Piece(kind), Epoch: r.shown.group.Epoch}}
	err = errAbsent
	for _, a := range members {
		if a.kinds.Has(kind) {
			if p, err = pieceIn(r.call(a.member, fetch, fetchTimeout)); err == nil {
				break
			}
		}
	}
	return p, err
}

// rotated returns a list that begins at a place which depends on the blob, so that all members share the reads.
func rotated[T any](list []T, blob record.BlobID) []T {
	first := int(blob[len(blob)-1]) % max(len(list), 1)
	return slices.Concat(list[first:], list[:first])
}

// recode makes the whole stripe again, from a copy or else from shards.
func (r *reading) recode() error {
	codec := r.codecs.For(r.shown.group.Code)
	whole, err := r.fetchKind(record.Copy)
	var used [][]byte
	if err != nil {
		if whole, used, err = r.decode(codec); err != nil {
			return err
		}
	}
	r.key = whole.Key
	if r.stripe, err = codec.Encode(r.Runtime.Buffers(), r.blob, whole.Sums, whole.Data.Bytes()); err != nil {
		return err
	}
	for number, data := range used {
		if data != nil && !bytes.Equal(data, r.stripe[number].Data.Bytes()) {
			_ = r.sendShard(r.shown.group, shardPiece(r.blob, r.key, r.stripe, number)) // its holder replaces a wrong one, and logs that
		}
	}
	return nil
}

// decode fetches k shards at once, and more for those that fail or are wrong. It returns the blob, and the shards by number.
func (r *reading) decode(codec *stripe.Codec) (whole pieces.Piece, shards [][]byte, err error) {
	untried := rotated(slices.Collect(r.all().Shards().All()), r.blob)
	fetched, failures := make([]pieces.Piece, codec.Width()), make([]error, codec.Width())
	shards, err = make([][]byte, codec.Width()), stripe.ErrTooFew
	for have := 0; err != nil && len(untried) > 0; {
		next := untried[:min(max(codec.K-have, 1), len(untried))]
		untried = untried[len(next):]
		env.Each(r.Runtime, next, len(next), func(kind record.PieceKind) {
			fetched[kind.Number()], failures[kind.Number()] = r.fetchKind(kind)
		})
		for _, kind := range next {
			if p := fetched[kind.Number()]; p.Data.Len() > 0 {
				shards[kind.Number()], whole.Key, have = p.Data.Bytes(), p.Key, have+1
			}
		}
		whole.Data, whole.Sums, err = codec.Decode(r.Runtime.Buffers(), r.blob, shards)
	}
	if err != nil {
		return whole, nil, fmt.Errorf("cannot rebuild blob %x: %w", r.blob[:], errors.Join(err, cmp.Or(failures...)))
	}
	return whole, shards, nil
}

func shardPiece(blob record.BlobID, key record.Key, shards []stripe.Shard, number int) pieces.Piece {
	return pieces.Piece{ID: blob.Shard(number), Key: key, Sums: shards[number].Sums, Data: shards[number].Data}
}
