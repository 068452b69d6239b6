package blob

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// CensusBlobs is how many blobs are asked about at once, and readBlobs how many if they are to be read.
	CensusBlobs = 1024
	readBlobs   = 64
	// A member has censusTimeout to answer, and lookUpTime or readTime more for each blob: enough for a disk that seeks.
	censusTimeout = 2 * time.Second
	lookUpTime    = 10 * time.Millisecond
	readTime      = 200 * time.Millisecond
	// censusTries bounds how often the members are asked because epochs keep changing.
	censusTries = 3

	mendBlobs   = 16
	mendTimeout = 30 * time.Second
)

// place is a piece, and a member that should have it.
type place struct {
	kind   record.PieceKind
	member config.ServerID
}

// Count is what a census has found of one blob.
type Count struct {
	Copies int
	// Shards are the numbers of the shards that some member has. They are not looked for once there are three copies.
	Shards config.Slots
	// Nowhere says that every holder has answered under an epoch that is complete, and that the blob cannot be had.
	Nowhere bool

	// lacking are the pieces that their holders say they do not have. unsure says that some holder has not said.
	lacking []place
	unsure  bool
	// code is zero for a blob that is never coded, and epoch for bytes that are in no group.
	code  config.Code
	epoch config.Epoch
}

// Readable reports whether the servers that answered have a copy, or k different shards.
func (c Count) Readable() bool {
	return c.Copies > 0 || !c.code.IsZero() && c.Shards.Count() >= c.code.K
}

// Short reports whether the servers that answered have neither all the copies nor all the shards.
func (c Count) Short() bool {
	return c.Copies < config.Copies && (c.code.IsZero() || c.Shards.Count() < c.code.Width())
}

// missing returns the pieces that the blob should have, and whose holders say that they do not (rule B6).
func (c Count) missing() []place {
	return slices.DeleteFunc(slices.Clone(c.lacking), func(p place) bool {
		return !c.Short() || p.kind == record.Copy && c.Copies == 0 || p.kind != record.Copy && c.Shards == 0
	})
}

// Mendable reports whether the blob is short of a piece that a holder which is up could make.
func (c Count) Mendable() bool { return c.Readable() && len(c.missing()) > 0 }

// Census asks the members of groups which blobs they have. It is for one task, and changes nothing but damaged pieces.
type Census struct {
	*Client
	// Read has the pieces read and checked.
	Read bool
	// Silent servers are not asked. One that fails to answer is added.
	Silent []config.ServerID
	// Rest, if set, follows each batch, with the time that it took. It reports whether to go on.
	Rest func(worked time.Duration) bool
}

// Take returns a count for each extent's blob. Those that it has not reached when Rest ends it are zero.
func (c *Census) Take(extents []Extent) []Count {
	counts, batch := make([]Count, len(extents)), CensusBlobs
	if c.Read {
		batch = readBlobs
	}
	for from := 0; from < len(extents); from += batch {
		began, to := c.Runtime.Elapsed(), min(from+batch, len(extents))
		c.takeBatch(extents[from:to], counts[from:to])
		if c.Rest != nil && !c.Rest(c.Runtime.Elapsed()-began) {
			break
		}
	}
	return counts
}

// Lost reports which blobs the holders cannot supply under a complete epoch that is still the latest. That is the first half of
// rule D6: such a blob is lost if its record, read afterwards, still names it. latest must ask the controller.
//
// A writer may have staged the blob under an epoch that neither this server nor the old holders have heard of.
// So the holders' own word that the epoch is their latest is not enough.
//
// The servers outside the group are asked before the holders' last answers, since pieces pass from those to these.
func (c *Census) Lost(extents []Extent, latest func() (*config.Config, error)) (lost []bool, outside []Outside, _ error) {
	counts, lost := c.Take(extents), make([]bool, len(extents))
	outside = c.askOutside(c.Feed.Current(), extents, counts)
	if !slices.ContainsFunc(counts, func(c Count) bool { return c.Nowhere }) {
		return lost, outside, nil
	}
	again := c.Take(extents)
	cfg, err := latest()
	if err != nil {
		return lost, outside, err
	}
	for i, count := range counts {
		lost[i] = count.Nowhere && !count.outdated(cfg, extents[i]) && outside[i] == NoneOutside && again[i].Nowhere
	}
	return lost, outside, nil
}

func (c Count) outdated(cfg *config.Config, e Extent) bool {
	if c.epoch == 0 {
		return e.Count == nil && c.Nowhere && cfg.Group(e.Blob.ID.Group()) != nil // it has been revived
	}
	g := cfg.Group(e.Blob.ID.Group())
	return g == nil || g.Epoch != c.epoch
}

// takeBatch asks again if a blob looks short because its group has begun another epoch.
func (c *Census) takeBatch(extents []Extent, counts []Count) {
	var newest record.Era
	for _, e := range extents {
		newest = max(newest, e.Blob.ID.Era())
	}
	cfg, _ := c.Feed.Await(config.Version(newest), configWait)
	for range censusTries {
		cfg, _ = c.Feed.Await(c.ask(cfg, extents, counts), configWait)
		again := false
		for i, count := range counts {
			again = again || count.Short() && count.outdated(cfg, extents[i])
		}
		if !again {
			return
		}
	}
}

// question is one member's part in a census.
type question struct {
	wire.Census
	counts []*Count // one for each piece
}

// ask fills in the counts. It returns the newest config that any member has.
//
// The answers are no snapshot, and a blob may be coded between two of them. Its copies go only once all its shards are there,
// so whoever finds the copies gone, and asks for the shards after that, finds them.
func (c *Census) ask(cfg *config.Config, extents []Extent, counts []Count) (newest config.Version) {
	for i, e := range extents {
		switch g := cfg.Group(e.Blob.ID.Group()); {
		case e.Count != nil:
			counts[i] = e.Count(c)
		case g == nil:
			counts[i] = Count{Nowhere: cfg.GroupDeleted(e.Blob.ID.Group())}
		case c.reader.CodecOf(g, e.Blob) != nil:
			counts[i] = Count{epoch: g.Epoch, code: g.Code}
		default:
			counts[i] = Count{epoch: g.Epoch}
		}
	}
	newest = c.askFor(cfg, extents, counts, copyOf)
	newest = max(newest, c.askFor(cfg, extents, counts, shardsOf))
	for i := range counts {
		if count := &counts[i]; count.epoch != 0 {
			count.Nowhere = cfg.Group(extents[i].Blob.ID.Group()).IsComplete() && !count.unsure && !count.Readable()
		}
	}
	return newest
}

// copyOf and shardsOf return what to ask the holder of some slots about.
func copyOf(_ *Count, slots config.Slots) (kinds record.PieceKinds) {
	if slots.HasCopy() {
		kinds = record.Copy.Set()
	}
	return kinds
}

func shardsOf(count *Count, slots config.Slots) (kinds record.PieceKinds) {
	if !count.code.IsZero() && count.Copies < config.Copies {
		for slot := range slots.All() {
			kinds |= record.ShardKind(slot).Set()
		}
	}
	return kinds
}

// askFor adds some kinds of piece to the counts, with one message to each member.
func (c *Census) askFor(cfg *config.Config, extents []Extent, counts []Count, kinds func(*Count, config.Slots) record.PieceKinds) (newest config.Version) {
	questions, most := map[config.ServerID]*question{}, 0
	for i, e := range extents {
		if counts[i].epoch == 0 {
			continue
		}
		g := cfg.Group(e.Blob.ID.Group())
		for _, id := range g.Members() {
			for kind := range kinds(&counts[i], g.SlotsHeld(id)).All() {
				q := cmp.Or(questions[id], &question{Census: wire.Census{Read: c.Read}})
				q.Blobs, q.Epochs, q.counts = append(q.Blobs, e.Blob.ID.Piece(kind)), append(q.Epochs, g.Epoch), append(q.counts, &counts[i])
				questions[id], most = q, max(most, len(q.Blobs))
			}
		}
	}
	perPiece := lookUpTime
	if c.Read {
		perPiece = readTime
	}
	servers := slices.Sorted(maps.Keys(questions))
	replies := c.Gather(servers, censusTimeout+time.Duration(most)*perPiece, func(id config.ServerID) wire.Request {
		return wire.Request{Census: &questions[id].Census}
	})
	for i, reply := range replies {
		q := questions[servers[i]]
		presence := make([]wire.Presence, len(q.Blobs)) // all Unsure
		if reply != nil && len(reply.Presence) == len(q.Blobs) {
			newest, presence = max(newest, reply.From.Config), reply.Presence
		}
		for j, id := range q.Blobs {
			q.counts[j].add(cfg.Group(id.Group()), place{id.Kind(), servers[i]}, presence[j])
		}
	}
	return newest
}

func (c *Count) add(g *config.Group, p place, presence wire.Presence) {
	slots := g.SlotsOf(p.member)
	switch {
	case presence == wire.Present && p.kind == record.Copy:
		c.Copies++
	case presence == wire.Present:
		c.Shards |= 1 << p.kind.Number()
	case p.kind == record.Copy && !slots.HasCopy(), p.kind != record.Copy && !slots.Has(p.kind.Number()):
		// The piece is not of a slot that this member has now, so its answer cannot make the blob short.
	case presence == wire.Lacking:
		c.lacking = append(c.lacking, p)
	default:
		c.unsure = true
	}
}

// Gather sends each server a request, and returns the replies in the same order. That of a Silent server is nil.
func (c *Census) Gather(servers []config.ServerID, timeout time.Duration, request func(config.ServerID) wire.Request) (replies []*wire.Reply) {
	requests := map[config.ServerID]wire.Request{}
	for _, id := range servers {
		if !slices.Contains(c.Silent, id) {
			requests[id] = request(id)
		}
	}
	answered := c.Peers.SendEach(requests, timeout)(nil)
	for _, id := range servers {
		replies = append(replies, answered[id])
		if answered[id] == nil && !slices.Contains(c.Silent, id) {
			c.Silent = append(c.Silent, id)
		}
	}
	return replies
}

// Mend has each holder get the pieces that it was found to lack. A holder that cannot is left alone from then on.
func (c *Census) Mend(extents []Extent, counts []Count) {
	lacking := map[config.ServerID][]record.BlobID{}
	for i, count := range counts {
		if !count.Readable() {
			continue
		}
		for _, p := range count.missing() {
			lacking[p.member] = append(lacking[p.member], extents[i].Blob.ID.Piece(p.kind))
		}
	}
	env.Each(c.Runtime, slices.Sorted(maps.Keys(lacking)), len(lacking), func(id config.ServerID) {
		for blobs := range slices.Chunk(lacking[id], mendBlobs) {
			if _, err := c.Peers.Call(id, wire.Request{Mend: &wire.Mend{Blobs: blobs}}, mendTimeout); err != nil {
				return
			}
		}
	})
}
