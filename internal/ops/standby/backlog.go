package standby

import (
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// backlog dates the buckets that a standby has yet to delete, create or give their mode. Each takes a few looks, so while
// the source's buckets keep changing, no one look finds the teams whole. It is never changed.
type backlog struct {
	// looked is when the last look began that found no break.
	looked time.Time
	// since has, for each such bucket, when the last look began that found nothing to do about it.
	since map[pendingBucket]time.Time
}

// pendingBucket has the standby's id if the bucket is gone, and otherwise the source's.
type pendingBucket struct {
	id   record.BucketID
	gone bool
}

// after returns the backlog once a look has found t, and a time as of which the standby has the source's teams, or zero.
func (b backlog) after(t *teams, began time.Time) (next backlog, until time.Time) {
	if t.Break == config.Broken {
		return b, until
	}
	next, oldest := backlog{began, map[pendingBucket]time.Time{}}, began
	note := func(bucket pendingBucket) {
		since, isOld := b.since[bucket]
		if !isOld {
			since = b.looked
		}
		next.since[bucket], oldest = since, earlier(oldest, since)
	}
	for _, gone := range t.Gone {
		note(pendingBucket{gone.ID, true})
	}
	for _, id := range t.Unsettled {
		note(pendingBucket{id, false})
	}
	if t.Carried {
		until = oldest
	}
	return next, until
}
