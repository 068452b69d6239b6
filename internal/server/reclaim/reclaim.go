// Package reclaim forgets what no request can need any more: tombstones and promises (rule 7), and
// the parts of ended uploads. Dropping a route's records when its floor rises is the owner's part.
//
// Each pass acts on the config as it stood a grace period ago. That lets slow requests end undisturbed.
// It adds no safety: the marks refuse whatever is slower still.
package reclaim

import (
	"log/slog"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
)

const (
	// tick is the least time between passes, and how soon a change to the grace period is noticed.
	// An erase-within of seconds shortens it.
	tick     = 500 * time.Millisecond
	pageSize = 256
)

// Options are the parts of a booted server that reclaiming needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Store   *records.Store
	Feed    *feed.Feed
	Owner   *owner.Owner
	Self    config.ServerID
	// Expired and Tidy are coord.Coordinator's.
	Expired func(record.UploadID, *record.Record) bool
	Tidy    func(record.BucketID, record.Upload) error
	Log     *slog.Logger
}

// sleepGrace waits for the grace period, or for least if that is longer. It reports whether the server is still running.
func (o Options) sleepGrace(least time.Duration) bool {
	for began := o.Runtime.Elapsed(); o.Tasks.Sleep(min(tick, o.Feed.Current().Settings.LongestGrace()/4)); {
		if o.Runtime.Elapsed()-began >= max(least, o.Feed.Current().Settings.GracePeriod()) {
			return true
		}
	}
	return false
}

// Start begins reclaiming in the background.
func Start(o Options) {
	o.Tasks.Go(func() { walkUploads(o) })
	o.Tasks.Go(func() {
		for {
			aged := o.Feed.Current()
			if !o.sleepGrace(0) {
				return
			}
			if err := o.forgetTombstones(aged); err != nil {
				o.Log.Error("reclaiming space failed", "error", err)
			}
		}
	})
}

// forgetTombstones drops the tombstones and promises from before each route's floor.
func (o Options) forgetTombstones(aged *config.Config) error {
	for from, seen := (record.Key{}), pageSize; seen == pageSize && !o.Tasks.Stopped(); {
		var keys []record.Key
		seen = 0
		if err := o.Owner.Tombstones(from, func(k record.Key, needed record.WindowNum) bool {
			if r := aged.RouteOf(k); r != nil && needed <= r.Floor() {
				keys = append(keys, k)
			}
			from, seen = k.Next(), seen+1
			return seen < pageSize
		}); err != nil {
			return err
		}
		if err := o.Owner.Forget(keys, aged); err != nil {
			return err
		}
	}
	return nil
}
