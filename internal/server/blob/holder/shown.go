package holder

import (
	"cmp"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
)

// shown is what the members of a group have shown of one blob, all under one epoch. The answers need not be a snapshot.
type shown struct {
	group *config.Group
	blob  record.BlobID
	// by has an entry for each member that has answered.
	by []answer
	// size is about the size of the blob, or zero if no member has said.
	size int
}

type answer struct {
	member config.ServerID
	kinds  record.PieceKinds
}

// of returns nothing for a member that has not answered.
func (s shown) of(member config.ServerID) (kinds record.PieceKinds) {
	for _, a := range s.by {
		if a.member == member {
			kinds |= a.kinds
		}
	}
	return kinds
}

// all joins the answers.
func (s shown) all() (kinds record.PieceKinds) {
	for _, a := range s.by {
		kinds |= a.kinds
	}
	return kinds
}

// atAll reports whether each of some members has shown a piece.
func (s shown) atAll(members []config.ServerID, kind record.PieceKind) bool {
	return !slices.ContainsFunc(members, func(id config.ServerID) bool { return !s.of(id).Has(kind) })
}

// without leaves out one member's answer.
func (s shown) without(member config.ServerID) shown {
	s.by = slices.DeleteFunc(slices.Clone(s.by), func(a answer) bool { return a.member == member })
	return s
}

// enough reports whether the blob can be had: from a copy, or from k different shards.
func (s shown) enough() bool {
	return s.all().Has(record.Copy) || s.group.IsWide() && s.all().Shards().Count() >= s.group.Code.K
}

// coded reports whether every holder has shown the shard of its own slot.
func (s shown) coded() bool {
	for slot, holder := range s.group.Holders {
		if !s.of(holder).Has(record.ShardKind(slot)) {
			return false
		}
	}
	return true
}

// spare returns how many more pieces the blob can lose.
func (s shown) spare() int {
	copies := 0
	for _, a := range s.by {
		if a.kinds.Has(record.Copy) {
			copies++
		}
	}
	return max(copies-1, s.all().Shards().Count()-s.group.Code.K)
}

// sizeOf returns about the most that one of the blob's pieces takes.
func (s shown) sizeOf(kind record.PieceKind) int {
	size := cmp.Or(s.size, record.MaxBlobSize)
	if kind == record.Copy {
		return size
	}
	return (&stripe.Codec{Code: s.group.Code}).PieceSize(size)
}

// preference orders the members that offer equally cheap pieces: this server, and then the quickest.
type preference struct {
	self config.ServerID
	// slowness is zero for a member that answers promptly, and one more each time that its wait doubles.
	slowness map[config.ServerID]int
	// lead decides which of equally quick members comes first.
	lead int
}

// offers returns the pieces from which one kind can be had, the cheapest first: that very piece, a copy, other shards.
func (s shown) offers(kind record.PieceKind, by preference) (offers []offer) {
	tiers := []record.PieceKinds{kind.Set()}
	if kind != record.Copy {
		all := kindsFor(s.group, 1<<len(s.group.Holders)-1)
		tiers = append(tiers, record.Copy.Set(), all.Shards()&^kind.Set())
	}
	for _, tier := range tiers {
		var others []offer
		for _, a := range s.by {
			for k := range (a.kinds & tier).All() {
				o := offer{a.member, s.blob.Piece(k), s.sizeOf(k)}
				if a.member == by.self {
					offers = append(offers, o)
				} else {
					others = append(others, o)
				}
			}
		}
		first := by.lead % max(len(others), 1)
		others = slices.Concat(others[first:], others[:first])
		slices.SortStableFunc(others, func(a, b offer) int { return by.slowness[a.member] - by.slowness[b.member] })
		offers = append(offers, others...)
	}
	return offers
}

// byBlob joins the answers of members. Each has answered for every blob.
func byBlob(c *config.Group, blobs []record.BlobID, showings []wire.Showing) []shown {
	all := make([]shown, len(blobs))
	for i, blob := range blobs {
		s := shown{group: c, blob: blob, by: make([]answer, len(showings))}
		for j, showing := range showings {
			s.by[j] = answer{showing.Member, showing.Shown[i]}
			if i < len(showing.Sizes) {
				s.size = max(s.size, min(showing.Sizes[i], record.MaxBlobSize))
			}
		}
		all[i] = s
	}
	return all
}

// byMember undoes byBlob, for some blobs of one survey.
func byMember(blobs []shown) []wire.Showing {
	showings := make([]wire.Showing, len(blobs[0].by))
	for _, s := range blobs {
		for j, a := range s.by {
			showings[j].Member = a.member
			showings[j].Shown = append(showings[j].Shown, a.kinds)
		}
		showings[0].Sizes = append(showings[0].Sizes, s.size)
	}
	return showings
}
