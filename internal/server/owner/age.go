package owner

import (
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/record"
)

// clockRateError is the share by which an owner understates an age, since its clock may run faster than the
// coordinator's. Real clocks differ by under a thousandth.
const clockRateError = 64

// changeTimes says when this server last took a record of each key, by its monotonic clock. A time is never too old.
// It is too recent only once changesPerSet other keys of the same set have changed since, or one with the same tag.
type changeTimes [1 << 13]changeSet

const changesPerSet = 16

// changeSet has the last changes among the keys that share it. No time in it ever falls, and the oldest makes way.
// So the oldest is no older than any change that has been forgotten.
type changeSet struct {
	mu    sync.Mutex
	tags  [changesPerSet]uint32
	times [changesPerSet]time.Duration
}

func (c *changeTimes) setOf(k record.Key) (_ *changeSet, tag uint32) {
	const spread = 0x9e3779b97f4a7c15 // so that the bucket changes the tag too
	hash := xxhash.Sum64String(k.Name) + uint64(k.Bucket)*spread
	return &c[hash%uint64(len(c))], uint32(hash >> 32)
}

// find returns the place of a tag, or else that of the oldest change.
func (s *changeSet) find(tag uint32) int {
	if i := slices.Index(s.tags[:], tag); i >= 0 {
		return i
	}
	return slices.Index(s.times[:], slices.Min(s.times[:]))
}

func (c *changeTimes) note(k record.Key, now time.Duration) {
	s, tag := c.setOf(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	i := s.find(tag)
	s.tags[i], s.times[i] = tag, max(s.times[i], now)
}

func (c *changeTimes) last(k record.Key) time.Duration {
	s, tag := c.setOf(k)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.times[s.find(tag)]
}

// noteChange must come before a record is handed to the store. The caller holds the lock.
func (o *Owner) noteChange(k record.Key) { o.changed.note(k, o.Runtime.Elapsed()) }

// age returns a reply's Age. It must be called after the entry has been read. A record from before the request's floor,
// or none at all, is no younger than that floor, however many other keys have changed since.
func (o *Owner) age(e *record.Entry, floor record.WindowNum, a *admission) time.Duration {
	since := a.floorSince
	if e.Record.Stamp >= floor {
		since = max(since, o.changed.last(e.Key))
	}
	age := o.Runtime.Elapsed() - since
	return max(age-age/clockRateError, 0)
}
