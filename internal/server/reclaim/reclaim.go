// Package reclaim forgets what no request can need any more: superseded and orphaned blobs, tombstones and promises
// (rule 7). Dropping a route's records when its floor rises is the owner's part.
//
// Each pass acts on the config and the log as they stood a grace period ago. That lets slow requests end undisturbed.
// It adds no safety: the marks refuse whatever is slower still.
package reclaim

import (
	"log/slog"
	"sync"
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
	tick           = 500 * time.Millisecond
	pageSize       = 256
	confirmers     = 4
	confirmTimeout = time.Second
)

// Options are the parts of a booted server that reclaiming needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Store   *records.Store
	Feed    *feed.Feed
	Owner   *owner.Owner
	Self    config.ServerID
	// Confirmed reads a key by rule 4.
	Confirmed func(record.Key, time.Duration) (record.Record, error)
	// Expired and Tidy are coord.Coordinator's.
	Expired func(record.UploadID, *record.Record) bool
	Tidy    func(record.BucketID, record.Upload) error
	Log     *slog.Logger
}

// pass is one walk over the garbage.
type pass struct {
	Options
	aged     *config.Config
	agedHead record.Seq

	mu sync.Mutex
	// By the routes of the aged config: those whose marks have been raised, and why others could not be read.
	marked      map[config.RouteID]bool
	unreachable map[config.RouteID]error
}

// raiseMark comes before anything of a key is dropped under its route's floor.
func (p *pass) raiseMark(k record.Key, r *config.Route) error {
	p.mu.Lock()
	marked := p.marked[r.ID]
	p.mu.Unlock()
	if marked {
		return nil
	}
	if err := p.Owner.RaiseMark(k, r.Floor()); err != nil {
		return err
	}
	// If the route has been split since, that was the mark of only one part.
	whole := p.Feed.Current().Route(r.ID) != nil
	p.mu.Lock()
	defer p.mu.Unlock()
	p.marked[r.ID] = whole
	return nil
}

// read returns a key's confirmed record. A route that fails is left for the next pass, so that it holds up no other.
func (p *pass) read(k record.Key, r *config.Route) (confirmed record.Record, err error) {
	p.mu.Lock()
	err = p.unreachable[r.ID]
	p.mu.Unlock()
	if err != nil {
		return confirmed, err
	}
	if confirmed, err = p.Confirmed(k, confirmTimeout); err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.unreachable[r.ID] = err
	}
	return confirmed, err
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
			p := &pass{
				Options: o, aged: o.Feed.Current(), agedHead: o.Owner.LogEnd(),
				marked: map[config.RouteID]bool{}, unreachable: map[config.RouteID]error{},
			}
			if !o.sleepGrace(0) {
				return
			}
			for _, step := range []func() error{p.forgetTombstones, p.dropBlobs} {
				if err := step(); err != nil {
					o.Log.Error("reclaiming space failed", "error", err)
				}
			}
		}
	})
}

// forgetTombstones drops the tombstones and promises from before each route's floor.
func (p *pass) forgetTombstones() error {
	for from, seen := (record.Key{}), pageSize; seen == pageSize && !p.Tasks.Stopped(); {
		var keys []record.Key
		seen = 0
		if err := p.Owner.Tombstones(from, func(k record.Key, needed record.WindowNum) bool {
			if r := p.aged.RouteOf(k); r != nil && needed <= r.Floor() {
				keys = append(keys, k)
			}
			from, seen = k.Next(), seen+1
			return seen < pageSize
		}); err != nil {
			return err
		}
		if err := p.Owner.Forget(keys, p.aged); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) dropBlobs() error {
	for from, more := (record.Key{}), true; more && !p.Tasks.Stopped(); {
		var page []owner.LooseBlob
		more = false
		// A page ends between keys, since the walk resumes from a key.
		if err := p.Owner.Chunks().Loose(from, func(b owner.LooseBlob) bool {
			more = len(page) >= pageSize && b.Key != from
			if !more {
				page = append(page, b)
			}
			from = b.Key
			return !more
		}); err != nil {
			return err
		}
		var keys [][]owner.LooseBlob
		for _, b := range page {
			if b.Since > p.agedHead {
				continue
			}
			if len(keys) == 0 || keys[len(keys)-1][0].Key != b.Key {
				keys = append(keys, nil)
			}
			keys[len(keys)-1] = append(keys[len(keys)-1], b)
		}
		env.Each(p.Runtime, keys, confirmers, func(blobs []owner.LooseBlob) {
			if err := p.dropOfKey(blobs); err != nil {
				p.Log.Debug("blobs kept for now", "bucket", blobs[0].Key.Bucket, "key", blobs[0].Key.Name, "error", err)
			}
		})
	}
	return nil
}

// dropOfKey drops those of one key's loose blobs that rule 7 allows.
func (p *pass) dropOfKey(blobs []owner.LooseBlob) error {
	key := blobs[0].Key
	e, err := p.Owner.LocalEntry(key, false)
	if err != nil || p.Tasks.Stopped() {
		return err
	}
	j := judge{pass: p, key: key, mine: e.Record, route: p.aged.RouteOf(key)}
	for _, b := range blobs {
		drop, err := j.mayDrop(b)
		if err == nil && drop {
			err = p.Owner.Chunks().DropBlob(b, e.Record.Version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
