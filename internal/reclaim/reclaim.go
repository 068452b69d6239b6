// Package reclaim forgets what no request can need any more: superseded and orphaned blobs, tombstones and promises
// (rule 7). Dropping a route's records when its floor rises is the owner's part.
//
// Each pass acts on the config and the log as they stood a grace period ago. That lets slow requests end undisturbed.
// It adds no safety: the marks refuse whatever is slower still.
package reclaim

import (
	"log/slog"
	"slices"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/feed"
	"baton.example/baton/internal/owner"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/store"
)

const (
	// tick is the least time between passes, and how soon a change to the grace period is noticed.
	tick           = 500 * time.Millisecond
	pageSize       = 256
	confirmers     = 4
	confirmTimeout = time.Second
)

// Options are the parts of a booted server that reclaiming needs.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Store   *store.Store
	Feed    *feed.Feed
	Owner   *owner.Owner
	Self    config.ServerID
	// Confirmed reads a key by rule 4.
	Confirmed func(record.Key, time.Duration) (record.Record, error)
	Log       *slog.Logger
}

// pass is one walk over the garbage.
type pass struct {
	Options
	aged     *config.Config
	agedHead record.Seq
}

// Start begins reclaiming in the background.
func Start(o Options) {
	o.Tasks.Go(func() {
		for {
			p := &pass{Options: o, aged: o.Feed.Current(), agedHead: o.Store.Head().Seq}
			for began := o.Runtime.Elapsed(); ; {
				if !o.Tasks.Sleep(tick) {
					return
				}
				if o.Runtime.Elapsed()-began >= o.Feed.Current().Settings.Grace {
					break
				}
			}
			for _, step := range []func() error{p.forgetLitter, p.dropBlobs} {
				if err := step(); err != nil {
					o.Log.Error("reclaiming space failed", "error", err)
				}
			}
		}
	})
}

// forgetLitter drops the tombstones and promises from before each route's floor.
func (p *pass) forgetLitter() error {
	for from, seen := (record.Key{}), pageSize; seen == pageSize && !p.Tasks.Stopped(); {
		var keys []record.Key
		seen = 0
		if err := p.Store.Litter(from, func(k record.Key, needed record.WindowNum) bool {
			if r := p.aged.RouteOf(k); r != nil && needed <= r.Floor() {
				keys = append(keys, k)
			}
			from, seen = k.Next(), seen+1
			return seen < pageSize
		}); err != nil {
			return err
		}
		for _, k := range keys {
			r := p.aged.RouteOf(k)
			if err := p.Owner.RaiseMark(k, r.Floor()); err != nil {
				return err
			}
			if err := p.Store.Forget(k, r.Floor()); err != nil {
				return err
			}
		}
		// The journal's queue stays short however many tombstones there are.
		if len(keys) > 0 {
			if err := p.Store.Submit(store.Batch{}).Wait(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *pass) dropBlobs() error {
	for from, more := (record.Key{}), true; more && !p.Tasks.Stopped(); {
		var page []store.LooseBlob
		more = false
		// A page ends between keys, since the walk resumes from a key.
		if err := p.Store.Loose(from, func(b store.LooseBlob) bool {
			if more = len(page) >= pageSize && b.Key != from; !more {
				page = append(page, b)
			}
			from = b.Key
			return !more
		}); err != nil {
			return err
		}
		var keys [][]store.LooseBlob
		for _, b := range page {
			if b.Since > p.agedHead {
				continue
			}
			if len(keys) == 0 || keys[len(keys)-1][0].Key != b.Key {
				keys = append(keys, nil)
			}
			keys[len(keys)-1] = append(keys[len(keys)-1], b)
		}
		env.Each(p.Runtime, keys, confirmers, func(blobs []store.LooseBlob) {
			if err := p.dropOfKey(blobs); err != nil {
				p.Log.Debug("blobs kept for now", "bucket", blobs[0].Key.Bucket, "key", blobs[0].Key.Name, "error", err)
			}
		})
	}
	return nil
}

// dropOfKey drops those of one key's loose blobs that rule 7 allows.
func (p *pass) dropOfKey(blobs []store.LooseBlob) error {
	key := blobs[0].Key
	e, err := p.Store.Get(key, false)
	if err != nil || p.Tasks.Stopped() {
		return err
	}
	j := judge{pass: p, key: key, mine: e.Record, route: p.aged.RouteOf(key)}
	for _, b := range blobs {
		drop, err := j.mayDrop(b)
		if err == nil && drop {
			err = p.Store.DropBlob(b, e.Record.Version)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// judge decides on the blobs of one key.
type judge struct {
	*pass
	key       record.Key
	mine      record.Record
	route     *config.Route
	confirmed *record.Record // read at most once
}

func (j *judge) mayDrop(b store.LooseBlob) (bool, error) {
	if j.route == nil {
		return b.Key.Bucket <= j.aged.LastBucket, nil // deleted, rather than not yet heard of
	}
	// A record that replaced this blob's may be a lone write that never wins. Only a confirmed one supersedes it.
	if !b.NamedBy.IsZero() && j.mine.Origin.Above(b.NamedBy) {
		if err := j.confirm(); err != nil {
			return false, err
		}
		named := slices.ContainsFunc(j.confirmed.Blobs, func(c record.Blob) bool { return c.ID == b.ID })
		if !named && j.confirmed.Origin.Above(b.NamedBy) {
			return true, nil
		}
	}
	floor := j.route.Floor()
	if b.Tag >= floor || j.incoming() {
		return false, nil
	}
	if j.mine.Stamp >= floor {
		if err := j.confirm(); err != nil || j.confirmed.Version != j.mine.Version {
			return false, err
		}
	}
	return true, j.Owner.RaiseMark(j.key, floor)
}

func (j *judge) confirm() error {
	if j.confirmed != nil {
		return nil
	}
	r, err := j.Confirmed(j.key, confirmTimeout)
	if err == nil {
		j.confirmed = &r
	}
	return err
}

// incoming reports whether the route is on its way to this server, whose loose blobs are then pre-copied ones:
// a floor rise drops a planned owner's records, and it need not fetch their bytes again.
func (j *judge) incoming() bool {
	r := j.Feed.Current().RouteOf(j.key)
	return r != nil && !r.Windows[0].Owners.Has(j.Self) && (r.Last().Owners.Has(j.Self) ||
		slices.ContainsFunc(r.Planned, func(p config.Planned) bool { return p.Owners.Has(j.Self) }))
}
