package records

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

const (
	// ballastName is a file that only holds space. It is given up when something else has filled the device.
	ballastName = "ballast"
	// roomRetry is how often a write looks for room on a device that has none at all.
	roomRetry = time.Second
)

// space decides whether the disk has room for more file bytes.
type space struct {
	disk   disk.FS
	log    *slog.Logger
	tuning Tuning

	free       atomic.Int64 // on the device, when last measured
	queued     atomic.Int64 // in the lanes
	logBytes   atomic.Int64 // in all segments
	fullest    atomic.Int64 // no segment has more live bytes; written under applyMu
	unmeasured atomic.Int64 // written since the last measurement
	copied     atomic.Int64 // by compaction, since segments were last unlinked
	ballast    atomic.Int64 // its size if it was there at the last measurement that found the reserve in use
	refusals   atomic.Int64 // the writes that wait for a device that has refused them
	closing    atomic.Bool

	mu      sync.Mutex
	wasFull bool
}

// Usage returns the bytes that the store takes on disk, and those still free there. RecordBytes goes by the last call.
func (s *Store) Usage() (used, free int64) {
	index := s.index.Size()
	s.sizes.measure(index)
	return s.space.logBytes.Load() + index, s.space.free.Load()
}

// Measure asks the device how much is free, which the store otherwise does only now and then.
func (s *Store) Measure() { s.space.measure() }

// Full reports whether the disk has reached its reserve, so that no new file should begin. Submit takes inline bodies for a little
// longer, so that writes in flight and merges still fit.
func (s *Store) Full() bool { return s.Room() <= 0 }

// Room returns how many more bytes of new files the store takes. It is negative once some of the reserve is in use.
func (s *Store) Room() int64 { return s.space.offered() - s.tuning.Reserve }

func (p *space) inlineFloor() int64 { return p.tuning.Reserve - p.tuning.Reserve/4 }

func (p *space) refusesInline() bool { return p.offered() < p.inlineFloor() }

// noteLive accounts for a segment's live bytes, which may have grown.
func (p *space) noteLive(live int64) { p.fullest.Store(max(p.fullest.Load(), live)) }

// largestMove is the room that is kept for the live bytes of one segment.
func (p *space) largestMove() int64 {
	return min(max(p.fullest.Load(), p.tuning.SegmentSize), p.tuning.largestSegment())
}

// leavesUnder reports whether the reserve is in use, and some room has less than margin beyond compaction's: what it takes
// to move the fullest segment, and to flush the index. The ballast goes when it is needed, so it counts.
func (p *space) leavesUnder(room, margin int64) bool {
	return room < p.inlineFloor() && room+p.ballast.Load() < p.largestMove()+p.tuning.SegmentSize+margin
}

func (p *space) crowdsCompaction() bool { return p.leavesUnder(p.room(), 0) }

// besideCompaction is the room without the copies that compaction has made in its own.
func (p *space) besideCompaction() int64 {
	return p.room() + min(p.copied.Load(), p.largestMove())
}

// refusesEssential keeps half a segment for fences, promises and deletes. What reads wait for may take half of
// that, so it has room on a disk of any size once markers have used theirs.
func (p *space) refusesEssential(forReads bool) bool {
	margin := p.tuning.SegmentSize / 2
	if forReads {
		margin = margin/2 - (p.largestMove() - p.tuning.SegmentSize)
	}
	return p.leavesUnder(p.besideCompaction(), margin)
}

// crowdsEssential comes before refusesEssential, so that the writes that have waited together all fit.
func (p *space) crowdsEssential() bool {
	return p.leavesUnder(p.besideCompaction()-p.tuning.SegmentSize/2, p.tuning.SegmentSize/2)
}

// room returns what will be free once the queued writes are on disk.
func (p *space) room() int64 {
	if p.refusals.Load() > 0 {
		return 0
	}
	return p.free.Load() - p.unmeasured.Load() - p.queued.Load()
}

// offered is room as new writes see it. Compaction's copies come out of the reserve, so that making room refuses no one.
func (p *space) offered() int64 { return p.room() + min(p.copied.Load(), p.tuning.Reserve/4) }

// low reports whether the disk is so nearly full that any garbage is worth compacting.
// That must be so before the pieces on the same disk run out of room, at up to 1.6 times this reserve and one blob more.
func (p *space) low() bool { return p.free.Load() < p.tuning.Reserve*7/4 }

// wrote accounts for bytes that a lane has allocated, and reports whether it has just found the disk low.
func (p *space) wrote(n int64) (low bool) {
	if p.unmeasured.Add(n) < p.tuning.SegmentSize/8 {
		return false
	}
	p.measure()
	return p.low()
}

// measure asks the device how much is free.
func (p *space) measure() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unmeasured.Store(0)
	free, _, err := p.disk.Space()
	if err != nil {
		p.log.Error("cannot measure the free space", "error", err)
		return
	}
	if free < p.tuning.Reserve {
		p.ballast.Store(p.findBallast())
	}
	p.free.Store(free)
	if free < p.tuning.Reserve && !p.wasFull {
		p.log.Warn("the disk is full: refusing file bytes", "free", free, "reserve", p.tuning.Reserve)
		p.wasFull = true
	} else if p.wasFull && !p.low() {
		p.log.Info("the disk has room again", "free", free)
		p.wasFull = false
	}
}

// findBallast returns the ballast's size, or 0 if it has been given up.
func (p *space) findBallast() int64 {
	f, err := p.disk.Open(ballastName)
	if err != nil || f.Close() != nil {
		return 0
	}
	return p.ballastSize()
}

func (p *space) ballastSize() int64 { return 2 * p.tuning.SegmentSize }

// keepBallast makes the ballast if it is missing and there is room to spare.
func (p *space) keepBallast() error {
	size := p.ballastSize()
	if p.room() < p.tuning.Reserve+size {
		return nil
	}
	f, err := p.disk.Open(ballastName)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = p.disk.Create(ballastName)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.Allocate(size), f.Close())
}

// awaitRoom reports whether to try again. Until then the disk counts as full, whatever it says is free.
func (s *Store) awaitRoom() bool {
	s.space.refusals.Add(1)
	defer s.space.refusals.Add(-1)
	awaitRoom(s.rt, s.disk, s.log)
	return !s.space.closing.Load()
}

// awaitRoom answers a device that has refused to allocate. It gives up the ballast, or else waits a while.
func awaitRoom(rt env.Runtime, d disk.FS, log *slog.Logger) {
	if d.Remove(ballastName) != nil {
		log.Error("the device has no room at all: waiting until something frees some")
		env.Sleep(rt, roomRetry)
	}
}
