package activity

import (
	"cmp"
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

type name struct{ bucket, key string }

// loads counts the busiest of any number of names. When it is full it forgets the lighter half. So a name that has
// well over a thousandth of the load stays in, and a count is never too high.
type loads map[name]*wire.Load

func (t loads) count(n name, c *Call) {
	l := t[n]
	if l == nil {
		if len(t) == maxCounted {
			t.forgetHalf()
		}
		l = &wire.Load{Bucket: strings.Clone(n.bucket), Key: strings.Clone(n.key)} // or they would keep the whole request in memory
		t[name{l.Bucket, l.Key}] = l
	}
	l.Count(c.Wait, c.Bytes, c.Refused)
}

func (t loads) forgetHalf() {
	all := slices.SortedFunc(maps.Values(t), func(a, b *wire.Load) int {
		return cmp.Compare(a.Calls*callBytes+a.Bytes, b.Calls*callBytes+b.Bytes)
	})
	for _, l := range all[:len(all)/2] {
		delete(t, name{l.Bucket, l.Key})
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
	peersBefore   []wire.PeerCalls
}

// note reports whether the tap wants the call's account.
func (t *tap) note(c *Call) bool {
	switch {
	case t.asked.Counts && !c.Repeat:
		t.all.Count(c.Wait, c.Bytes, c.Refused)
		if c.Bucket != "" {
			t.buckets.count(name{bucket: c.Bucket}, c)
		}
		if c.Key != "" && t.asked.Keys {
			t.keys.count(name{c.Bucket, c.Key}, c)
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
