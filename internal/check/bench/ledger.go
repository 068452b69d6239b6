package bench

import (
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/check/history"
)

// tag stands for an ETag together with a size. Zero is none.
type tag uint64

func tagOf(etag string, size int64) tag {
	return tag(xxhash.Sum64String(strings.Trim(etag, `"`))+scatter(uint64(size))) | 1
}

// ledger remembers every value that was sent. HEADs and listings show only an ETag, and MD5 is too slow to run under
// load, so they wait here until the load has ended.
type ledger struct {
	shards [64]shard

	mu       sync.Mutex
	heads    []history.Op      // each Value is a tag
	listings []history.Listing // likewise
}

// shard is one part of the ledger, with a lock of its own, so that callers do not all contend for one.
type shard struct {
	mu   sync.Mutex
	sent map[history.Value]sentValue
}

// lock returns a value's shard, locked.
func (l *ledger) lock(v history.Value) *shard {
	s := &l.shards[int(v>>callShift)%len(l.shards)]
	s.mu.Lock()
	if s.sent == nil {
		s.sent = map[history.Value]sentValue{}
	}
	return s
}

// all returns every value that was sent.
func (l *ledger) all() map[history.Value]sentValue {
	all := map[history.Value]sentValue{}
	for i := range l.shards {
		s := &l.shards[i]
		s.mu.Lock()
		maps.Copy(all, s.sent)
		s.mu.Unlock()
	}
	return all
}

type sentValue struct {
	key     keyID
	claimed tag // what the store first said about it
}

func (l *ledger) send(key keyID, v history.Value) {
	shard := l.lock(v)
	defer shard.mu.Unlock()
	shard.sent[v] = sentValue{key: key}
}

// claim notes what the store said about a value, and reports whether that agrees with what it said before.
func (l *ledger) claim(v history.Value, t tag) bool {
	shard := l.lock(v)
	defer shard.mu.Unlock()
	s, ok := shard.sent[v]
	if ok && s.claimed == 0 {
		s.claimed = t
		shard.sent[v] = s
	}
	return s.claimed == t
}

func (l *ledger) addHead(op history.Op) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heads = append(l.heads, op)
}

func (l *ledger) addListing(listing history.Listing) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listings = append(l.listings, listing)
}

// keys returns every key that a put was sent for.
func (l *ledger) keys() []keyID {
	keys := map[keyID]bool{}
	for _, s := range l.all() {
		keys[s.key] = true
	}
	return slices.Collect(maps.Keys(keys))
}

// settleLedger works out every value's true ETag, and moves what waited for that into the history.
func (b *Bench) settleLedger() {
	l := &b.ledger
	l.mu.Lock()
	defer l.mu.Unlock()
	sent := l.all()
	values := slices.Sorted(maps.Keys(sent))
	tags := make([]tag, len(values))
	var group sync.WaitGroup
	for first, stride := 0, runtime.GOMAXPROCS(0); first < stride; first++ {
		group.Go(func() {
			for i := first; i < len(values); i += stride {
				tags[i] = tagOf(b.bodies.md5(values[i]), b.bodies.size(values[i]))
			}
		})
	}
	group.Wait()

	byTag := make(map[tag]history.Value, len(values))
	for i, v := range values {
		byTag[tags[i]] = v
		if s := sent[v]; s.claimed != 0 && s.claimed != tags[i] {
			b.history.Add(history.Op{Key: b.key(s.key), Kind: history.Head, Value: history.Garbled})
		}
	}
	resolve := func(t history.Value) history.Value {
		if v, ok := byTag[tag(t)]; ok {
			return v
		}
		return history.Garbled
	}
	for _, op := range l.heads {
		op.Value = resolve(op.Value)
		b.history.Add(op)
	}
	for _, listing := range l.listings {
		for i, e := range listing.Entries {
			listing.Entries[i].Value = resolve(e.Value)
		}
		b.history.AddListing(listing)
	}
	l.heads, l.listings = nil, nil
}
