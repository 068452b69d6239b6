package records

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
	"baton.example/baton/internal/sys/seal"
)

var (
	// ErrCorrupt means that stored bytes fail their checksum.
	ErrCorrupt = disk.ErrCorrupt
	// ErrFormat means that the data is sound, but in a format that this version cannot read.
	ErrFormat = seglog.ErrFormat
	// ErrFull refuses a write of file bytes, so that deletes, fences and compaction still have room.
	ErrFull = errors.New("the disk is full")
	// ErrBusy refuses a write of file bytes because too many are waiting for the disk.
	ErrBusy = errors.New("too many writes are waiting for the disk")
	// ErrTrimmed means that the change log no longer reaches back far enough.
	ErrTrimmed = errors.New("that part of the change log has been discarded")
	// ErrClosed is the result of a write after Close.
	ErrClosed = errors.New("the store is closed")
)

// Options are what Open needs. The store closes Disk and Index, even if Open fails.
type Options struct {
	Runtime env.Runtime
	Disk    disk.FS
	Index   disk.Index
	Log     *slog.Logger
	// Fatal is told of a failed write or sync, or of a bad index. It must end the process.
	// Until it has, every write fails.
	Fatal  func(error)
	Tuning Tuning
	// Key seals the logs, and is nil in a plain folder. Index must encrypt its own files.
	Key *seal.Key
}

// Tuning fits a store to its memory, and lets tests reach every path with few bytes.
// A zero field has the value of a server with plenty of memory.
type Tuning struct {
	// SegmentSize is the size of a small store's segments. Those of a large one are up to 32 times that.
	SegmentSize int64
	// Reserve is the free space below which file bytes are refused.
	Reserve int64
	// Checkpoint is the longest time between a change and the next flush of the index.
	Checkpoint time.Duration
	// Retention is how long the change log keeps a change, unless ExtendLog adds to that.
	Retention time.Duration
	// Scrub is the shortest time between the starts of two passes of the scrubber in one run.
	Scrub time.Duration
	// IndexCache and RowCache are the bytes of Pebble's cache, and of the one in front of it.
	IndexCache, RowCache int64
	// LaneQueue bounds the file bytes that a lane holds in memory. Other writes are small, and bounded by the
	// tasks that wait for them.
	LaneQueue int64
	// Synced, if set, is told how long each sync of the logs has taken on a real disk.
	Synced func(took time.Duration)
}

func (t Tuning) withDefaults(capacity int64) Tuning {
	t.SegmentSize = cmp.Or(t.SegmentSize, 8<<20)
	t.Reserve = cmp.Or(t.Reserve, min(max(capacity/32, 4*t.SegmentSize), 256*t.SegmentSize))
	t.Checkpoint = cmp.Or(t.Checkpoint, 30*time.Second)
	t.Retention = cmp.Or(t.Retention, time.Hour)
	t.Scrub = cmp.Or(t.Scrub, 24*time.Hour)
	t.RowCache = cmp.Or(t.RowCache, 8*t.SegmentSize)
	t.LaneQueue = cmp.Or(t.LaneQueue, 64<<20)
	return t
}

func (t Tuning) largestSegment() int64 { return max(t.SegmentSize, min(32*t.SegmentSize, t.Reserve/4)) }

// cachedRows and recentChanges are 131,072 and 65,536 with plenty of memory.
func (t Tuning) cachedRows() int64  { return max(t.RowCache/disk.CachedRowBytes, 1) }
func (t Tuning) recentChanges() int { return int(max(t.RowCache/1024, 1)) }

// Store is safe for concurrent use.
type Store struct {
	// Pacer paces the store's background work, and that of the server above it, which tells it how requests fare.
	Pacer *pace.Pacer

	rt     env.Runtime
	disk   disk.FS
	index  disk.Index
	log    *slog.Logger
	fatal  func(error)
	tuning Tuning
	sealer sealer

	lanes   [laneCount]*lane
	synced  *env.Mailbox[syncedGroup] // bounded by the lanes' queues
	applied env.Latch                 // the applier has returned
	files   *fileCache
	space   *space
	demand  demand
	sizes   bucketSizes
	sliced  slicedBuckets
	gaps    knownGaps
	// clockBase turns the runtime's monotonic clock into the store's, which runs only while the store is open.
	clockBase time.Duration

	background                                 *env.Group
	wakeCheckpoint, wakeRangeDeletes, wakePack env.Signal
	wakeEraser                                 env.Signal
	logExtension                               atomic.Int64           // a time.Duration
	eraseDeadline                              atomic.Int64           // a time.Duration
	segmentTurn                                *env.Mailbox[struct{}] // holds a token while nobody compacts or blanks a segment

	// applyMu orders every change to the index, and guards the fields up to the next blank line.
	applyMu   sync.Mutex
	state     stateRow
	flushed   [laneCount]seglog.Pos // no replay reads a lane before here
	segments  btree.Map[segmentID, segmentRow]
	unflushed unflushed
	dropped   droppedChunks
	recent    recentChanges
	scratch   scratch

	// viewMu makes the view and the index change as one. A reader holds it until it has picked the index's version.
	viewMu sync.RWMutex
	view   atomic.Pointer[view]
	head   atomic.Uint64
	// changed is the seq of the last change to an entry in this run or its replay. It may be ahead of head.
	changed atomic.Uint64
	// shown is recent as of head, or later.
	shown atomic.Pointer[recentChanges]

	failure atomic.Pointer[error]
	closed  atomic.Bool
}

func (s *Store) openLanes() []*lane { return s.lanes[journalLane:] }

func (s *Store) clock() time.Duration { return s.clockBase + s.rt.Elapsed() }

// fail stops all writes for good, and returns err if the process is still there.
func (s *Store) fail(err error) error {
	if s.closed.Load() || !s.failure.CompareAndSwap(nil, &err) {
		return err
	}
	condemn(s.disk, err, s.log)
	s.fatal(fmt.Errorf("storage failed: %w", err))
	return err
}

func (s *Store) failed() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// Close finishes the queued writes, as far as the device has room for them, and releases the disk.
func (s *Store) Close() error {
	if s.space.closing.Swap(true) {
		return ErrClosed
	}
	s.background.Stop()
	for _, l := range s.openLanes() {
		l.stop()
	}
	s.synced.Put(syncedGroup{})
	s.applied.Wait(s.rt, env.Forever)
	err := s.failed()
	if err == nil {
		err = s.checkpoint()
	}
	s.closed.Store(true)
	return errors.Join(err, s.release())
}

func (s *Store) release() error { return errors.Join(s.closeFiles(), s.disk.Close()) }

func (s *Store) closeFiles() error {
	var err error
	for _, l := range s.lanes {
		if l != nil {
			err = errors.Join(err, l.log.Close())
		}
	}
	s.files.close()
	return errors.Join(err, s.index.Close())
}
