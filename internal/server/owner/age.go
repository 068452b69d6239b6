package owner

import (
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/record"
)

// clockRateError is the share by which an owner understates an age, since its clock may run faster than the
// coordinator's. Real clocks differ by under a thousandth.
const clockRateError = 64

// changeTimes says when this server last took a record of each key, by its monotonic clock. Keys share slots, so a
// time can be too recent, and is never too old.
type changeTimes [1 << 17]atomic.Int64

func (c *changeTimes) slot(k record.Key) *atomic.Int64 {
	return &c[(xxhash.Sum64String(k.Name)+uint64(k.Bucket))%uint64(len(c))]
}

// noteChange must come before a record is handed to the store. The caller holds the lock.
func (o *Owner) noteChange(k record.Key) { o.changed.slot(k).Store(int64(o.Runtime.Elapsed())) }

// age returns a reply's Age. It must be called after the record has been read.
func (o *Owner) age(k record.Key, a *admission) time.Duration {
	age := o.Runtime.Elapsed() - max(time.Duration(o.changed.slot(k).Load()), a.floorSince)
	return max(age-age/clockRateError, 0)
}
