// Package reclaim forgets what no request can need any more. That includes the parts of ended uploads.
// Dropping a route's records when its floor rises is the owner's part.
//
// Blobs go by notes (rule B4): an owner writes one when a record with blobs is displaced, and the sweep when it cannot
// find a piece live (rule B5). One loop takes the notes that have waited out grace, asks the owners about them, and
// tells the members to drop those that the verdicts in verdict.go call dead.
//
// Tombstones and promises go by floors (rule 7). Each pass acts on the config as it stood a grace period ago, which lets
// slow requests end undisturbed. That adds no safety: the marks refuse whatever is slower still.
package reclaim

import (
	"log/slog"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

const (
	// tick is the least time between passes, and how soon a change to the grace period is noticed.
	tick     = 500 * time.Millisecond
	pageSize = 256
)

// Options are the parts of a booted server that reclaiming needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Peers   *peers.Peers
	Pieces  *pieces.Store
	Feed    *feed.Feed
	Owner   *owner.Owner
	Self    config.ServerID
	// Confirmed reads a key by rule 4.
	Confirmed func(record.Key, time.Duration) (record.Record, error)
	// Expired and Tidy are object.Service's.
	Expired func(record.UploadID, *record.Record) bool
	Tidy    func(record.BucketID, record.Upload) error
	Log     *slog.Logger
}

// sleepTick waits for a tick, or less under a short erase-within. It reports whether the server is still running.
func (o Options) sleepTick() bool {
	return o.Tasks.Sleep(min(tick, o.Feed.Current().Settings.LongestGrace()/4))
}

// sleepGrace waits for the grace period, or for least if that is longer. It reports whether the server is still running.
func (o Options) sleepGrace(least time.Duration) bool {
	for began := o.Runtime.Elapsed(); o.sleepTick(); {
		if o.Runtime.Elapsed()-began >= max(least, o.Feed.Current().Settings.GracePeriod()) {
			return true
		}
	}
	return false
}

// Reclaimer is safe for concurrent use.
type Reclaimer struct {
	Options
	calls    caller
	grace    grace
	progress progress
}

// New returns a Reclaimer that has not started.
func New(o Options) *Reclaimer {
	r := &Reclaimer{Options: o, calls: caller{peers: o.Peers, silent: map[config.ServerID]bool{}}}
	r.HearRoomy(true) // until the controller has had time to answer
	r.grace.ended.Store(new(owner.NoteID))
	r.progress.start(o.Owner.NoteClock())
	return r
}

// Start begins reclaiming in the background.
func (r *Reclaimer) Start() {
	o := r.Options
	o.Tasks.Go((&releaser{Reclaimer: r}).run)
	o.Tasks.Go((&sweeper{Reclaimer: r}).run)
	o.Tasks.Go(r.walkUploads)
	o.Tasks.Go(func() {
		for {
			began, aged := o.Owner.NoteClock(), o.Feed.Current()
			if !o.sleepGrace(0) {
				return
			}
			if err := o.forgetTombstones(aged); err != nil {
				o.Log.Error("reclaiming space failed", "error", err)
			} else {
				r.progress.forgotten.Store(int64(began))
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
