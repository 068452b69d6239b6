package blob

import (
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

// Count is what a census has found of one blob.
type Count struct {
	Copies int
	// Lacking are the holders that should have a copy, and say that they do not.
	Lacking []config.ServerID
	// Nowhere says that every holder lacks the blob, under an epoch that is complete.
	Nowhere bool
	// epoch is zero for bytes that are in no group.
	epoch config.Epoch
}

// Short reports whether the blob has fewer copies than it should on the servers that answered.
func (c Count) Short() bool { return c.Copies < config.Copies }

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

// Lost reports which blobs no holder has under a complete epoch that is still the latest. That is the first half of
// rule D6: such a blob is lost if its record, read afterwards, still names it. latest must ask the controller.
//
// A writer may have staged the blob under an epoch that neither this server nor the old holders have heard of.
// So the holders' own word that the epoch is their latest is not enough.
func (c *Census) Lost(extents []Extent, latest func() (*config.Config, error)) ([]bool, error) {
	counts, lost := c.Take(extents), make([]bool, len(extents))
	if !slices.ContainsFunc(counts, func(c Count) bool { return c.Nowhere }) {
		return lost, nil
	}
	cfg, err := latest()
	if err != nil {
		return lost, err
	}
	for i, count := range counts {
		lost[i] = count.Nowhere && !count.outdated(cfg, extents[i])
	}
	return lost, nil
}

func (c Count) outdated(cfg *config.Config, e Extent) bool {
	if c.epoch == 0 {
		return false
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
	places []int // of its blobs among the extents
}

// ask fills in the counts, with one message to each member. It returns the newest config that any of them has.
func (c *Census) ask(cfg *config.Config, extents []Extent, counts []Count) (newest config.Version) {
	questions := map[config.ServerID]*question{}
	for i, e := range extents {
		g := cfg.Group(e.Blob.ID.Group())
		switch {
		case e.Count != nil:
			counts[i] = e.Count(c)
		case g == nil:
			counts[i] = Count{Nowhere: cfg.GroupDeleted(e.Blob.ID.Group())}
		default:
			counts[i] = Count{epoch: g.Epoch}
			for _, id := range g.Members() {
				if questions[id] == nil {
					questions[id] = &question{Census: wire.Census{Read: c.Read}}
				}
				q := questions[id]
				q.Blobs, q.Epochs, q.places = append(q.Blobs, e.Blob.ID), append(q.Epochs, g.Epoch), append(q.places, i)
			}
		}
	}
	perBlob := lookUpTime
	if c.Read {
		perBlob = readTime
	}
	servers := slices.Sorted(maps.Keys(questions))
	most := 0
	for _, q := range questions {
		most = max(most, len(q.Blobs))
	}
	replies := c.Gather(servers, censusTimeout+time.Duration(most)*perBlob, func(id config.ServerID) wire.Request {
		return wire.Request{Census: &questions[id].Census}
	})
	for i, reply := range replies {
		q := questions[servers[i]]
		if reply == nil || len(reply.Presence) != len(q.places) {
			continue
		}
		newest = max(newest, reply.From.Config)
		for j, place := range q.places {
			counts[place].add(cfg.Group(q.Blobs[j].Group()), servers[i], reply.Presence[j])
		}
	}
	return newest
}

func (c *Count) add(g *config.Group, member config.ServerID, presence wire.Presence) {
	switch {
	case presence == wire.Present:
		c.Copies++
	case presence == wire.Lacking && g.HasHolder(member):
		c.Lacking = append(c.Lacking, member)
		c.Nowhere = g.IsComplete() && len(c.Lacking) == len(g.Holders)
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

// Mend has each holder fetch the blobs that it was found to lack. A holder that cannot is left alone from then on.
func (c *Census) Mend(extents []Extent, counts []Count) {
	lacking := map[config.ServerID][]record.BlobID{}
	for i, count := range counts {
		if count.Copies == 0 {
			continue
		}
		for _, id := range count.Lacking {
			lacking[id] = append(lacking[id], extents[i].Blob.ID)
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
