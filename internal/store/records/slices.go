package records

import (
	"bytes"
	"maps"
	"sync"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/pace"
)

// The sizes table counts by bucket. A server that has only some routes of a bucket also counts it by slices of its hashes,
// so that each route has a size of its own. Those counts are in memory, and each begins with a scan.

const (
	// sliceBits makes a slice as wide as the narrowest route that a bucket can have.
	sliceBits  = 8
	sliceShift = 64 - sliceBits
	// leastPruned is how many buckets are counted before the empty ones are forgotten. No other is, or its quota would go by a guess.
	leastPruned = 1024
	// firstPages are read at once, so that a small bucket is never without a count.
	firstPages = 32
)

// Count is the live records of a span. Bytes are those of files and of parts.
type Count struct{ Files, Bytes, Parts int64 }

func (c *Count) add(r sizeRow, sign int64) {
	*c = Count{c.Files + sign*r.Files, c.Bytes + sign*r.Bytes, c.Parts + sign*r.Parts}
}

// slicedBucket counts the rows that no range delete hides, up to the key next. That is nil once the scan has ended.
type slicedBucket struct {
	slices [1 << sliceBits]Count
	grown  [1 << sliceBits]record.Weight
	next   []byte
}

// slicedBuckets changes only under the apply lock. It has a lock of its own too, so that readers never wait for a transaction.
type slicedBuckets struct {
	mu  sync.Mutex
	all map[record.BucketID]*slicedBucket
	// pruned is how many buckets were left when the empty ones were last forgotten.
	pruned int
}

// of returns nil unless a span is made of whole slices.
func (b *slicedBucket) of(span record.Span) []Count {
	if span.From<<sliceBits != 0 || (span.To+1)<<sliceBits != 0 {
		return nil
	}
	return b.slices[span.From>>sliceShift : span.To>>sliceShift+1]
}

func (b *slicedBucket) add(v *view, k record.Key, r *entryRow, sign int64) {
	if !v.hides(k, r.Seq) {
		b.slices[record.Hash(k.Name)>>sliceShift].add(sizeOf(k, &r.Record), sign)
	}
}

// CountOf returns what the store has of a span, if it knows: CountBySlices must have been called, and have had its time.
// It does not block.
func (s *Store) CountOf(span record.Span) (sum Count, known bool) {
	s.sliced.mu.Lock()
	defer s.sliced.mu.Unlock()
	b := s.sliced.all[span.Bucket]
	if b == nil || b.next != nil {
		return sum, false
	}
	for _, c := range b.of(span) {
		sum = Count{sum.Files + c.Files, sum.Bytes + c.Bytes, sum.Parts + c.Parts}
	}
	return sum, b.of(span) != nil
}

// CountBySlices makes CountOf work for a bucket until the store is closed. It does not block, and may be called often.
func (s *Store) CountBySlices(id record.BucketID) {
	if s.sliced.get(id) != nil {
		return
	}
	b := s.addSliced(id)
	if b == nil {
		return
	}
	for range firstPages {
		if !s.countPage(id, b) {
			return
		}
	}
	s.background.Go(func() {
		for began := s.rt.Elapsed(); s.countPage(id, b); began = s.rt.Elapsed() {
			if !s.background.Sleep(rangeDeletePause + s.Pacer.Pause(pace.Chore, s.rt.Elapsed()-began)) {
				return
			}
		}
	})
}

func (t *slicedBuckets) get(id record.BucketID) *slicedBucket {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.all[id]
}

// addSliced returns nil if the bucket is there already.
func (s *Store) addSliced(id record.BucketID) *slicedBucket {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	s.sliced.mu.Lock()
	defer s.sliced.mu.Unlock()
	if s.sliced.all[id] != nil {
		return nil
	}
	if len(s.sliced.all) >= max(leastPruned, 2*s.sliced.pruned) {
		maps.DeleteFunc(s.sliced.all, func(id record.BucketID, _ *slicedBucket) bool { return s.sizes.of(id) == sizeRow{} })
		s.sliced.pruned = len(s.sliced.all)
	}
	if s.sliced.all == nil {
		s.sliced.all = map[record.BucketID]*slicedBucket{}
	}
	s.sliced.all[id] = &slicedBucket{next: entries.number(uint64(id))}
	return s.sliced.all[id]
}

// countPage takes a bucket's scan one page further, and reports whether it must go on.
func (s *Store) countPage(id record.BucketID, b *slicedBucket) (more bool) {
	err := s.update(func(t *txn) {
		s.sliced.mu.Lock()
		defer s.sliced.mu.Unlock()
		if s.sliced.all[id] != b {
			return
		}
		var err error
		b.next, err = scanPage(s.index, b.next, entries.bucketEnd(id), func(key []byte, r *entryRow) {
			k, _ := parseKey(key)
			b.add(t.view, k, r, +1)
		})
		if err != nil {
			delete(s.sliced.all, id)
		}
		t.check(err)
		more = b.next != nil
	})
	return more && err == nil
}

// reslice follows the change of a row, unless the scan has yet to come to it.
func (t *txn) reslice(k record.Key, old, next *entryRow) {
	t.s.sliced.mu.Lock()
	defer t.s.sliced.mu.Unlock()
	if b := t.s.sliced.all[k.Bucket]; b != nil && (b.next == nil || bytes.Compare(entries.key(k), b.next) < 0) {
		b.add(t.view, k, old, -1)
		b.add(t.view, k, next, +1)
		grown, was := &b.grown[record.Hash(k.Name)>>sliceShift], record.WeightOf(k.Name, &old.Record)
		*grown = grown.Plus(record.WeightOf(k.Name, &next.Record).Max(was).Minus(was))
	}
}

// clearSlices follows a range delete. One that cuts through a slice ends the bucket's counts.
func (t *txn) clearSlices(d rangeDeleteRow) {
	t.s.sliced.mu.Lock()
	defer t.s.sliced.mu.Unlock()
	if b := t.s.sliced.all[d.Span.Bucket]; b != nil && b.of(d.Span) != nil && !d.BucketDeleted {
		clear(b.of(d.Span))
	} else {
		delete(t.s.sliced.all, d.Span.Bucket)
	}
}
