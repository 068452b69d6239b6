package blob

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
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
	garbageAt, noGarbageAt atomic.Int64                     // each a time.Duration
	advice                 atomic.Pointer[wire.ReportReply] // its last word

	mu      sync.Mutex
	waiting []*wire.RoomWait
}

// HearReleasing takes the controller's word on the replaced blobs that are about to be released.
func (c *Client) HearReleasing(advice *wire.ReportReply) {
	c.room.advice.Store(advice)
	now := int64(c.Runtime.Elapsed())
	if advice.Releasing {
		c.room.garbageAt.Store(now)
	} else {
		c.room.noGarbageAt.Store(now)
	}
}

// RoomWaits describes the blobs that are waiting for room.
func (c *Client) RoomWaits() (waits []wire.RoomWait) {
	c.room.mu.Lock()
	defer c.room.mu.Unlock()
	for _, w := range c.room.waiting {
		waits = append(waits, *w)
	}
	return waits
}

// join returns how many are waiting now.
func (w *roomWatch) join(wait *wire.RoomWait) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = append(w.waiting, wait)
	return len(w.waiting)
}

func (w *roomWatch) noteRoom(wait *wire.RoomWait, room int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	wait.Room = room
}

func (w *roomWatch) leave(wait *wire.RoomWait) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = slices.DeleteFunc(w.waiting, func(other *wire.RoomWait) bool { return other == wait })
}

// lastWord returns what the controller last said of a blob that began to wait at a time.
func (w *roomWatch) lastWord(since config.Time) word {
	last := word{at: time.Duration(max(w.garbageAt.Load(), w.noGarbageAt.Load()))}
	if advice := w.advice.Load(); advice != nil && advice.Releasing {
		named := func(other wire.RoomWait) bool { return other.Since == since }
		last.garbage, last.dealt = true, !advice.Rationed || slices.ContainsFunc(advice.RoomFor, named)
	}
	return last
}

// promised returns the room that a blob must leave on a holder, for the blobs that have waited longer.
// Without that, freed room would go to whoever asks first, and the oldest blob would wait in vain.
// It is at most one blob's worth, so the queue holds up nobody whose holders are not full.
func (s *staging) promised() int {
	now, advice := s.Runtime.Elapsed(), s.room.advice.Load()
	heard := time.Duration(max(s.room.garbageAt.Load(), s.room.noGarbageAt.Load()))
	switch {
	case s.lastTry && s.room.quiet():
		return 0 // no more room will come, and the blobs before this one have had their last try
	case advice != nil && now-heard <= wire.HoldHeard:
		return roomBefore(s.wait.Since, advice.RoomFor)
	case s.fullSince == 0:
		return roomBeforeAge(0)
	}
	return roomBeforeAge(now - s.fullSince)
}

// roomBeforeAge keeps the order while the controller is silent: the longer a blob has waited, the less it leaves.
func roomBeforeAge(waited time.Duration) int {
	const span = roomPatience / 2
	return int(record.MaxBlobSize * max(span-waited, 0) / span)
}

// roomBefore returns what the queue needs up to the blob that has waited since a time, or all of it.
func roomBefore(since config.Time, queue []wire.RoomWait) int {
	const padding = 4 << 10 // about what a piece takes beyond its bytes
	var ahead int64
	for _, other := range queue {
		if other.Since == since {
			break
		}
		ahead += other.Bytes + padding
	}
	return int(min(ahead, record.MaxBlobSize))
}

// quiet reports whether there has been no garbage for long enough for the news of any, or of its room, to arrive.
func (w *roomWatch) quiet() bool {
	return time.Duration(w.noGarbageAt.Load()) >= time.Duration(w.garbageAt.Load())+adviceLag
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
		s.wait = wire.RoomWait{Since: config.TimeOf(s.Peers.ClusterTime()), Bytes: int64(s.data.Len())}
		s.hope = hope{firmAt: s.fullSince}
		if s.room.join(&s.wait) > maxWaitingForRoom {
			if !s.room.quiet() {
				return fmt.Errorf("%w: too many writes are waiting for room", ErrUnavailable)
			}
			return s.errFull()
		}
		if s.onWait != nil {
			s.onWait()
		}
	}
	s.room.noteRoom(&s.wait, s.roomOfQuorum())
	hopeless := s.hope.endsAt(s.room.lastWord(s.wait.Since))
	now := s.Runtime.Elapsed()
	switch {
	case s.lastTry:
		return s.errFull()
	case now-s.fullSince >= s.room.patience(s.fullSince):
		return s.errFull()
	case hopeless:
		s.lastTry = true // the refusal may be older than the last release
		s.sendMissing()
	case now >= s.restUntil:
		s.sendMissing()
	}
	return nil
}

// roomOfQuorum returns the room that a quorum of the group's holders have, by their last word.
func (s *staging) roomOfQuorum() int64 {
	var rooms []int64
	for _, id := range s.group.Holders[:config.Copies] {
		rooms = append(rooms, max(s.Peers.Health(id, wire.WritingBytes).Room, 0))
	}
	slices.Sort(rooms)
	return rooms[len(rooms)-config.Quorum]
}

func (s *staging) endWaitForRoom() {
	if s.fullSince != 0 {
		s.room.leave(&s.wait)
		s.fullSince, s.lastTry, s.wait = 0, false, wire.RoomWait{}
	}
}

func (s *staging) errFull() error { return fmt.Errorf("%w: %w", ErrFull, s.problem) }
