package records

import (
	"slices"
	"sync"

	"baton.example/baton/internal/proto/record"
)

const (
	// recordOverhead is what the sizes table counts for a record besides an inline body. Most take about half of that.
	recordOverhead = 256
	// leastMeasured is how many records an index needs for its size to say what each takes.
	leastMeasured = 1 << 18
)

// bucketSizes is a copy of the sizes table. It has a lock of its own, so that readers never wait for a transaction.
type bucketSizes struct {
	files int64 // in all buckets; under the apply lock

	mu   sync.Mutex
	rows map[record.BucketID]sizeRow
	// records is the sum of the files and parts. excess is how much less than recordOverhead each takes in the index.
	records, excess int64
}

func (b *bucketSizes) add(bucket record.BucketID, more sizeRow) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.files += more.Files
	r := b.rows[bucket]
	b.records += more.Files + max(more.Parts, -r.Parts)
	r = sizeRow{r.Files + more.Files, r.Bytes + more.Bytes, max(r.Parts+more.Parts, 0), r.Records + more.Records}
	// These bounds bring a sum that began as an estimate back to zero with the last record.
	overhead := (r.Files + r.Parts) * recordOverhead
	r.Records = min(max(r.Records, overhead), overhead+r.Bytes)
	b.rows[bucket] = r
	if b.rows[bucket] == (sizeRow{}) {
		delete(b.rows, bucket)
	}
}

// load takes a stored row. Counting the bodies that an older format left uncounted would hold up the start,
// so they are taken to be inline if the bucket's average file would be.
func (b *bucketSizes) load(bucket record.BucketID, r sizeRow) {
	if r.Records == 0 && r.Bytes <= r.Files*record.InlineLimit {
		r.Records = (r.Files+r.Parts)*recordOverhead + r.Bytes
	}
	b.add(bucket, r)
}

func (b *bucketSizes) of(bucket record.BucketID) sizeRow {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.rows[bucket]
}

// Size returns how many files and unfinished uploads the store has in a bucket, and their bytes.
// Range-deleted records count until they have been erased.
func (s *Store) Size(b record.BucketID) (files, bytes int64) {
	r := s.sizes.of(b)
	return r.Files, r.Bytes
}

// FileCount is the first result of Size, for all buckets together.
func (s *Store) FileCount() int64 {
	s.sizes.mu.Lock()
	defer s.sizes.mu.Unlock()
	return s.sizes.files
}

// RecordBytes returns about what a bucket's live records take on disk, with their inline bodies and without their blobs.
func (s *Store) RecordBytes(b record.BucketID) int64 { return s.sizes.bytesOf(b) }

func (b *bucketSizes) bytesOf(bucket record.BucketID) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	r := b.rows[bucket]
	return r.Records - (r.Files+r.Parts)*b.excess
}

// measure shares the bytes of the index among the records, so that the buckets' sizes add up to no more than is in use.
// Otherwise the controller would take a disk that is half full for one with no room.
func (b *bucketSizes) measure(index int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.excess = 0
	if b.records >= leastMeasured {
		b.excess = max(recordOverhead-index/b.records, 0)
	}
}

// Parts returns how many parts of uploads and files the store has in a bucket.
func (s *Store) Parts(b record.BucketID) int64 { return s.sizes.of(b).Parts }

// Erasing reports whether Size still counts range-deleted records of the bucket.
func (s *Store) Erasing(b record.BucketID) bool {
	rangeDeletes, _ := s.view.Load().rangeDeletes.Get(b)
	return len(rangeDeletes) > 0
}

func sizeOf(k record.Key, r *record.Record) sizeRow {
	if !r.HasVersion() {
		return sizeRow{}
	}
	w := record.WeightOf(k.Name, r)
	return sizeRow{Files: w.Files, Bytes: w.Bytes, Parts: w.Records - w.Files, Records: onDisk(r)}
}

func onDisk(r *record.Record) int64 {
	if r.IsInline() {
		return recordOverhead + r.Size
	}
	return recordOverhead
}

func (t *txn) resize(bucket record.BucketID, old, next sizeRow) {
	if old != next {
		t.s.sizes.add(bucket, sizeRow{next.Files - old.Files, next.Bytes - old.Bytes, next.Parts - old.Parts, next.Records - old.Records})
		t.s.scratch.buckets = append(t.s.scratch.buckets, bucket)
	}
}

func (t *txn) saveSizes() {
	changed := t.s.scratch.buckets
	slices.Sort(changed)
	for _, bucket := range slices.Compact(changed) {
		if r := t.s.sizes.of(bucket); r != (sizeRow{}) {
			t.put(sizes.number(uint64(bucket)), &r)
		} else {
			t.delete(sizes.number(uint64(bucket)))
		}
	}
	t.s.scratch.buckets = changed[:0]
}
