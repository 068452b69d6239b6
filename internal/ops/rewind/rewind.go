// Package rewind puts a versioned bucket back as it was. It only adds versions, so it can be repeated,
// and undone by another rewind. It is not atomic.
package rewind

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

const (
	// workers is how many keys are put back at once.
	workers = 16
	// mostFailures ends a rewind that is getting nowhere.
	mostFailures = 1000
)

var (
	errWritten = errors.New("it was written during the rewind")
	errGone    = errors.New("the version that was current then may have been removed or replaced")
)

// Order says what to put back.
type Order struct {
	Bucket, Prefix string
	To             time.Time
	DryRun         bool
	// Progress is told the counts after each key.
	Progress func(*Result)
}

// Result counts keys.
type Result struct {
	Restored  int             `json:"restored"`
	Deleted   int             `json:"deleted"`
	Unchanged int             `json:"unchanged"`
	Failed    remote.Failures `json:"failed,omitempty"`
}

type run struct {
	Order
	store *remote.Store
	began int64 // by the cluster's clock, in Unix nanoseconds
	past  past

	mu     sync.Mutex
	result Result
}

// Run carries out an order. A key that is written meanwhile, or whose version of that time may be gone, is left alone,
// and counts as failed.
func Run(ctx context.Context, store *remote.Store, order Order) (*Result, error) {
	if mode, err := store.Versioning(ctx, order.Bucket); err != nil {
		return nil, err
	} else if mode != record.Enabled {
		return nil, fmt.Errorf("versioning is not enabled in %s, so a rewind would destroy what it replaces",
			order.Bucket)
	}
	state, err := store.RestoreState(ctx, order.Bucket)
	if err != nil || !state.Guards {
		return nil, cmp.Or(err, remote.ErrNoGuards)
	}
	r := &run{Order: order, store: store, began: state.Now}
	r.past = past{restored: state.Snapshot != "" || state.ByMirror, copied: state.Twin.Cluster != 0}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers + 1)
	group.Go(func() error {
		return r.eachKey(ctx, func(h history) { group.Go(func() error { return r.putBack(ctx, &h) }) })
	})
	err = group.Wait()
	r.result.Failed.Sort()
	return &r.result, err
}

func (r *run) eachKey(ctx context.Context, visit func(history)) error {
	var h history
	for v, err := range r.store.Versions(ctx, remote.Listing{Bucket: r.Bucket, Prefix: r.Prefix}) {
		if err != nil {
			return err
		}
		if v.Key != h.now.Key && h.now.ID != "" {
			visit(h)
		}
		if v.Key != h.now.Key || v.IsLatest { // a key starts again if a page has ended with a version that is gone
			h = history{now: v}
		}
		h.add(&v, r.To)
	}
	if h.now.ID != "" {
		visit(h)
	}
	return nil
}

func (r *run) putBack(ctx context.Context, h *history) error {
	if !h.isCertain(r.To, r.past) {
		return r.note(h.now.Key, nil, errGone)
	}
	count := &r.result.Restored
	if !h.then.IsFile() {
		count = &r.result.Deleted
	}
	same, err := r.isAsItWas(ctx, h)
	switch {
	case same:
		count = &r.result.Unchanged
	case err != nil:
	case h.now.BatonChanged > r.began:
		err = errWritten
	case !r.DryRun:
		err = r.change(ctx, h)
	}
	return r.note(h.now.Key, count, err)
}

// change adds a version on exactly the one that was listed, unless that could destroy any.
func (r *run) change(ctx context.Context, h *history) (err error) {
	w := remote.Write{Bucket: r.Bucket, Key: h.now.Key, Query: url.Values{extension.KeepParam: {extension.KeepAll}}}
	w.IfAbsent, w.IfETag, w.IfVersion = !h.now.IsFile(), h.now.ETag, h.now.BatonSource
	if h.then.IsFile() {
		err = r.store.CopyVersion(ctx, w, &h.then)
	} else {
		err = r.store.DeleteIf(ctx, w)
	}
	if remote.StatusOf(err) != http.StatusPreconditionFailed {
		return err
	}
	// The other write may be an attempt whose answer was lost.
	now, err := r.store.Current(ctx, r.Bucket, w.Key)
	if err != nil {
		return err
	}
	if same, err := r.isAsItWas(ctx, &history{now: now, then: h.then}); same || err != nil {
		return err
	}
	return errWritten
}

// isAsItWas also knows a file that an earlier rewind has put back.
func (r *run) isAsItWas(ctx context.Context, h *history) (bool, error) {
	switch {
	case h.now.BatonSource == h.then.BatonSource, !h.now.IsFile() && !h.then.IsFile():
		return true, nil
	case h.now.ETag != h.then.ETag, h.now.Size != h.then.Size,
		h.now.ChecksumAlgorithm != h.then.ChecksumAlgorithm, h.now.ChecksumType != h.then.ChecksumType:
		return false, nil
	}
	now, err := r.store.StoredWith(ctx, r.Bucket, &h.now)
	if err != nil {
		return false, err
	}
	then, err := r.store.StoredWith(ctx, r.Bucket, &h.then)
	return err == nil && reflect.DeepEqual(now, then), err
}

func (r *run) note(key string, count *int, outcome error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	defer r.Progress(&r.result)
	if outcome == nil {
		*count++
		return nil
	}
	why := outcome.Error()
	r.result.Failed = append(r.result.Failed, remote.Failure{File: api.File{Bucket: r.Bucket, Key: key}, Why: why})
	if len(r.result.Failed) < mostFailures {
		return nil
	}
	return r.result.Failed.Err()
}
