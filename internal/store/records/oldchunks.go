package records

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
)

// Format 1 kept files' bytes in this store, as chunks. They came in by a lane of their own, and compaction moved some to
// the moved lane. No chunk is added any more. Package format1 reads them and drops them through this file, until none is left.

// ErrAbsent means that the store certainly does not have the chunk. Damage is never reported this way.
var ErrAbsent = errors.New("no such chunk")

// oldLaneName starts the names of that lane's files.
const oldLaneName = "blobs"

// retired is the applied position of a lane that takes no more frames. Every segment of it has ended.
const retired = seglog.Pos(math.MaxUint32 << 32)

func chunkPrefix(k record.Key, id record.BlobID) []byte { return append(chunks.key(k), id[:]...) }

// chunk is the bodyRow of a chunk. It points nowhere once the chunk has rotted.
type chunk struct {
	blob  record.BlobID
	index uint32
}

func (c chunk) key(k record.Key) []byte {
	return binary.BigEndian.AppendUint32(chunkPrefix(k, c.blob), c.index)
}

func (c chunk) lookUp(s *Store, k record.Key) (at place, _ *moveOp, err error) {
	_, err = s.get(c.key(k), &at)
	return at, &moveOp{Kind: moveChunk, Key: k, Blob: c.blob, Index: c.index}, err
}

// discard keeps the row, so that the key is still listed for migration, and a file that has rotted everywhere is reported.
func (c chunk) discard(t *txn, b body) bool {
	var at place
	return t.get(c.key(b.key), &at) && at == b.place && t.pointChunk(b.key, c, place{}, false)
}

// row returns the row that a frame's body belongs to.
func (op *moveOp) row() bodyRow {
	if op.Kind == moveBody {
		return inline{}
	}
	return chunk{op.Blob, op.Index}
}

// applyChunk is applyMove for the other kinds of frame.
func (t *txn) applyChunk(op *moveOp, at place) {
	switch op.Kind {
	case stageChunk, moveChunk:
		if !t.pointChunk(op.Key, chunk{op.Blob, op.Index}, at, op.Kind == stageChunk) {
			t.s.noteDrop()
		}
	case retagBlob:
	default:
		t.check(fmt.Errorf("%w: a frame of kind %d", ErrCorrupt, op.Kind))
	}
}

// chunkPage is bodyPage for the chunks.
func (s *Store) chunkPage(from []byte) (page []body, next []byte, err error) {
	next, err = scanPage(s.index, from, chunks.end(), func(key []byte, at *place) {
		k, rest := parseKey(key)
		if at.Len > 0 {
			page = append(page, body{k, *at, chunk{record.BlobID(rest), binary.BigEndian.Uint32(rest[len(record.BlobID{}):])}})
		}
	})
	return page, next, s.checked(err)
}

// retireOldLane follows the first replay of a store from format 1. Its cost does not depend on the number of chunks.
func (s *Store) retireOldLane() error {
	old := s.lanes[oldLane]
	if old == nil {
		return nil
	}
	s.lanes[oldLane] = nil
	// This ends the last segment. Without room for that, compaction takes it for damaged, and goes by the index.
	err := old.log.Reserve(0, 0)
	if errors.Is(err, seglog.ErrNoRoom) {
		err = nil
	}
	if err := errors.Join(err, old.log.Close()); err != nil {
		return err
	}
	err = s.transact(func(t *txn) {
		t.rows.DeleteRange(oldBlobs.start(), oldBlobs.end())
		t.rows.DeleteRange(oldLoose.start(), oldLoose.end())
		s.state.Applied[oldLane] = retired
	})
	if err == nil {
		err = s.index.Flush()
	}
	if err != nil {
		return err
	}
	s.flushed = s.state.Applied
	names, err := s.disk.List()
	return cmp.Or(err, s.removeDead(names))
}

// forgetMissingChunks deletes the rows by which format 1 noted that a record's chunks were not here. No handover waits for those now.
func (s *Store) forgetMissingChunks() {
	for from := missingRows.start(); from != nil && !s.background.Stopped(); s.background.Sleep(rangeDeletePause) {
		var keys []record.Key
		var err error
		from, err = scanPage(s.index, from, missingRows.end(), func(key []byte, _ *missingRow) {
			k, _ := parseKey(key)
			keys = append(keys, k)
		})
		if s.checked(err) != nil || len(keys) == 0 {
			return
		}
		err = s.update(func(t *txn) {
			for _, k := range keys {
				if !t.entry(k).lostBody() {
					t.setMissing(k, false, 0)
				}
			}
		})
		if err != nil {
			return
		}
	}
}

// pointChunk points a chunk's row at a place. Unless create is set, the store must still have the chunk, and it reports whether it does.
func (t *txn) pointChunk(k record.Key, c chunk, at place, create bool) bool {
	key, old := c.key(k), place{}
	if !t.get(key, &old) && !create {
		return false
	}
	t.put(key, &at)
	t.repoint(k, old, at)
	return true
}

// ReadOldChunk returns a chunk, checked against its checksum.
func (s *Store) ReadOldChunk(k record.Key, id record.BlobID, index uint32) ([]byte, error) {
	for {
		p := body{key: k, row: chunk{id, index}}
		found, err := s.get(chunk{id, index}.key(k), &p.place)
		switch {
		case err != nil:
			return nil, err
		case !found:
			return nil, ErrAbsent
		case p.place.Len == 0:
			return nil, fmt.Errorf("%w: the chunk has rotted", ErrCorrupt)
		}
		if data, err := s.readBody(p); !errors.Is(err, errMoved) {
			return data, err
		}
	}
}

// CountOldChunks returns how many chunks of a blob the store has, leaving out those that it has found rotten.
func (s *Store) CountOldChunks(k record.Key, id record.BlobID) (n int, err error) {
	prefix := chunkPrefix(k, id)
	err = scanRows(s.index.Range(prefix, prefixEnd(prefix)), func(_ []byte, at *place) bool {
		if at.Len > 0 {
			n++
		}
		return true
	})
	return n, s.checked(err)
}

// OldKeys returns the first keys that have chunks, from a key on and in order across buckets.
func (s *Store) OldKeys(from record.Key, limit int) (keys []record.Key, err error) {
	err = s.index.Range(chunks.key(from), chunks.end())(func(key, _ []byte) bool {
		if k, _ := parseKey(key); len(keys) == 0 || keys[len(keys)-1] != k {
			keys = append(keys, k)
		}
		return len(keys) < limit
	})
	return keys, s.checked(err)
}

// OldBytes returns an upper bound of the chunks' size: it includes the inline bodies that compaction has moved.
func (s *Store) OldBytes() (sum int64) {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	s.segments.Scan(func(id segmentID, r segmentRow) bool {
		if id.lane() != journalLane {
			sum += r.Live
		}
		return true
	})
	return sum
}

// DropOld drops all of a key's chunks. A crash may bring them back.
//
// Their space comes back with the next checkpoint, which it brings on once there is a segment's worth. Keys are migrated in
// no order of segment, so waiting for compaction would take a quarter more disk, and would write each chunk several times.
func (s *Store) DropOld(k record.Key) error {
	var due bool
	err := s.update(func(t *txn) {
		prefix := chunks.key(k)
		t.check(scanRows(t.rows.Range(prefix, prefixEnd(prefix)), func(key []byte, at *place) bool {
			t.delete(key)
			t.repoint(k, *at, place{})
			// A segment that is still being written is left to compaction.
			if at.Len > 0 && at.Pos.Segment() < s.flushed[at.Lane].Segment() {
				t.planHole(*at)
			}
			return true
		}))
		due = s.dropped.bytes >= s.tuning.SegmentSize
	})
	if err != nil || !due {
		return err
	}
	return s.checkpoint()
}

// droppedChunks have lost their rows, and still take their space. It is punched out only once the index is flushed:
// a row that a crash brought back would point at a hole, which reads as damage.
type droppedChunks struct {
	places []place
	bytes  int64
}

// planHole queues a dropped chunk's space to be punched out. It counts as free at once, so that compaction does not copy
// a segment to recover it.
func (t *txn) planHole(at place) {
	s, from := t.s, at.Pos.Offset()
	wholePages := (from+int64(at.Len))/disk.PageSize - (from+disk.PageSize-1)/disk.PageSize
	freed := max(wholePages, 0) * disk.PageSize
	if r, known := s.segments.Get(at.segment()); known {
		r.Size -= freed
		s.space.logBytes.Add(-freed)
		t.setSegment(at.segment(), r)
	}
	s.dropped.places = append(s.dropped.places, at)
	s.dropped.bytes += int64(at.Len)
}

func (s *Store) punch(holes ...place) {
	for _, at := range holes {
		err := s.files.punch(at)
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // a segment may have gone meanwhile
			s.log.Warn("the space of migrated bytes comes back only with their whole segment", "error", err)
			return
		}
	}
}

// FlushOld makes the drops so far durable, and gives back their space.
func (s *Store) FlushOld() error { return s.checkpoint() }
