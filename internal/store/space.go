package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/disk"
)

// ballastName is a file that only holds space. It is given up when something else has filled the device.
const ballastName = "ballast"

// space decides whether the disk has room for more file bytes.
type space struct {
	disk   disk.FS
	log    *slog.Logger
	tuning Tuning

	free       atomic.Int64 // on the device, when last measured
	queued     atomic.Int64 // in the lanes
	logBytes   atomic.Int64 // in all segments
	unmeasured atomic.Int64 // written since the last measurement
	closing    atomic.Bool

	mu      sync.Mutex
	ballast bool
	wasLow  bool
}

// Usage returns the bytes that the store takes on disk, and those still free there.
func (s *Store) Usage() (used, free int64) {
	return s.space.logBytes.Load() + s.index.Size(), s.space.free.Load()
}

// Full reports whether the disk has reached its reserve, and Stage refuses. Submit takes inline bodies for a little
// longer, so that writes in flight and merges still fit.
func (s *Store) Full() bool { return s.space.room() < s.tuning.Reserve }

func (p *space) refusesInline() bool { return p.room() < p.tuning.Reserve-p.tuning.Reserve/4 }

// room returns what will be free once the queued writes are on disk.
func (p *space) room() int64 { return p.free.Load() - p.unmeasured.Load() - p.queued.Load() }

// low reports whether the disk is so nearly full that any garbage is worth compacting.
func (p *space) low() bool { return p.free.Load() < p.tuning.Reserve+p.tuning.Reserve/2 }

// wrote accounts for bytes that a lane has allocated.
func (p *space) wrote(n int64) {
	if p.unmeasured.Add(n) >= p.tuning.SegmentSize/8 {
		p.measure()
	}
}

// measure asks the device how much is free, and takes or gives up the ballast to match.
func (p *space) measure() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unmeasured.Store(0)
	free, _, err := p.disk.Space()
	if err != nil {
		p.log.Error("cannot measure the free space", "error", err)
		return
	}
	switch size := p.tuning.SegmentSize; {
	case p.ballast && free < size/2 && p.removeBallast():
		free += size
	case !p.ballast && free > p.tuning.Reserve+size && p.makeBallast():
		free -= size
	}
	p.free.Store(free)
	if low := free < p.tuning.Reserve; low && !p.wasLow {
		p.log.Warn("the disk is full: refusing file bytes", "free", free, "reserve", p.tuning.Reserve)
		p.wasLow = true
	} else if p.wasLow && !p.low() {
		p.log.Info("the disk has room again", "free", free)
		p.wasLow = false
	}
}

func (p *space) makeBallast() bool {
	f, err := p.disk.Create(ballastName)
	if err == nil {
		err = errors.Join(f.Allocate(p.tuning.SegmentSize), f.Close())
	}
	if p.ballast = err == nil; !p.ballast {
		p.log.Error("cannot make the ballast file", "error", err)
	}
	return p.ballast
}

func (p *space) removeBallast() bool {
	err := p.disk.Remove(ballastName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.log.Error("cannot remove the ballast file", "error", err)
	}
	p.ballast = false
	return err == nil
}

// dropBallast answers a device that has refused to allocate, and reports whether that freed anything.
func (p *space) dropBallast() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free.Store(0)
	return p.removeBallast()
}
