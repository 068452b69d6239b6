package pieces

import (
	"fmt"
	"time"
)

// maxExtents is the most extents that one piece takes. Each may cost a reader a seek.
const maxExtents = 2

// space is a bounded part of the free pages, which the index has in full. A page is in at most one of its sets.
// A dropped piece's pages are busy while it may have readers, and then warm. From there they go to a new piece or, once punched, to cold.
type space struct {
	// started is false during recovery, whose replay may free a page and take it again.
	started bool
	// busy pages are free in the index, and yet in use: pinned, being punched, or written and not yet committed.
	busy *extentSet
	// pinned were freed by durable drops, oldest first, and may still have readers.
	pinned []pinnedExtents
	// warm pages still have their blocks and old bytes. Overwriting them is the cheapest write.
	// Beyond limit extents the eraser punches the smallest. If it falls as far behind again, freed pages become strays.
	warm *extentSet
	// cold pages are holes, strays, or lie beyond the end of a file. Beyond limit extents the smallest are forgotten.
	cold  *extentSet
	limit int
	// punching counts the warm pages that are being punched.
	punching page

	// Each says whether some free pages may still have old bytes, and since when. Strays are such pages that are not warm:
	// only a pass over the whole index finds them. After a crash any free page may be one. erasing is for the pass that is under way.
	unerased, strays, erasing debt
	// left is what the last run listed as unerased when it stopped, and leftover the debt for that. Once started, only the eraser changes left.
	left     []extent
	leftover debt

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

// debt is the erasing that is owed for pages of which the first were freed at since.
type debt struct {
	owed  bool
	since time.Duration
}

func (d *debt) add(freedAt time.Duration) {
	if !d.owed || freedAt < d.since {
		*d = debt{true, freedAt}
	}
}

func newSpace() space { return space{busy: newExtentSet(), warm: newExtentSet(), cold: newExtentSet()} }

type pinnedExtents struct {
	extents []extent
	freedAt time.Duration
	// lastCall is the last call that may have seen a row that led here.
	lastCall uint64
}

// room returns how many more bytes pieces may take. Warm pages count, since a short disk punches them at once.
func (s *space) room() int64 { return s.roomWith(0) }

// roomWith is room with so much of the reserve.
func (s *space) roomWith(spare int64) int64 {
	if s.retiring || s.vacated {
		return 0
	}
	room := s.free + (s.warm.pages + s.punching).bytes() - s.reserve + spare
	if s.doubtUntil != 0 {
		room = min(room, s.freedSince)
	}
	return max(room, 0)
}

func (s *space) noteRefusal(now time.Duration) { s.doubtUntil, s.freedSince = now+doubtFor, 0 }

// allocate returns nil if the disk is full, or if its room is all in warm pages that are too scattered.
func (s *space) allocate(pages page, spare int64) []extent {
	if pages.bytes() > s.roomWith(spare) {
		return nil
	}
	if extents := s.warm.take(pages, maxExtents); extents != nil {
		s.freedSince -= pages.bytes()
		s.hold(extents...)
		return extents
	}
	if s.free+s.punching.bytes()-pages.bytes() < s.reserve-spare {
		return nil
	}
	extents := s.cold.take(pages, maxExtents)
	s.free -= totalPages(extents).bytes()
	s.freedSince -= totalPages(extents).bytes()
	s.hold(extents...)
	return extents
}

func (s *space) hold(extents ...extent) {
	for _, e := range extents {
		if !s.busy.add(e) {
			panic(fmt.Sprintf("%+v has two users", e))
		}
	}
}

func (s *space) letGo(extents ...extent) {
	for _, e := range extents {
		if !s.busy.remove(e) {
			panic(fmt.Sprintf("%+v was given up twice", e))
		}
	}
}

// release makes busy pages warm.
func (s *space) release(extents []extent, freedAt time.Duration) {
	s.letGo(extents...)
	for _, e := range extents {
		if s.warm.count() >= 2*s.limit {
			s.strays.add(freedAt)
			continue
		}
		if !s.warm.add(e) {
			panic(fmt.Sprintf("%+v was freed twice", e))
		}
		s.unerased.add(freedAt)
	}
	s.freedSince += totalPages(extents).bytes()
}

// remember makes free pages cold that are neither warm nor busy.
func (s *space) remember(e extent) {
	s.cold.include(e)
	for s.cold.count() > s.limit {
		smallest, _ := s.cold.bySize.Min()
		s.cold.delete(smallest)
	}
}

// known counts the free pages that are in memory.
func (s *space) known() page { return s.busy.pages + s.warm.pages + s.cold.pages }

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
	return s.warm.count() > s.limit || s.warm.pages.bytes() > max(s.stored+s.stored/10-used.bytes(), 0)+s.slack
}

// oldestUnerased returns when the first of the pages that may still have old bytes was freed.
func (s *space) oldestUnerased() (freedAt time.Duration, found bool) {
	var all debt
	for _, d := range []debt{s.unerased, s.strays, s.leftover, s.erasing} {
		if d.owed {
			all.add(d.since)
		}
	}
	if len(s.pinned) > 0 {
		all.add(s.pinned[0].freedAt)
	}
	return all.since, all.owed
}
