package blob

import (
	"fmt"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
)

const (
	// adviceLag is the longest that news of a delete takes from its owners, through the controller, to this server.
	adviceLag = 600 * time.Millisecond
	// maxWaitingForRoom keeps the writes to a full cluster from taking the turns of all reads and deletes.
	maxWaitingForRoom = 64
	// roomPatience outlasts the garbage that there was when a write came, with time for a busy cluster to drop it.
	roomPatience = 4 * wire.HoldHeard
	// Once a write has waited that long in vain, garbage is not making room, and for vainFor others wait only for briefPatience.
	vainFor       = time.Minute
	briefPatience = time.Second
)

// roomWatch decides whether a blob that no group has room for should wait for garbage to be released.
type roomWatch struct {
	// garbageAt and noGarbageAt are when the controller last said that something waits to be released, and that nothing does.
	garbageAt, noGarbageAt atomic.Int64 // each a time.Duration
	waiting                atomic.Int32
	vainUntil              atomic.Int64 // a time.Duration
}

// HearReleasing takes the controller's word on whether any server has replaced blobs that are about to be released.
func (c *Client) HearReleasing(releasing bool) {
	now := int64(c.Runtime.Elapsed())
	if releasing {
		c.room.garbageAt.Store(now)
	} else {
		c.room.vainUntil.Store(0) // the next garbage is news
		c.room.noGarbageAt.Store(now)
	}
}

// quietSince reports whether there has been no garbage since a time, for long enough for the news of any, or of its room, to arrive.
func (w *roomWatch) quietSince(t time.Duration) bool {
	return time.Duration(w.noGarbageAt.Load()) >= max(t, time.Duration(w.garbageAt.Load()))+adviceLag
}

// patience is for a write that has waited since a time. If the controller has said nothing since, owners may still have believed
// that there is room, and then were in no hurry to release anything.
func (w *roomWatch) patience(since time.Duration) time.Duration {
	heard := time.Duration(max(w.garbageAt.Load(), w.noGarbageAt.Load()))
	if heard > since {
		return roomPatience
	}
	return roomPatience + max(heard+wire.RoomyFor-since, 0)
}

// waitForRoom follows a refusal as full. It returns nil while a release may yet make room.
func (s *staging) waitForRoom() error {
	if s.fullSince == 0 {
		s.fullSince = s.Runtime.Elapsed()
		if s.room.waiting.Add(1) > maxWaitingForRoom {
			if !s.room.quietSince(0) {
				return fmt.Errorf("%w: too many writes are waiting for room", ErrUnavailable)
			}
			return s.errFull()
		}
	}
	now := s.Runtime.Elapsed()
	switch {
	case s.lastTry:
		return s.errFull()
	case now-s.fullSince >= s.room.patience(s.fullSince), now-s.fullSince >= briefPatience && now < time.Duration(s.room.vainUntil.Load()):
		s.room.vainUntil.Store(int64(now + vainFor))
		return s.errFull()
	case s.room.quietSince(s.fullSince):
		s.lastTry = true // the refusal may be older than the last release
		s.sendMissing()
	case now >= s.restUntil:
		s.sendMissing()
	}
	return nil
}

func (s *staging) endWaitForRoom() {
	if s.fullSince != 0 {
		s.room.waiting.Add(-1)
		s.fullSince, s.lastTry = 0, false
	}
}

func (s *staging) errFull() error { return fmt.Errorf("%w: %w", ErrFull, s.problem) }
