// Package rewind puts a versioned bucket back as it was, as any S3 client could. It only adds versions, so it can be
// repeated, and undone by another rewind. It is not atomic.
package rewind

import (
	"context"
	"fmt"
	"net/http"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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

// history is a key's current version, and the one that was current at the time. That is zero if there was none.
type history struct{ now, then remote.Version }

type run struct {
	Order
	store *remote.Store

	mu     sync.Mutex
	result Result
}

// Run carries out an order. A key that is written meanwhile is left alone, and counts as failed.
func Run(ctx context.Context, store *remote.Store, order Order) (*Result, error) {
	if mode, err := store.Versioning(ctx, order.Bucket); err != nil {
		return nil, err
	} else if mode != record.Enabled {
		return nil, fmt.Errorf("versioning is not enabled in %s, so a rewind would destroy what it replaces",
			order.Bucket)
	}
	r := &run{Order: order, store: store}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers + 1)
	group.Go(func() error {
		return r.eachKey(ctx, func(h history) { group.Go(func() error { return r.putBack(ctx, &h) }) })
	})
	err := group.Wait()
	r.result.Failed.Sort()
	return &r.result, err
}

func (r *run) eachKey(ctx context.Context, visit func(history)) error {
	var h history
	for v, err := range r.store.Versions(ctx, remote.Listing{Bucket: r.Bucket, Prefix: r.Prefix}) {
		if err != nil {
			return err
		}
		if v.Key != h.now.Key {
			if h.now.ID != "" {
				visit(h)
			}
			h = history{now: v}
		}
		if h.then.ID == "" && !dateOf(&v).After(r.To) {
			h.then = v
		}
	}
	if h.now.ID != "" {
		visit(h)
	}
	return nil
}

// dateOf is exact for a version that has an id. A listing gives only whole seconds.
func dateOf(v *remote.Version) time.Time {
	if ref, ok := record.ParseVersionRef(v.ID); ok && !ref.Null {
		return time.Unix(0, ref.ID.Date())
	}
	return v.LastModified
}

func (r *run) putBack(ctx context.Context, h *history) error {
	w := remote.Write{Bucket: r.Bucket, Key: h.now.Key, IfAbsent: !h.now.IsFile(), IfETag: h.now.ETag}
	count, change := &r.result.Restored, func() error { return r.store.CopyVersion(ctx, w, &h.then) }
	if !h.then.IsFile() {
		count, change = &r.result.Deleted, func() error { return r.store.DeleteIf(ctx, w) }
	}
	same, err := r.isAsItWas(ctx, h)
	if same {
		count = &r.result.Unchanged
	} else if err == nil && !r.DryRun {
		err = change()
	}
	return r.note(w.Key, count, err)
}

// isAsItWas also knows a file that an earlier rewind has put back.
func (r *run) isAsItWas(ctx context.Context, h *history) (bool, error) {
	switch {
	case h.now.ID == h.then.ID, !h.now.IsFile() && !h.then.IsFile():
		return true, nil
	case h.now.ETag != h.then.ETag, h.now.Size != h.then.Size:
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
	if remote.StatusOf(outcome) == http.StatusPreconditionFailed {
		why = "it was written during the rewind"
	}
	r.result.Failed = append(r.result.Failed, remote.Failure{File: api.File{Bucket: r.Bucket, Key: key}, Why: why})
	if len(r.result.Failed) < mostFailures {
		return nil
	}
	return r.result.Failed.Err()
}
