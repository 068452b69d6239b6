package groups

import (
	"math"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// This file tells operators what coding saves, what it has yet to do, and how repair is getting on.

// describeStorage sums up the groups.
func (t *Tracker) describeStorage(c *config.Config, groups []Group, alive, level func(config.ServerID) bool) api.Storage {
	chosen := t.chosen.Load()
	s := api.Storage{Code: chosen.code.String(), WhyCopies: chosen.whyNone, FailuresTolerated: config.Copies - 1, Repair: t.repair.describe()}
	now, weakest := t.term.Rt.Elapsed(), math.MaxInt
	for _, g := range groups {
		s.FileBytes += g.fileBytes()
		s.CodedBytes += g.fileBytes() - g.CopyBytes
		for _, id := range g.Members() {
			s.StoredBytes += g.On(id).Bytes
		}
		if g.Bytes > 0 {
			// Holders that each lack a few pieces seldom lack the same ones.
			weakest = min(weakest, max(g.margin(g.sound(level, now)), min(g.margin(alive), 0)))
		}
		if g.ShardBytes > 0 && (s.CodedFailuresTolerated == nil || g.codedMargin(alive) < *s.CodedFailuresTolerated) {
			margin := g.codedMargin(alive)
			s.CodedFailuresTolerated = &margin
		}
		s.WideGroups += core.OneIf(g.IsWide())
		var bytes int64
		var overdue time.Duration
		longest := &s.Overdue
		switch {
		case !g.IsWide() && !chosen.code.IsZero():
			bytes, overdue = g.Bytes, t.heldFor(g, now)-c.Settings.CodingAge()
			s.NarrowGroups += core.OneIf(overdue > 0)
			if overdue+c.Settings.CodingAge() == forEver {
				s.AgeUnknown, overdue = true, max(now-t.term.Began-c.Settings.CodingAge(), 1)
			}
		case g.IsWide() && c.Settings.Code != config.NoCode:
			bytes, overdue = g.backlog(now, c.Settings.CodingAge())
			if !c.Codes(g.Group) {
				s.PausedGroups++
				longest = &s.PausedOverdue
			}
		}
		if overdue > 0 {
			s.BacklogBytes += bytes
			*longest = max(*longest, overdue)
		}
	}
	if weakest < math.MaxInt {
		s.FailuresTolerated = weakest
	}
	return s
}

// fileBytes is the size of the group's blobs.
func (g Group) fileBytes() int64 { return g.CopyBytes + g.ShardBytes*int64(g.Code.K) }

// backlog returns about how much of a wide group is due for coding, and for how long its oldest such blob has been.
func (g Group) backlog(now, codeAfter time.Duration) (bytes int64, overdue time.Duration) {
	for _, r := range g.holdings {
		if r.OldestCopy > 0 && slices.Contains(g.Holders[:config.Copies], r.server) {
			bytes, overdue = max(bytes, r.DueBytes), max(overdue, r.OldestCopy+now-r.heard-codeAfter)
		}
	}
	return bytes, overdue
}

// repairMemory is how long repair's rate remembers: what was done this long ago counts for a third.
const repairMemory = time.Minute

// repairMeter follows how much the holders have yet to fetch or rebuild.
type repairMeter struct {
	mu         sync.Mutex
	left       int64
	at         time.Duration
	done, took float64 // in bytes and seconds since there was last nothing to do, both fading with time
}

func (r *repairMeter) note(left int64, now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.left == 0 {
		r.done, r.took = 0, 0
	} else {
		fade := math.Exp(-float64(now-r.at) / float64(repairMemory))
		r.done, r.took = r.done*fade+float64(max(r.left-left, 0)), r.took*fade+(now-r.at).Seconds()
	}
	r.left, r.at = left, now
}

func (r *repairMeter) describe() api.Repair {
	r.mu.Lock()
	defer r.mu.Unlock()
	repair := api.Repair{BytesLeft: r.left}
	if r.left > 0 && r.done >= r.took && r.took > 0 {
		rate := r.done / r.took
		repair.BytesPerSecond = int64(rate)
		repair.TimeLeft = time.Duration(min(float64(r.left)/rate, forEver.Seconds()) * float64(time.Second))
	}
	return repair
}

// bytesToRepair returns what the holders that are up have yet to get, and what the slots of those that are gone held.
func (m *slotMover) bytesToRepair() (bytes int64) {
	for _, g := range m.groups {
		for slot, id := range g.Holders {
			switch {
			case m.isGone(id):
				bytes += g.rowBytes(slot / config.Copies)
			case !g.IsComplete() && m.Health[id] == place.Up && g.On(id).Finished != g.Epoch && slices.Index(g.Holders, id) == slot:
				bytes += max(g.bytesFor(id)-g.On(id).Bytes, 0)
			}
		}
	}
	return bytes
}
