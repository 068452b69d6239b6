package records

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/format1disk"
	"baton.example/baton/internal/proto/record"
)

// upgraded returns a store that format 1 has left with one chunk for each of some keys.
func upgraded(t *testing.T, seed uint64, keys, size int) (*rig, []format1disk.Chunk) {
	r := started(t, seed, func(r *rig) { r.tuning.SegmentSize = int64(8 * size) })
	var all []format1disk.Chunk
	for n := range keys {
		all = append(all, format1disk.Chunk{Key: key(n), Blob: record.BlobID{1}, Data: content(size, 1, uint64(n))})
	}
	r.must(r.do(r.Close))
	r.must(r.do(func() error {
		files, index := r.mem.Mount(r.process)
		return format1disk.Add(files, index, r.tuning.SegmentSize, all)
	}))
	r.must(r.boot())
	return r, all
}

func checkChunks(s *Store, all []format1disk.Chunk) error {
	for _, c := range all {
		if data, err := s.ReadOldChunk(c.Key, c.Blob, c.Index); err != nil || !bytes.Equal(data, c.Data) {
			return errors.Join(err, fmt.Errorf("the chunk of %v has %d bytes", c.Key, len(data)))
		}
	}
	return audit(s)
}

func (r *rig) movedBytes() (sum int64) {
	r.segments.Scan(func(id segmentID, row segmentRow) bool {
		if id.lane() == movedLane {
			sum += row.Live
		}
		return true
	})
	return sum
}

func TestDroppedOldChunksGiveTheirSpaceBackWithoutCompaction(t *testing.T) {
	const size = 300 << 10
	const allocatedAhead = 2 * size // by the two lanes
	r, all := upgraded(t, 1, 64, size)
	before, written := r.diskUse(), int64(0)
	r.SetEraseDeadline(2 * time.Second) // the eraser must not fill the holes
	for i, n := range r.world.Perm(len(all)) {
		r.must(r.do(func() error { return r.DropOld(all[n].Key) }))
		r.idle(time.Second)
		if freed := before - r.diskUse(); freed < int64(i+1)*size*9/10-allocatedAhead {
			t.Fatalf("%d chunks of %d bytes have freed %d", i+1, size, freed)
		}
		written = max(written, r.movedBytes())
	}
	names, err := r.disk.List()
	r.must(err)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "blobs-") }) || written > 0 {
		t.Fatalf("%d bytes were written again, and left are %v", written, names)
	}
}

// Small chunks leave no holes, so compaction moves those that are left, and some are then dropped from unflushed segments.
func TestOldChunksSurviveACrashAtEverySyncWhileOthersAreDropped(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		r, left := upgraded(t, seed, 100, 3000)
		r.world.Shuffle(len(left), func(i, j int) { left[i], left[j] = left[j], left[i] })
		r.mem.OnSync(func() {
			f := r.fork()
			defer f.end()
			if f.world.Chance(0.5) {
				f.mem.PowerLoss()
			}
			err := f.boot()
			if err == nil {
				err = checkChunks(f.Store, left)
			}
			if err != nil {
				r.world.Fail(err)
			}
		})
		r.tuning.Checkpoint = time.Hour
		r.must(r.boot())
		for len(left) > 0 {
			dropped := left[0]
			left = left[1:]
			r.must(r.do(func() error { return r.DropOld(dropped.Key) }))
			r.idle(r.world.UpTo(4 * time.Second))
		}
		if r.state.Applied[movedLane].Segment() < 2 {
			t.Fatal("compaction has moved too little for this test")
		}
	})
}

func TestACrashNeverLeavesADroppedOldChunkLookingDamaged(t *testing.T) {
	r, all := upgraded(t, 1, 20, 64<<10)
	r.tuning.Checkpoint = time.Hour
	r.must(r.boot())
	for _, dropped := range all {
		r.must(r.do(func() error { return r.DropOld(dropped.Key) }))
		r.idle(time.Millisecond)
		f := r.fork()
		f.must(f.boot())
		for _, c := range all {
			if _, err := f.ReadOldChunk(c.Key, c.Blob, c.Index); err != nil && !errors.Is(err, ErrAbsent) {
				t.Fatalf("the chunk of %v: %v", c.Key, err)
			}
		}
		f.end()
	}
}

func TestARottenOldChunkKeepsItsKeyListed(t *testing.T) {
	r, all := upgraded(t, 1, 1, 1000)
	segment, err := r.disk.Open("blobs-0000000001.seg")
	r.must(errors.Join(err, segment.WriteAt(500, []byte{0})))
	for range 2 {
		if _, err := r.ReadOldChunk(all[0].Key, all[0].Blob, 0); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("the read gives %v", err)
		}
	}
	keys, err := r.OldKeys(record.Key{}, 10)
	r.must(errors.Join(err, audit(r.Store)))
	expect(r, "keys", keys, all[0].Key)
}

func TestChunksThatFormat1LackedAreNoLongerMissing(t *testing.T) {
	r := started(t, 1)
	old, bare := tombstone(key(1), ballot(1)), inlineEntry(key(2), ballot(1), 5)
	old.Record.Live, old.Record.Size, old.Record.OldBlobs = true, 1, []record.Blob{{Size: 1}}
	bare.Record.Inline = nil
	r.must(r.wait(r.Submit(Batch{Merge: []record.Entry{old, bare}})))
	r.must(r.update(func(t *txn) { t.setMissing(old.Key, true, 1) }))
	r.must(r.do(r.Close))
	r.must(r.boot())
	r.idle(time.Second)
	if missing := collect(r, r.MissingFrom); len(missing) != 1 || missing[0].Key != bare.Key {
		t.Fatalf("missing: %v", missing)
	}
}
