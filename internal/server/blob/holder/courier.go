package holder

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
)

const (
	fetchTimeout = 5 * time.Second
	// putTimeout covers two syncs of a disk that does not yet count as stalled: the one under way, and the piece's own.
	putTimeout = 10 * time.Second
	// batchTimeout covers eight, since a sync takes about 50 pieces and a coder has up to 256 under way in a group.
	// A holder that dies or pauses ends the call sooner, by the silence of its connection.
	batchTimeout = 4 * putTimeout
	// fetchesAtOnce is how many messages one batch has under way.
	fetchesAtOnce = 16
	// promptWait is the wait below which members count as equally quick.
	promptWait = 25 * time.Millisecond
)

// courier makes a holder's calls to the members of a group, all under the epoch of the config that it is given.
// It has no state, and decides nothing.
type courier struct {
	*Options
	// local answers the calls to this server.
	local wire.Handler
}

// call asks a member, which may be this server. It fails at once for one whose last call got no answer.
// A member that is only slow is asked all the same, since on an overloaded machine all of them are.
func (k courier) call(member config.ServerID, req wire.Request, timeout time.Duration) (*wire.Reply, error) {
	if member == k.Peers.Self {
		reply := k.local(&req)
		return reply, peers.Answer{From: member, Reply: reply}.Problem()
	}
	if k.Peers.Health(member, wire.Coding).Unanswered {
		return nil, fmt.Errorf("server %d has stopped answering", member)
	}
	reply, err := k.Peers.Call(member, req, timeout)
	if err != nil && reply != nil {
		reply.Payload.Release()
	}
	return reply, err
}

// show asks one member which pieces it has of some blobs.
func (k courier) show(c *config.Group, member config.ServerID, blobs []record.BlobID) (*wire.Reply, error) {
	question := &wire.Show{Group: c.ID, Epoch: c.Epoch, Blobs: blobs}
	reply, err := k.call(member, wire.Request{Show: question}, compareTimeout)
	if err == nil && len(reply.Shown) != len(blobs) {
		return nil, errors.New("a member has not answered for every blob")
	}
	return reply, err
}

// survey is what the members of a group have shown of some blobs.
type survey struct {
	blobs []shown
	// heard are the members that have answered, and slots those that they have held.
	heard []config.ServerID
	slots config.Slots
	// unheard is why a member has not answered. If it is nil, all have but those that are given up.
	unheard error
}

// survey asks every member which pieces it has of some blobs. It fails only if this server cannot tell.
func (k courier) survey(c *config.Group, blobs []record.BlobID) (s survey, _ error) {
	members := slices.DeleteFunc(c.Members(), func(id config.ServerID) bool { return slices.Contains(c.GivenUp, id) })
	replies, failures := make([]*wire.Reply, len(members)), make([]error, len(members))
	eachIndex(k.Runtime, len(members), len(members), func(i int) {
		replies[i], failures[i] = k.show(c, members[i], blobs)
	})
	var showings []wire.Showing
	for i, member := range members {
		switch {
		case failures[i] == nil:
			s.heard, s.slots = append(s.heard, member), s.slots|c.SlotsHeld(member)
			showings = append(showings, wire.Showing{Member: member, Shown: replies[i].Shown, Sizes: replies[i].Sizes})
		case member == k.Peers.Self:
			return survey{}, failures[i]
		default:
			s.unheard = cmp.Or(s.unheard, failures[i])
		}
	}
	s.blobs = byBlob(c, blobs, showings)
	return s, nil
}

// offer is a piece that a member has shown.
type offer struct {
	member config.ServerID
	id     record.BlobID
	size   int
}

// prefer ranks a group's members by how they have lately answered the calls of repair and coding.
func (k courier) prefer(c *config.Group, lead int) preference {
	by := preference{self: k.Peers.Self, slowness: map[config.ServerID]int{}, lead: lead}
	for _, member := range c.Members() {
		by.slowness[member] = bits.Len64(uint64(k.Peers.Health(member, wire.Coding).Wait / promptWait))
	}
	return by
}

// fetch returns those of the offered pieces that their members supply, and the first reason why one is missing.
func (k courier) fetch(c *config.Group, offers []offer) ([]pieces.Piece, error) {
	byMember := map[config.ServerID][]offer{}
	for _, o := range offers {
		byMember[o.member] = append(byMember[o.member], o)
	}
	var messages [][]offer
	for _, member := range slices.Sorted(maps.Keys(byMember)) {
		size := func(o offer) int { return o.size }
		messages = append(messages, batches(byMember[member], k.Batch, wire.BatchBytes, size)...)
	}
	got, failures := make([][]pieces.Piece, len(messages)), make([]error, len(messages))
	eachIndex(k.Runtime, len(messages), fetchesAtOnce, func(i int) {
		got[i], failures[i] = k.fetchBatch(c, messages[i])
	})
	return slices.Concat(got...), cmp.Or(failures...)
}

func (k courier) fetchBatch(c *config.Group, offers []offer) ([]pieces.Piece, error) {
	q := &wire.FetchPieces{Group: c.ID, Epoch: c.Epoch}
	for _, o := range offers {
		q.IDs = append(q.IDs, o.id)
	}
	return k.callForPieces(offers[0].member, wire.Request{FetchPieces: q}, q.IDs, fetchTimeout)
}

// delegate has a member rebuild one shard of each of some blobs. Its own fetches have fetchTimeout.
func (k courier) delegate(member config.ServerID, kind record.PieceKind, blobs []shown) ([]pieces.Piece, error) {
	c := blobs[0].group
	q := &wire.MakeShards{Group: c.ID, Epoch: c.Epoch, Kind: kind, Showings: byMember(blobs)}
	var ids []record.BlobID
	for _, s := range blobs {
		q.Blobs, ids = append(q.Blobs, s.blob), append(ids, s.blob.Piece(kind))
	}
	return k.callForPieces(member, wire.Request{MakeShards: q}, ids, 2*fetchTimeout)
}

// callForPieces returns those of the pieces that the answer has, with an error unless it has them all.
func (k courier) callForPieces(
	member config.ServerID, req wire.Request, ids []record.BlobID, timeout time.Duration,
) ([]pieces.Piece, error) {
	reply, err := k.call(member, req, timeout)
	if err != nil {
		return nil, err
	}
	defer reply.Payload.Release()
	awaited := slices.Clone(ids)
	for _, head := range reply.Pieces {
		i := slices.Index(awaited, head.ID)
		if i < 0 {
			return nil, fmt.Errorf("server %d has sent a piece that it was not asked for", member)
		}
		awaited = slices.Delete(awaited, i, i+1)
	}
	batch, err := unpack(ids[0].Group(), reply.Pieces, reply.Payload)
	if err == nil && len(awaited) > 0 {
		err = fmt.Errorf("server %d has not supplied %d pieces: %s", member, len(awaited), reply.Problem)
	}
	return batch, err
}

// sendShards returns nil for each of a batch of shards that a holder has under the epoch.
func (k courier) sendShards(
	c *config.Group, holder config.ServerID, shards []wire.PieceHead, payload buffer.Buffer,
) (outcomes []error) {
	put := wire.Request{PutShards: &wire.PutShards{Group: c.ID, Epoch: c.Epoch, Shards: shards}, Payload: payload}
	reply, err := k.call(holder, put, batchTimeout)
	if err == nil && len(reply.Stored) != len(shards) {
		err = errors.New("a holder has not answered for every shard")
	}
	if err != nil {
		return slices.Repeat([]error{err}, len(shards))
	}
	for _, status := range reply.Stored {
		outcomes = append(outcomes, outcomeOfPut(holder, &wire.Reply{Status: status, Problem: reply.Problem}))
	}
	return outcomes
}

// sendAlone is sendShards for one piece, which may be a copy.
func (k courier) sendAlone(c *config.Group, holder config.ServerID, p pieces.Piece) error {
	put := wire.Request{Payload: p.Data}
	if p.ID.IsShard() {
		put.PutShard = &wire.PutShard{Shard: p.ID, Epoch: c.Epoch, Key: p.Key, Sums: p.Sums}
	} else {
		put.PutCopy = &wire.PutCopy{Blob: p.ID, Epoch: c.Epoch, Key: p.Key, Sums: p.Sums}
	}
	reply, err := k.call(holder, put, putTimeout)
	if reply == nil {
		return err
	}
	return outcomeOfPut(holder, reply)
}

// outcomeOfPut undoes replyTo, for the outcomes that a sender tells apart.
func outcomeOfPut(holder config.ServerID, reply *wire.Reply) error {
	switch reply.Status {
	case wire.Absent:
		return errDropped
	case wire.Full:
		return fmt.Errorf("server %d: %w", holder, pieces.ErrFull)
	}
	return peers.Answer{From: holder, Reply: reply}.Problem()
}
