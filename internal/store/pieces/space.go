package pieces

import (
	"fmt"
	"time"
)

// maxExtents is the most extents that one piece takes. Each may cost a reader a seek.
const maxExtents = 2

// space says which pages may be written. A page that no piece has is in exactly one of these places, or with the
// writer or the eraser. It moves from pinned to warm, and from there to a new piece or, once punched, to cold.
type space struct {
	// started is false during recovery, whose replay may free a page and take it again. All that it leaves free is cold.
	started bool
	// pinned were freed by durable drops, oldest first, and may still have readers.
	pinned []pinnedExtents
	// warm pages still have their blocks and old bytes. Overwriting them is the cheapest write.
	warm *extentSet
	// cold pages are holes, or lie beyond the end of a file.
	cold *extentSet
	// punching counts the warm pages that are being punched.
	punching page

	// unerased is true if pages have turned warm since the eraser's last pass began. The first were freed at warmSince.
	unerased  bool
	warmSince time.Duration
	// erasing is true during a pass, whose first pages were freed at passSince. That of a start counts from the start.
	erasing   bool
	passSince time.Duration

	// retiring is as in the index. vacated is set once no group has a part here, nor can get one.
	retiring, vacated bool

	// A device that has refused a write is not believed for a while. Until doubtUntil it takes only what has been freed since.
	doubtUntil time.Duration
	freedSince int64
	// logRefused is true from when the device refuses a commit until one succeeds. logRefusals counts those refusals.
	logRefused  bool
	logRefusals int
	startWaits  int
	indexWaits  int // the index's writes that wait for room

	free, capacity int64 // of the device
	reserve, slack int64
	stored         int64 // the Bytes of all groups
}

type pinnedExtents struct {
	extents []extent
	freedAt time.Duration
	// lastCall is the last call that may have seen a row that led here.
	lastCall uint64
}

// room returns how many more bytes pieces may take. Warm pages count, since a short disk punches them at once.
func (s *space) room() int64 {
	if s.retiring || s.vacated {
		return 0
	}
	room := s.free + (s.warm.pages + s.punching).bytes() - s.reserve
	if s.doubtUntil != 0 {
		room = min(room, s.freedSince)
	}
	return max(room, 0)
}

func (s *space) noteRefusal(now time.Duration) { s.doubtUntil, s.freedSince = now+doubtFor, 0 }

// allocate returns nil if the disk is full, or if its room is all in warm pages that are too scattered.
func (s *space) allocate(pages page) []extent {
	if pages.bytes() > s.room() {
		return nil
	}
	if extents := s.warm.take(pages, maxExtents); extents != nil {
		s.freedSince -= pages.bytes()
		return extents
	}
	if s.free+s.punching.bytes()-pages.bytes() < s.reserve {
		return nil
	}
	extents := s.cold.take(pages, maxExtents)
	s.free -= totalPages(extents).bytes()
	s.freedSince -= totalPages(extents).bytes()
	return extents
}

func (s *space) release(extents []extent, freedAt time.Duration) {
	for _, e := range extents {
		if !s.warm.add(e) {
			panic(fmt.Sprintf("%+v was freed twice", e))
		}
	}
	s.freedSince += totalPages(extents).bytes()
	if !s.unerased {
		s.unerased, s.warmSince = true, freedAt
	}
}

// unpin releases what no call from oldestCall on can have seen.
func (s *space) unpin(oldestCall uint64) (released bool) {
	for len(s.pinned) > 0 && s.pinned[0].lastCall < oldestCall {
		s.release(s.pinned[0].extents, s.pinned[0].freedAt)
		s.pinned, released = s.pinned[1:], true
	}
	return released
}

// hasExcess reports whether warm pages should go back to the file system now, whatever their age.
// Together with the pieces' padding, they may take a tenth of the pieces' bytes.
func (s *space) hasExcess(used page) bool {
	if s.free < s.reserve+s.reserve/4 || s.doubtUntil != 0 {
		return s.warm.pages > 0
	}
	return s.warm.pages.bytes() > max(s.stored+s.stored/10-used.bytes(), 0)+s.slack
}

// oldestUnerased returns when the first of the pages that may still have old bytes was freed.
func (s *space) oldestUnerased() (freedAt time.Duration, found bool) {
	switch {
	case s.erasing:
		return s.passSince, true
	case s.unerased:
		return s.warmSince, true
	case len(s.pinned) > 0:
		return s.pinned[0].freedAt, true
	}
	return 0, false
}
