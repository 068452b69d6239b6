package holder

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// shown is what the members of a group have shown of one blob, all under one epoch. The answers need not be a snapshot.
type shown struct {
	group *config.Group
	blob  record.BlobID
	// by has an entry for each member that has answered.
	by []answer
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

// wanted is rule B6: the pieces that the answers call for at a holder whose slots need those kinds.
func (s shown) wanted(needs record.PieceKinds) (kinds record.PieceKinds) {
	if !s.enough() {
		return 0 // a release has left these behind
	}
	all := s.all()
	if all.Shards() != 0 {
		kinds |= needs.Shards()
	}
	if all.Has(record.Copy) && !s.coded() {
		kinds |= needs & record.Copy.Set()
	}
	return kinds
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

// show is the member's half of a comparison of some blobs.
func (h *Holder) show(q *wire.Show) *wire.Reply {
	reply := &wire.Reply{Shown: make([]record.PieceKinds, len(q.Blobs))}
	err := h.within(q.Group, q.Epoch, func(*config.Group) error {
		kinds := h.kindsHere(q.Group)
		var ids []record.BlobID
		for _, blob := range q.Blobs {
			ids = piecesOf(ids, blob, kinds)
		}
		found, err := h.lookUp(q.Group, ids)
		for i, piece := range found {
			if piece.Held() {
				reply.Shown[i/kinds.Count()] |= ids[i].Kind().Set()
			}
		}
		return err
	})
	if err != nil {
		return replyTo(err)
	}
	return reply
}

// joined is a comparison of some blobs with all the members.
type joined struct {
	blobs []shown
	// slots are those that the members who answered have held.
	slots config.Slots
	// unheard is why a member has not answered. If it is nil, all have but those that are given up.
	unheard error
}

// join asks every member about some blobs, under the epoch of c. It does not wait for one that has stopped answering.
func (h *Holder) join(c *config.Group, blobs []record.BlobID) (joined, error) {
	type asked struct {
		member config.ServerID
		reply  *wire.Reply
		err    error
	}
	var members []*asked
	for _, id := range c.Members() {
		if !slices.Contains(c.GivenUp, id) {
			members = append(members, &asked{member: id})
		}
	}
	env.Each(h.Runtime, members, len(members), func(a *asked) {
		a.reply, a.err = h.call(a.member, wire.Request{Show: &wire.Show{Group: c.ID, Epoch: c.Epoch, Blobs: blobs}}, compareTimeout)
		if a.err == nil && len(a.reply.Shown) != len(blobs) {
			a.err = errors.New("a member has not answered for every blob")
		}
	})
	j := joined{blobs: make([]shown, len(blobs))}
	for i, blob := range blobs {
		j.blobs[i] = shown{group: c, blob: blob}
	}
	for _, a := range members {
		if a.err != nil && a.member == h.Peers.Self {
			return joined{}, a.err
		}
		j.unheard = cmp.Or(j.unheard, a.err)
		if a.err == nil {
			j.slots |= c.SlotsHeld(a.member)
			for i, kinds := range a.reply.Shown {
				j.blobs[i].by = append(j.blobs[i].by, answer{a.member, kinds})
			}
		}
	}
	return j, nil
}

// call asks a member, which may be this server. It fails at once for one that has stopped answering.
func (h *Holder) call(member config.ServerID, req wire.Request, timeout time.Duration) (*wire.Reply, error) {
	if member == h.Peers.Self {
		reply := h.Handle(&req)
		return reply, peers.Answer{From: member, Reply: reply}.Problem()
	}
	if h.Peers.Health(member, wire.Coding).Failing {
		return nil, fmt.Errorf("server %d has stopped answering", member)
	}
	return h.Peers.Call(member, req, timeout)
}
