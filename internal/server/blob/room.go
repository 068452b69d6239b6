package blob

import (
	"fmt"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// adviceLag is the longest that news of a delete takes from its owners, through the controller, to this server.
	adviceLag = 600 * time.Millisecond
	// maxWaitingForRoom keeps the writes to a full cluster from taking the turns of all reads and deletes.
	maxWaitingForRoom = 64
	// roomPatience outlasts the garbage that there was when a write came, with time for a busy cluster to drop it.
	roomPatience = 4 * wire.HoldHeard
)

// roomWatch decides whether a blob that no group has room for should wait for garbage to be released.
type roomWatch struct {
	// garbageAt and noGarbageAt are when the controller last said that something waits to be released, and that nothing does.
	garbageAt, noGarbageAt atomic.Int64 // each a time.Duration
	waiting                atomic.Int32
	// spare is how many bytes of that garbage no write is waiting for, and awaited how many this server's are.
	spare, awaited atomic.Int64
}

// HearReleasing takes the controller's word on the replaced blobs that are about to be released.
func (c *Client) HearReleasing(advice *wire.ReportReply) {
	c.room.spare.Store(advice.GarbageToSpare())
	now := int64(c.Runtime.Elapsed())
	if advice.Releasing {
		c.room.garbageAt.Store(now)
	} else {
		c.room.noGarbageAt.Store(now)
	}
}

// AwaitedRoom returns how many bytes of garbage this server's writes are waiting for.
func (c *Client) AwaitedRoom() int64 { return c.room.awaited.Load() }

// share returns so many bytes of the garbage for one write to wait for, or zero if other writes leave too few.
func (w *roomWatch) share(bytes int64) int64 {
	if w.spare.Load() < bytes {
		return 0
	}
	w.spare.Add(-bytes)
	w.awaited.Add(bytes)
	return bytes
}

func (w *roomWatch) heard() time.Duration {
	return time.Duration(max(w.garbageAt.Load(), w.noGarbageAt.Load()))
}

// quietSince reports whether there has been no garbage since a time, for long enough for the news of any, or of its room, to arrive.
func (w *roomWatch) quietSince(t time.Duration) bool {
	return time.Duration(w.noGarbageAt.Load()) >= max(t, time.Duration(w.garbageAt.Load()))+adviceLag
}

// patience is for a write that has waited since a time. If the controller has said nothing since, owners may still have believed
// that there is room, and then were in no hurry to release anything.
func (w *roomWatch) patience(since time.Duration) time.Duration {
	heard := w.heard()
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
	if s.share == 0 {
		s.share = s.room.share(s.shortfall())
	}
	now := s.Runtime.Elapsed()
	switch {
	case s.lastTry:
		return s.errFull()
	case now-s.fullSince >= s.room.patience(s.fullSince):
		return s.errFull()
	case s.room.quietSince(s.fullSince), s.share == 0 && s.room.heard() >= s.fullSince+adviceLag:
		s.lastTry = true // the refusal may be older than the last release
		s.sendMissing()
	case now >= s.restUntil:
		s.sendMissing()
	}
	return nil
}

// shortfall returns the fewest bytes that would let one more holder take the blob.
func (s *staging) shortfall() int64 {
	var room int64
	for slot, id := range s.group.Holders[:config.Copies] {
		if s.copies[slot] == refusedAsFull {
			room = max(room, s.Peers.Health(id, wire.WritingBytes).Room)
		}
	}
	return max(int64(len(s.data))-room, 1)
}

func (s *staging) endWaitForRoom() {
	if s.fullSince != 0 {
		s.room.waiting.Add(-1)
		s.room.awaited.Add(-s.share)
		s.fullSince, s.share, s.lastTry = 0, 0, false
	}
}

func (s *staging) errFull() error { return fmt.Errorf("%w: %w", ErrFull, s.problem) }
