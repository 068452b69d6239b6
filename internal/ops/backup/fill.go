package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/ops/remote"
)

// errInUse is for a file of which nothing can tell whether it was lost or deleted.
var errInUse = errors.New("the bucket is in use, so the file may have been deleted: to get it, list it in --only")

// filling restores a shard's portions of one bucket.
//
// It writes only while the bucket has refused every delete since a restore created it. Then an absent file has yet
// to come, so the cluster's listing is all the state that resuming needs. Any other bucket is only compared.
type filling struct {
	*restoration
	bucket    remote.Bucket
	restoring bool
	pending   sync.WaitGroup
	lacking   atomic.Bool
	// enableVersioning comes before the first key with several versions.
	enableVersioning func() error
}

func (f *filling) run(ctx context.Context, portions []portion) {
	if err := f.fillAndEnd(ctx, portions); errors.Is(err, errDamaged) {
		f.fail(ctx, f.bucket.Name, "", err)
	} else if err != nil {
		f.fail(ctx, f.bucket.Name, "", f.clusterFault(err))
	}
}

func (f *filling) fillAndEnd(ctx context.Context, portions []portion) error {
	state, err := f.Cluster.RestoreState(ctx, f.bucket.Name)
	switch {
	case err != nil:
		return fmt.Errorf("asking the cluster about the bucket: %w", err)
	case !state.Known:
		return errors.New("--cluster names a store that is not Baton, or whose servers must be upgraded first")
	// The other snapshot's files would pass for users' saves. A snapshot of this very cluster has come after them.
	case state.Snapshot != "" && state.Snapshot != f.Snapshot && (state.Restoring || f.foreign):
		return fmt.Errorf("the bucket has the files of the snapshot %s, and a restore replaces none: "+
			"go on with that snapshot, or begin again with an empty cluster", state.Snapshot)
	}
	f.restoring = state.Restoring
	f.enableVersioning = sync.OnceValue(func() error { return f.Cluster.EnableVersioning(ctx, f.bucket.Name) })
	alone := len(portions) == len(f.snapshot.buckets[f.bucket.Name])
	for _, p := range portions {
		alone = alone && p.share == wholeSpan()
		err = errors.Join(err, f.fill(ctx, p))
	}
	f.pending.Wait()
	if err != nil || ctx.Err() != nil || !f.restoring || f.lacking.Load() && !f.AcceptLoss {
		return err
	}
	if !alone {
		if whole, err := f.isWhole(ctx); !whole {
			return err
		}
	}
	if err := f.Cluster.EndRestore(ctx, f.bucket); err != nil {
		return fmt.Errorf("ending its restore: %w", err)
	}
	return nil
}

func (f *filling) fill(ctx context.Context, p portion) error {
	var present presence
	defer present.close()
	whole := f.eachSegment(ctx, p, func(after string, entries []entry) {
		present.open(listing(ctx, f.Cluster, p.Bucket, after))
		for i := range entries {
			file := present.of(entries[i].Key)
			if present.err == nil && ctx.Err() == nil {
				f.visit(ctx, &entries[i], file)
			}
		}
	})
	if !whole {
		f.lacking.Store(true)
	}
	return present.err
}

func (f *filling) visit(ctx context.Context, e *entry, present listed) {
	switch {
	case f.restoring && present.lacksSomeOf(e):
		f.transfer(&f.pending, func(buffer *bytes.Buffer) {
			if !f.writeHistory(ctx, e, present, buffer) {
				f.lacking.Store(true)
			}
		})
	case e.Marker:
		f.countKept(e.Older...)
	case present.Exists():
		f.countKept(e.Older...)
		f.leave(ctx, f.bucket.Name, e, present.Look)
	case !f.restoring:
		f.fail(ctx, f.bucket.Name, e.Key, errInUse)
	default:
		f.transfer(&f.pending, func(buffer *bytes.Buffer) {
			w := remote.Write{Bucket: f.bucket.Name, Key: e.Key, IfAbsent: true, Query: f.bucket.Filling()}
			if !f.write(ctx, w, e, buffer) {
				f.lacking.Store(true)
			}
		})
	}
}

// isWhole reports whether the cluster lists every key of a bucket that shards share. The last to end finds so.
func (f *filling) isWhole(ctx context.Context) (bool, error) {
	stripes := f.snapshot.buckets[f.bucket.Name]
	cursors, err := f.vault.cursorsOn(ctx, stripes)
	if err != nil {
		return false, err
	}
	var found int64
	for file, err := range listing(ctx, f.Cluster, f.bucket.Name, "") {
		if err != nil {
			return false, err
		}
		if i := stripeWith(stripes, file.Key); i >= 0 {
			e, err := cursors[i].take(ctx, file.Key)
			if err != nil || cursors[i].passed {
				return false, err
			}
			if e != nil && len(e.Older) > 0 && file.versions == nil { // another shard may have just enabled versioning
				if err := f.enableVersioning(); err != nil {
					return false, err
				}
				return f.isWhole(ctx)
			}
			if e != nil && !file.lacksSomeOf(e) {
				found += e.count().Files
			}
		}
	}
	return found == countOf(stripes).Files, nil
}

// presence looks up rising keys in a listing.
type presence struct {
	next  func() (listed, error, bool)
	stop  func()
	file  listed
	ended bool
	err   error
}

// open does nothing after the first time.
func (p *presence) open(files iter.Seq2[listed, error]) {
	if p.next == nil {
		p.next, p.stop = iter.Pull2(files)
	}
}

func (p *presence) of(key string) listed {
	for !p.ended && p.err == nil && p.file.Key < key {
		var more bool
		p.file, p.err, more = p.next()
		p.ended = !more
	}
	if p.file.Key != key {
		return listed{}
	}
	return p.file
}

func (p *presence) close() {
	if p.stop != nil {
		p.stop()
	}
}
