package blob

import (
	"fmt"
	"sync/atomic"
	"time"
)

const (
	// adviceLag is the longest that news of a delete takes from its owners, through the controller, to this server.
	adviceLag = 600 * time.Millisecond
	// maxWaitingForRoom keeps the writes to a full cluster from taking the turns of all reads and deletes.
	maxWaitingForRoom = 64
)

// roomWatch decides whether a blob that no group has room for should wait for garbage to be released.
type roomWatch struct {
	releasing atomic.Bool
	// noGarbageAt is when the controller last said that nothing waits to be released. It is a time.Duration.
	noGarbageAt atomic.Int64
	waiting     atomic.Int32
}

// HearReleasing takes the controller's word on whether any server has replaced blobs that are about to be released.
func (c *Client) HearReleasing(releasing bool) {
	c.room.releasing.Store(releasing)
	if !releasing {
		c.room.noGarbageAt.Store(int64(c.Runtime.Elapsed()))
	}
}

// waitForRoom follows a refusal as full. It returns nil while a release may yet make room.
func (s *staging) waitForRoom() error {
	if s.fullSince == 0 {
		s.fullSince = s.Runtime.Elapsed()
		if s.room.waiting.Add(1) > maxWaitingForRoom {
			if s.room.releasing.Load() {
				return fmt.Errorf("%w: too many writes are waiting for room", ErrUnavailable)
			}
			return s.errFull()
		}
	}
	switch {
	case s.lastTry:
		return s.errFull()
	case time.Duration(s.room.noGarbageAt.Load()) >= s.fullSince+adviceLag:
		s.lastTry = true // the last of the garbage may have gone since the refusal
		s.sendMissing()
	case s.Runtime.Elapsed() >= s.restUntil:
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
