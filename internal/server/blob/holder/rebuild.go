package holder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
)

// This file gets pieces from what the members have shown: as they are, or from a copy, or from k shards.

var (
	errAbsent  = errors.New("no member has supplied the piece")
	errHelping = fmt.Errorf("%w: this server is rebuilding as much for others as it has memory for", pieces.ErrBusy)
)

// search is the way to one piece of a blob.
type search struct {
	shown
	kind    record.PieceKind
	untried []offer
	// got are the pieces that have come, in that order. The search only borrows them.
	got []pieces.Piece
}

// suffices reports whether one piece gives the wanted one by itself.
func (s *search) suffices(id record.BlobID) bool { return id.Kind() == s.kind || !id.IsShard() }

// next returns the offers to take up now: one that suffices, or else shards up to k, and then one more at a time.
func (s *search) next() (offers []offer) {
	var have record.PieceKinds
	for _, p := range s.got {
		have |= p.ID.Kind().Set()
	}
	for {
		i := slices.IndexFunc(s.untried, func(o offer) bool { return s.suffices(o.id) || !have.Has(o.id.Kind()) })
		if i < 0 {
			return offers
		}
		o := s.untried[i]
		offers, s.untried = append(offers, o), slices.Delete(s.untried, i, i+1)
		have |= o.id.Kind().Set()
		if s.suffices(o.id) || have.Shards().Count() >= s.group.Code.K {
			return offers
		}
	}
}

// obtain returns one kind of piece of as many of the blobs as it can, and the first reason why one is missing.
// Each round sends a member one message for all the blobs. Another follows only for pieces that fail or are wrong.
func (r *repairer) obtain(kind record.PieceKind, blobs []shown, lead int) (made []pieces.Piece, failure error) {
	var fetched []pieces.Piece
	defer func() { release(fetched) }()
	var searches []*search
	by := r.prefer(blobs[0].group, lead)
	for _, s := range blobs {
		searches = append(searches, &search{shown: s, kind: kind, untried: s.offers(kind, by)})
	}
	for {
		var offers []offer
		for _, s := range searches {
			offers = append(offers, s.next()...)
		}
		if len(offers) == 0 {
			break
		}
		got, err := r.fetch(blobs[0].group, offers)
		fetched, failure = append(fetched, got...), cmp.Or(failure, err)
		var unfinished []*search
		for _, s := range searches {
			if p, err := r.conclude(s, got); err == nil {
				made = append(made, p)
			} else {
				unfinished, failure = append(unfinished, s), cmp.Or(failure, err)
			}
		}
		searches = unfinished
	}
	if len(searches) == 0 {
		return made, nil
	}
	return made, fmt.Errorf("cannot get a piece of blob %x: %w", searches[0].blob[:], cmp.Or(failure, errAbsent))
}

// conclude gives a search its share of a round's pieces, and returns the wanted piece if they are enough.
func (r *repairer) conclude(s *search, round []pieces.Piece) (pieces.Piece, error) {
	before := len(s.got)
	for _, p := range round {
		if p.ID.Blob() == s.blob {
			s.got = append(s.got, p)
		}
	}
	if len(s.got) == before {
		return pieces.Piece{}, errAbsent
	}
	last := s.got[len(s.got)-1]
	if last.ID.Kind() == s.kind {
		last.Data = last.Data.Share()
		return last, nil
	}
	return r.recode(s, last)
}

// recode makes the wanted shard from the last piece if that is a copy, and else from the shards that have come.
func (r *repairer) recode(s *search, last pieces.Piece) (pieces.Piece, error) {
	codec, pool := r.codecs.For(s.group.Code), r.Runtime.Buffers()
	parts, sums := codec.Cut(last.Data.Bytes()), last.Sums
	if last.ID.IsShard() {
		used := make([]buffer.Buffer, codec.Width())
		for _, p := range s.got {
			if p.ID.IsShard() {
				used[p.ID.Kind().Number()] = p.Data
			}
		}
		blob, blobSums, err := codec.Assemble(pool, s.blob, used)
		if err != nil {
			return pieces.Piece{}, err
		}
		defer blob.Release()
		parts, sums = blob.Bytes(), blobSums
	}
	encode := func(id record.BlobID) (pieces.Piece, error) {
		shard, err := codec.EncodeOne(pool, s.blob, sums, parts, id.Kind().Number())
		return pieces.Piece{ID: id, Key: last.Key, Sums: shard.Sums, Data: shard.Data}, err
	}
	// Any k shards that decode to the writer's sums are right. More have come only if one of them is wrong.
	for i := 0; i < len(s.got) && len(s.got) > codec.K; i++ {
		if p := s.got[i]; p.ID.IsShard() {
			right, err := encode(p.ID)
			if err == nil && !bytes.Equal(p.Data.Bytes(), right.Data.Bytes()) {
				_ = r.sendAlone(s.group, s.group.Holders[p.ID.Kind().Number()], right) // its holder replaces the wrong shard, and logs that
			}
			right.Data.Release()
		}
	}
	r.rebuiltShards.Add(1)
	return encode(s.blob.Piece(s.kind))
}

// help is obtain for another holder, whose turn covers the work. It must take no turn here: two holders that help each
// other would wait for ever. So it refuses what it has no memory for, and the holder then decodes for itself.
func (r *repairer) help(kind record.PieceKind, blobs []shown) ([]pieces.Piece, error) {
	most := max(int(r.Memory)/((blobs[0].group.Code.K+1)*wire.BatchBytes), 1)
	defer r.countHelp(-1)
	if r.countHelp(1) > most {
		return nil, errHelping
	}
	return r.obtain(kind, blobs, r.nextLead())
}

func (r *repairer) countHelp(n int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.helping += n
	return r.helping
}
