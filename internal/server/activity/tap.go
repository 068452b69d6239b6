package activity

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// maxCounted bounds a table of buckets or keys.
	maxCounted = 2048
	// callBytes weigh as much as a call, so that a few large transfers stay in a table too.
	callBytes = 256 << 10
	// maxPeerCalls bounds an answer in a large cluster.
	maxPeerCalls = 256
)

// loads counts the busiest of any number of names. When it is full it forgets the lighter half. So a name that has
// well over a thousandth of the load stays in, and a count is never too high.
// It goes by the names' hashes, since comparing the names would miss the cache for each call.
type loads map[uint64]*wire.Load

func (t loads) count(hash uint64, key string, c *Call) {
	l := t[hash]
	if l == nil {
		if len(t) == maxCounted {
			t.forgetHalf()
		}
		l = &wire.Load{Bucket: strings.Clone(c.Bucket), Key: strings.Clone(key)} // or they would keep the whole request in memory
		t[hash] = l
	}
	l.Count(c.Wait, c.Bytes, c.Refused)
}

func (t loads) forgetHalf() {
	all := make([][2]uint64, 0, len(t)) // a weight and a hash
	for hash, l := range t {
		all = append(all, [2]uint64{uint64(l.Calls*callBytes + l.Bytes), hash})
	}
	slices.SortFunc(all, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
	for _, light := range all[:len(all)/2] {
		delete(t, light[1])
	}
}

// tap gathers for one operator what passes between two of their requests.
type tap struct {
	asked        wire.Activity
	since, until time.Duration

	calls   []wire.TracedCall
	omitted int

	all           wire.Load
	buckets, keys loads
	seed          maphash.Seed
	peersBefore   []wire.PeerCalls
}

// note reports whether the tap wants the call's account.
func (t *tap) note(c *Call) bool {
	switch {
	case t.asked.Counts && !c.Repeat:
		t.all.Count(c.Wait, c.Bytes, c.Refused)
		if c.Bucket != "" {
			t.buckets.count(maphash.String(t.seed, c.Bucket), "", c)
		}
		if c.Key != "" && t.asked.Keys {
			t.keys.count(maphash.Comparable(t.seed, [2]string{c.Bucket, c.Key}), c.Key, c)
		}
	case t.asked.Counts || !t.asked.Picks(c.Bucket, c.Wait):
	case len(t.calls) < t.asked.Most:
		return true
	default:
		t.omitted++
	}
	return false
}

func (t *tap) answer(now time.Duration, peers []wire.PeerCalls) *wire.ActivityReply {
	return &wire.ActivityReply{
		Span: now - t.since, Calls: t.calls, Omitted: t.omitted, All: t.all, Peers: growth(t.peersBefore, peers),
		Buckets: wire.Busiest(maps.Values(t.buckets), t.asked.Most), Keys: wire.Busiest(maps.Values(t.keys), t.asked.Most),
	}
}

// growth subtracts two readings of totals, and keeps the calls that have taken longest in all.
func growth(before, after []wire.PeerCalls) (grown []wire.PeerCalls) {
	type pair struct {
		to     config.ServerID
		errand uint8
	}
	old := make(map[pair]wire.PeerCalls, len(before))
	for _, p := range before {
		old[pair{p.To, p.Errand}] = p
	}
	for _, p := range after {
		was := old[pair{p.To, p.Errand}]
		if p.Calls > was.Calls {
			p.Calls, p.Took = p.Calls-was.Calls, p.Took-was.Took
			grown = append(grown, p)
		}
	}
	slices.SortFunc(grown, func(a, b wire.PeerCalls) int { return cmp.Compare(b.Took, a.Took) })
	return grown[:min(len(grown), maxPeerCalls)]
}
