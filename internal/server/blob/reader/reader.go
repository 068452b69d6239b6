// Package reader gets a blob from the members of its group (rule B3): it hedges, decodes and checks checksums.
// Servers and gateways both use it. It needs no config, and reaches the members only through a Source.
package reader

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/stripe"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// Reader is what all the reads of a process share. It is safe for concurrent use.
type Reader struct {
	Runtime env.Runtime
	Codecs  stripe.Codecs
	ages    codingAges
}

// Read asks for the bytes [From, To) of a blob.
type Read struct {
	Blob     record.Blob
	From, To int64
	Group    *config.Group
	// Age and CodingAge, at which blobs are due to be coded, are only hints to whether this one has been.
	Age, CodingAge time.Duration
	// Suspects, if set, are more than k shards, of which one is said to be wrong. The read takes all of them.
	Suspects record.PieceKinds
}

// Source is a process's way to the members, for one read. None of its methods blocks.
type Source interface {
	// Rank sorts members by how soon they are likely to answer. The preferred come before others that are about as quick.
	Rank(members, preferred []config.ServerID)
	// Fetch calls done once, within about peers.FetchTimeout and the Grace.
	Fetch(member config.ServerID, get *wire.GetCopy, done func(Answer))
	Grace() time.Duration
	// Hedge is how long a member gets before another is asked too, if MayHedge then allows that.
	Hedge() time.Duration
	MayHedge(late config.ServerID, sent time.Duration, bytes int) bool
	// PrefersWhole reports whether to read all of a coded blob, though the ranges from these holders would do.
	PrefersWhole(holders []config.ServerID) bool
	// Keep is lent all the bytes that the read has got, which may be more than it asked for.
	Keep(buffer.List)
	// Replace is lent the right shard for a slot whose own has sound checksums, and does not fit the others among some.
	Replace(slot int, right stripe.Shard, among record.PieceKinds)
}

// Answer is the outcome of a Fetch.
type Answer = peers.Answer

// ErrInterrupted ends a read that is no longer wanted.
var ErrInterrupted = errors.New("the read was interrupted")

// Reading gets an extent from the members of its group (rule B3). There are three ways to it, and the first to succeed ends it:
//
//   - a range of one copy;
//   - ranges of the data shards that the extent lies in, which need no decoding;
//   - any k whole shards, which are held against the checksums of the blob's writer. Only missing data shards are decoded.
//
// It begins with one way. A call that fails or is slow is replaced by another, and is still heard if it answers after all.
// Its user calls Wait or Abandon, once.
type Reading struct {
	*Reader
	Read
	source Source
	// codec is nil if the blob can have no shards.
	codec *stripe.Codec

	// tryCopy and tryShards say which calls are to be kept under way. likelyCoded is the guess that it began with.
	tryCopy, tryShards, likelyCoded bool
	// unasked are the places where a copy or a whole shard may be, the best first.
	unasked []place
	calls   []*call
	answers *env.Mailbox[*call]

	// shards has the answers that brought whole shards, by number. enough is how many to get, which is more than k
	// if those do not decode.
	shards []*call
	has    record.PieceKinds
	enough int
	// parts has the ranges of data shards in order, and partsLeft is how many of them have yet to come.
	parts     buffer.List
	partsLeft int

	// unsure says that some call has ended with neither a piece nor the answer that there is none.
	unsure  bool
	problem error
}

// place is a piece, and a member that may have it.
type place struct {
	kind   record.PieceKind
	member config.ServerID
}

// call asks for the bytes [from, to) of a piece of size bytes.
type call struct {
	place
	from, to, size int
	// It is late once a hedge has passed since its start, which is put off while the Source allows no other call.
	sent, start time.Duration
	late        bool
	// answer is written before the call is put in the mailbox.
	answer Answer
}

// isPart reports whether the call is for a range of a data shard. A whole one includes its trailer.
func (c *call) isPart() bool { return c.kind != record.Copy && c.to < c.size }

func (c *call) failed() bool {
	return c == nil || c.answer.Err != nil || c.answer.Reply.Status != wire.OK
}

// Begin sends the first calls.
func (rd *Reader) Begin(read Read, from Source) *Reading {
	r := &Reading{
		Reader: rd, Read: read, source: from, codec: rd.CodecOf(read.Group, read.Blob),
		answers: env.NewMailbox[*call](rd.Runtime), problem: wire.ErrTimeout,
	}
	if r.codec != nil {
		r.likelyCoded, r.enough = rd.LikelyCoded(read), max(r.codec.K, read.Suspects.Count())
	}
	r.listPlaces()
	r.tryCopy = !r.likelyCoded
	r.tryShards = r.likelyCoded && !r.askForParts()
	r.ask()
	return r
}

// CodecOf returns nil for a blob that is never coded.
func (rd *Reader) CodecOf(g *config.Group, b record.Blob) *stripe.Codec {
	if !g.IsWide() {
		return nil
	}
	if codec := rd.Codecs.For(g.Code); codec.Gains(int(b.Size)) {
		return codec
	}
	return nil
}

// LikelyCoded is the guess that a read begins with.
func (rd *Reader) LikelyCoded(r Read) bool {
	return rd.CodecOf(r.Group, r.Blob) != nil && (r.Suspects != 0 || rd.ages.likelyCoded(r))
}

// listPlaces puts the members that are quick first. Among equals it prefers those that need no decoding and are sure to have their piece.
func (r *Reading) listPlaces() {
	g, members := r.Group, r.Group.Members()
	preferred := g.Holders[:config.Copies]
	if r.likelyCoded {
		preferred = slices.Clone(g.Holders[:g.Code.K])
		for _, past := range g.Past {
			preferred = slices.DeleteFunc(preferred, func(id config.ServerID) bool { return id == g.Holders[past.Slot] })
		}
	}
	r.source.Rank(members, preferred)
	for _, member := range members {
		slots := g.SlotsHeld(member)
		if slots.HasCopy() {
			r.unasked = append(r.unasked, place{record.Copy, member})
		}
		if r.codec != nil {
			for slot := range slots.All() {
				r.unasked = append(r.unasked, place{record.ShardKind(slot), member})
			}
		}
	}
}

// askForParts asks for the extent's ranges of the data shards, unless the whole blob is the better read.
func (r *Reading) askForParts() bool {
	length, from, to := r.codec.ShardLen(int(r.Blob.Size)), int(r.From), int(r.To)
	first, last := from/length, (to-1)/length
	if last-first+1 == r.codec.K || r.source.PrefersWhole(r.Group.Holders[first:last+1]) {
		return false
	}
	r.parts, r.partsLeft = make(buffer.List, last-first+1), last-first+1
	for slot := first; slot <= last; slot++ {
		start := slot * length
		r.send(place{record.ShardKind(slot), r.Group.Holders[slot]}, max(from-start, 0), min(to-start, length))
	}
	return true
}

// ask keeps one copy on its way, and enough shards, as far as each is being tried. Calls that are late do not count.
// If that leaves nothing to wait for, it tries both.
func (r *Reading) ask() {
	expected, timely := r.has, false
	for _, c := range r.calls {
		timely = timely || !c.late
		if !c.late && !c.isPart() {
			expected |= c.kind.Set()
		}
	}
	unasked := r.unasked[:0]
	for _, p := range r.unasked {
		switch {
		case !r.wants(p.kind, expected):
			unasked = append(unasked, p)
			continue
		case p.kind == record.Copy:
			r.send(p, int(r.From), int(r.To))
		default:
			r.send(p, 0, r.codec.PieceSize(int(r.Blob.Size)))
		}
		expected, timely = expected|p.kind.Set(), true
	}
	r.unasked = unasked
	if !timely && (!r.tryCopy || !r.tryShards) {
		r.tryCopy, r.tryShards = true, true
		r.ask()
	}
}

// wants reports whether to ask for a piece, given those that are in hand or on their way.
func (r *Reading) wants(kind record.PieceKind, expected record.PieceKinds) bool {
	switch {
	case expected.Has(kind), r.Suspects != 0 && !r.Suspects.Has(kind):
		return false
	case kind == record.Copy:
		return r.tryCopy
	}
	return r.tryShards && expected.Shards().Count() < r.enough
}

func (r *Reading) send(p place, from, to int) {
	now := r.Runtime.Elapsed()
	c := &call{place: p, from: from, to: to, size: int(r.Blob.Size), sent: now, start: now}
	if p.kind != record.Copy {
		c.size = r.codec.PieceSize(c.size)
	}
	r.calls = append(r.calls, c)
	answers, get := r.answers, &wire.GetCopy{Blob: r.Blob.ID.Piece(p.kind), From: int64(from), To: int64(to)}
	r.source.Fetch(p.member, get, func(a Answer) {
		c.answer = a
		answers.Put(c)
	})
}

// Abandon releases all that has come, and whatever the calls that are still under way bring.
func (r *Reading) Abandon() {
	r.answers.Close((*call).release)
	r.parts.Release()
	for _, c := range r.shards {
		c.release()
	}
}

// Wait returns the extent's bytes.
func (r *Reading) Wait() (buffer.List, error) {
	defer r.Abandon()
	if len(r.calls) > 1 {
		r.answers.Gather(len(r.calls), (*call).failed, r.calls[0].sent+r.source.Hedge()-r.Runtime.Elapsed())
	}
	for len(r.calls) > 0 {
		// Calls are in the order in which they were sent. One to this server has no timeout of its own.
		last := r.calls[len(r.calls)-1].sent
		until := last + r.timeout()
		next := slices.IndexFunc(r.calls, func(c *call) bool { return !c.late })
		if next >= 0 {
			until = r.calls[next].start + r.source.Hedge()
		}
		c, answered := r.answers.Take(until - r.Runtime.Elapsed())
		switch {
		case answered && c == nil:
			return nil, ErrInterrupted
		case answered:
			if data := r.take(c); data != nil {
				return data, nil
			}
		case next < 0 && last+r.timeout() > until: // it has grown meanwhile
		case next < 0:
			return nil, fmt.Errorf("%w: %w", peers.ErrNoHolder, wire.ErrTimeout)
		case !r.mayHedge(r.calls[next]):
			r.calls[next].start = r.Runtime.Elapsed()
		default:
			r.calls[next].late = true
			r.doWithout(r.calls[next].member)
		}
		r.ask()
	}
	if !r.unsure {
		return nil, peers.ErrAbsent
	}
	return nil, fmt.Errorf("%w: %w", peers.ErrNoHolder, r.problem)
}

func (r *Reading) timeout() time.Duration { return peers.FetchTimeout + r.source.Grace() }

func (r *Reading) mayHedge(c *call) bool {
	return r.Runtime.Elapsed()-c.sent >= r.timeout() || r.source.MayHedge(c.member, c.sent, c.to-c.from)
}

// Interrupt ends Wait. Any task may call it, at any time.
func (r *Reading) Interrupt() { r.answers.Put(nil) }

// doWithout follows a call that is late or has failed. That member is asked last from now on, and ranges of shards will not do.
func (r *Reading) doWithout(member config.ServerID) {
	others := slices.DeleteFunc(slices.Clone(r.unasked), func(p place) bool { return p.member == member })
	r.unasked = append(others, slices.DeleteFunc(r.unasked, func(p place) bool { return p.member != member })...)
	r.tryShards = r.tryShards || r.likelyCoded
}

// take takes over an answer, and returns the extent's bytes if it completes them.
func (r *Reading) take(c *call) (data buffer.List) {
	r.calls = slices.DeleteFunc(r.calls, func(other *call) bool { return other == c })
	if err := c.answer.Problem(); err != nil {
		r.reject(c, err)
		return nil
	}
	if c.kind == record.Copy || c.isPart() {
		data = r.takeRange(c)
	} else {
		data = r.takeShard(c)
	}
	if coded := c.kind != record.Copy; data != nil && coded != r.likelyCoded {
		r.ages.learn(r.Read, coded)
	}
	return data
}

// reject ends a call that has brought nothing of use.
func (r *Reading) reject(c *call, problem error) {
	c.release()
	absent := c.answer.Err == nil && c.answer.Reply.Status == wire.Absent
	r.problem, r.unsure = problem, r.unsure || !absent
	if absent {
		r.tryCopy, r.tryShards = true, true // the guess may be wrong
	} else {
		r.doWithout(c.member)
	}
}

// takeRange takes a range of a copy, or of a data shard.
func (r *Reading) takeRange(c *call) buffer.List {
	part, err := c.checked(r.Blob.ID)
	if err != nil {
		r.reject(c, err)
		return nil
	}
	if c.kind == record.Copy {
		data := buffer.List{part}
		r.source.Keep(data)
		return data
	}
	first := int(r.From) / r.codec.ShardLen(int(r.Blob.Size))
	r.parts[c.kind.Number()-first] = part
	r.partsLeft--
	if r.partsLeft > 0 {
		return nil
	}
	data := r.parts
	r.parts = nil
	return data
}

// takeShard returns the extent's bytes once the shards give what the blob's writer uploaded.
// That check covers every byte, so the shards' own checksums are looked at only if it fails.
func (r *Reading) takeShard(c *call) buffer.List {
	if r.shards == nil {
		r.shards = make([]*call, r.codec.Width())
	}
	if r.has.Has(c.kind) { // two members have sent this shard, and the first may be damaged
		r.rejectDamagedShards()
	}
	if r.has.Has(c.kind) {
		c.release()
		return nil
	}
	r.shards[c.kind.Number()], r.has = c, r.has|c.kind.Set()
	if r.has.Count() < r.enough {
		return nil
	}
	whole, sums, err := r.assemble()
	if err != nil {
		r.rejectDamagedShards()
		whole, sums, err = r.assemble()
	}
	if err != nil {
		if r.has.Count() >= r.enough {
			r.problem, r.unsure, r.enough = err, true, r.has.Count()+1
		}
		return nil
	}
	if r.enough > r.codec.K {
		r.replaceWrongShards(sums, whole)
	}
	r.source.Keep(whole)
	if r.To-r.From == r.Blob.Size {
		return whole
	}
	defer whole.Release()
	return whole.Share(int(r.From), int(r.To))
}

func (r *Reading) assemble() (buffer.List, record.Sums, error) {
	pieces := make([]buffer.Buffer, len(r.shards))
	for number, c := range r.shards {
		if c != nil {
			pieces[number] = c.answer.Reply.Payload
		}
	}
	whole, sums, err := r.codec.Assemble(r.Runtime.Buffers(), r.Blob.ID, pieces)
	if err == nil && int64(whole.Len()) != r.Blob.Size {
		whole.Release()
		return nil, nil, errors.New("the shards are those of a blob of another size")
	}
	return whole, sums, err
}

// rejectDamagedShards gives up the whole shards that fail their own checksums.
func (r *Reading) rejectDamagedShards() {
	for number, c := range r.shards {
		if c == nil {
			continue
		}
		if _, err := c.checked(r.Blob.ID); err != nil {
			r.shards[number], r.has = nil, r.has&^c.kind.Set()
			r.reject(c, err)
		}
	}
}

// replaceWrongShards is for shards that have sound checksums and do not decode. A holder finds any other damage by itself.
// If it fails, the next read tries again.
func (r *Reading) replaceWrongShards(sums record.Sums, whole buffer.List) {
	blob := whole.Join(r.Runtime.Buffers())
	defer blob.Release()
	right, err := r.codec.Encode(r.Runtime.Buffers(), r.Blob.ID, sums, blob.Bytes())
	if err != nil {
		return
	}
	defer right.Release()
	for slot, c := range r.shards {
		if c != nil && !bytes.Equal(c.answer.Reply.Payload.Bytes(), right[slot].Data.Bytes()) {
			r.source.Replace(slot, right[slot], r.has)
		}
	}
}

// release releases what the call has brought. The call may be nil.
func (c *call) release() {
	if c != nil {
		c.answer.Release()
	}
}

// checked returns the bytes that were asked for, if they have the checksums that the piece was made with.
// They are under the reference of the reply's Payload.
func (c *call) checked(blob record.BlobID) (buffer.Buffer, error) {
	reply := c.answer.Reply
	blocks := record.Blocks{Size: c.size, First: c.from / record.BlockSize, Sums: reply.Sums, Data: reply.Payload.Bytes()}
	if err := blocks.Check(blob.Piece(c.kind)); err != nil {
		return buffer.Buffer{}, err
	}
	start := blocks.First * record.BlockSize
	if start+reply.Payload.Len() < c.to {
		return buffer.Buffer{}, fmt.Errorf("%d bytes came, which do not reach byte %d", reply.Payload.Len(), c.to)
	}
	return reply.Payload.Slice(c.from-start, c.to-start), nil
}
