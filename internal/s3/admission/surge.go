package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/sys/turns"
)

const (
	tick = 50 * time.Millisecond
	// A line's recent work is that of the last few ticks, and its usual work that of the last half minute.
	recentTicks, usualTicks = 4, 600
	// A line surges if its odds among the recent work are surge times its usual odds, and it has over 1/notable of that work.
	surge, notable = 3, 32
	// Others are calling until they have been silent for this long.
	silence    = 500 * time.Millisecond
	negligible = 1e-4
	// habitSlots are shared by hash, which keeps the state constant in size.
	habitSlots = 4096
)

// habit is the work that some lines have had, for each tick.
type habit struct {
	recent, usual float64
	heard         time.Duration // when the last tick with any work ended
}

// hasRisen compares odds and not shares, so that it also finds a line that was large already.
func (h *habit) hasRisen(all habit) bool {
	odds := func(part, whole float64) float64 { return part / (whole - part + negligible) }
	return h.recent > all.recent/notable && odds(h.recent, all.recent) > surge*odds(h.usual, all.usual)
}

// surges finds the lines that have suddenly become most of a server's work, while others are calling.
//
// Taking turns does not protect those others: their calls start at once, and then wait for a full core at each step and each peer.
type surges struct {
	slots [habitSlots]struct {
		work     atomic.Int64 // in this tick
		rerouted atomic.Bool
		surging  atomic.Bool
	}
	// least is the work for each tick that is never a surge.
	least float64
	// The tick ends when it is due, or once the sudden work has run out. A crowd could fill the cores in less than a tick.
	due, sudden atomic.Int64
	// held is set while the surges are made to wait. Their work then does not become usual.
	held atomic.Bool
	// usual is the work that the surging lines usually have, for each second.
	usual atomic.Int64

	mu     sync.Mutex
	habits [habitSlots]habit
}

// count reports whether a call is part of a surge.
func (s *surges) count(c Call, now time.Duration) bool {
	slot := &s.slots[c.Line%habitSlots]
	isSudden := !slot.surging.Load() && s.sudden.Add(-int64(c.Work)) < 0
	if due := s.due.Load(); (int64(now) >= due || isSudden) && s.due.CompareAndSwap(due, int64(now+tick)) {
		s.endTick(min(time.Duration(due), now), now)
	}
	if c.Rerouted {
		slot.rerouted.Store(true)
	}
	return s.add(c.Line, c.Work)
}

// adopt makes the present surges usual.
func (s *surges) adopt() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.habits {
		if s.slots[i].surging.Swap(false) {
			s.habits[i].usual = max(s.habits[i].usual, s.habits[i].recent)
		}
	}
}

func (s *surges) has(line uint64) bool { return s.slots[line%habitSlots].surging.Load() }

// add is count for work that has been done.
func (s *surges) add(line uint64, work turns.Work) bool {
	slot := &s.slots[line%habitSlots]
	slot.work.Add(int64(work))
	return slot.surging.Load()
}

func (s *surges) endTick(due, now time.Duration) {
	ticks := 1 + float64(now-due)/float64(tick)
	s.mu.Lock()
	defer s.mu.Unlock()
	var all habit
	toRecent, toUsual, isHeld := min(ticks/recentTicks, 1), min(ticks/usualTicks, 1), s.held.Load()
	for i := range s.habits {
		h, slot := &s.habits[i], &s.slots[i]
		var work float64
		if slot.work.Load() > 0 {
			work, h.heard = float64(slot.work.Swap(0))/ticks, due
		}
		h.recent = fade(h.recent, work, toRecent)
		if !isHeld || !slot.surging.Load() {
			h.usual = fade(h.usual, work, toUsual)
		}
		all.recent, all.usual = all.recent+h.recent, all.usual+h.usual
	}
	s.sudden.Store(int64(recentTicks * max(all.recent, s.least)))
	s.judge(all, now)
}

// fade moves a mean towards a value. It ends at zero, since arithmetic on ever smaller numbers becomes slow.
func fade(mean, value, by float64) float64 {
	mean += (value - mean) * by
	if mean < negligible {
		return 0
	}
	return mean
}

func (s *surges) judge(all habit, now time.Duration) {
	var risen []int
	theirs, othersCall := 0.0, false
	for i := range s.habits {
		h, slot := &s.habits[i], &s.slots[i]
		// What a bucket sent here before its route changed hands says nothing of what it sends in all.
		if slot.rerouted.Load() && slot.rerouted.Swap(false) && !slot.surging.Load() {
			h.usual = max(h.usual, all.usual*h.recent/(all.recent+negligible))
		} else if h.hasRisen(all) {
			risen, theirs = append(risen, i), theirs+h.recent
			continue
		}
		othersCall = othersCall || h.recent > 0 && now-h.heard < silence
		if slot.surging.Load() {
			slot.surging.Store(false)
		}
	}
	usual := 0.0
	for _, i := range risen {
		slot := &s.slots[i]
		usual += s.habits[i].usual
		slot.surging.Store(othersCall && (theirs > max(all.recent/2, s.least) || slot.surging.Load()))
	}
	s.usual.Store(int64(usual / tick.Seconds()))
}
