package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// errVanished is final only for a file that a second listing still has.
var errVanished = errors.New("the source lists this key, and has no file under it")

var errMayHideFiles = errors.New("SeaweedFS may leave files of a versioned bucket out of its listing, and the " +
	"source's key may not list versions: give it that right, or add --accept-loss")

// job mirrors one bucket.
type job struct {
	*Mirror
	bucket    string
	fromBaton bool
	// listed, gone and unfinished are of the source's bucket. It is unfinished while a restore fills it.
	listed, gone, unfinished bool
	// guarded is set while the destination's bucket refuses deletes for a restore, and born is that bucket's date.
	guarded bool
	born    int64
	// idle is set if there is nothing to do.
	idle bool
	// mayRevive is set if a file that the destination lacks may have been deleted before this state began.
	mayRevive bool

	tags    tagRight
	place   feedPlace
	locking sync.Mutex // for noteLock

	pending             sync.WaitGroup // its files
	failed, anyVanished atomic.Bool
}

// survey comes before any job's run.
func (j *job) survey(ctx context.Context) error {
	if err := j.settleDoubts(ctx); err != nil {
		return err
	}
	return j.unlessDeleted(ctx, j.listDestination(ctx))
}

func (j *job) run(ctx context.Context) error {
	steps := []func(context.Context) error{
		j.carryVersioning, j.copyListed, j.recheck, j.copyUnlisted, j.sweep, j.checkLocks,
	}
	for _, step := range steps {
		err := step(ctx)
		j.pending.Wait()
		if err != nil {
			return j.unlessDeleted(ctx, err)
		}
	}
	switch {
	case j.Restore && j.guarded && (!j.failed.Load() || j.AcceptLoss):
		return j.endRestore(ctx)
	case j.gone && !j.failed.Load():
		return j.removeBucket(ctx)
	}
	return nil
}

// unlessDeleted excuses a listing's failure if the source has just deleted the bucket. The next run deals with that.
func (j *job) unlessDeleted(ctx context.Context, err error) error {
	if remote.HasCode(err, "NoSuchBucket") && j.askSource(ctx) == nil && j.gone {
		return nil
	}
	return err
}

func (j *job) listDestination(ctx context.Context) error {
	pairs := j.pairs()
	err := list(ctx, j.To, j.bucket, func(file remote.Listed) error { return pairs.set(file.Key, pair{To: file.Look}) })
	if err != nil {
		return fmt.Errorf("listing the destination: %w", err)
	}
	return nil
}

// listSource visits each key with what the run has of it so far.
func (j *job) listSource(ctx context.Context, visit func(remote.Listed, pair) error) error {
	pairs := j.pairs()
	err := list(ctx, j.From, j.bucket, func(file remote.Listed) error {
		p, err := pairs.get(file.Key)
		if err != nil {
			return err
		}
		return visit(file, p)
	})
	if err != nil {
		return fmt.Errorf("listing the source: %w", err)
	}
	return nil
}

func (j *job) copyListed(ctx context.Context) error {
	if j.gone {
		return nil
	}
	return j.listSource(ctx, func(file remote.Listed, p pair) error {
		if p.From.Exists() || p.Vanished { // listed twice
			return nil
		}
		p.From = file.Look
		if err := j.pairs().set(file.Key, p); err != nil {
			return err
		}
		j.start(ctx, file.Key, func() (outcome, error) {
			o, err := j.bring(ctx, file.Key, p)
			if errors.Is(err, errVanished) {
				j.anyVanished.Store(true)
				return uncounted, j.pairs().set(file.Key, pair{To: p.To, Vanished: true})
			}
			return o, err
		})
		return nil
	})
}

// recheck tells files that were deleted during the run from those that the listing misspells, which it still has.
// It lists the whole bucket, since a misspelt key would not be found by its prefix either.
func (j *job) recheck(ctx context.Context) error {
	if !j.anyVanished.Load() {
		return nil
	}
	return j.listSource(ctx, func(file remote.Listed, p pair) error {
		if !p.Vanished {
			return nil
		}
		p = pair{From: file.Look, To: p.To}
		j.start(ctx, file.Key, func() (outcome, error) { return j.bring(ctx, file.Key, p) })
		return j.pairs().set(file.Key, p)
	})
}

// copyUnlisted brings the files that only a listing of versions has. SeaweedFS ends a folder's plain listing early
// if delete markers keep a page from filling.
func (j *job) copyUnlisted(ctx context.Context) error {
	if j.gone || j.fromBaton {
		return nil
	}
	if mode, hidden, err := j.From.VersioningOfAny(ctx, j.bucket); err != nil {
		return fmt.Errorf("reading the source's versioning: %w", err)
	} else if mode == record.Unversioned && !hidden {
		return nil
	}
	begun := false
	for v, err := range j.From.Versions(ctx, remote.Listing{Bucket: j.bucket}) {
		switch {
		case remote.IsDeclined(err) && !begun:
			return j.checkListsAll(ctx)
		case err == nil && v.IsLatest && v.IsFile():
			err = j.bringUnlisted(ctx, v.Key, v.Look())
		}
		if err != nil {
			return fmt.Errorf("listing the source's versions: %w", err)
		}
		begun = true
	}
	return nil
}

// checkListsAll is for a bucket that may have versions, which the key may not list.
func (j *job) checkListsAll(ctx context.Context) error {
	header, err := j.From.Ask(ctx, remote.Call{Method: http.MethodHead, Bucket: j.bucket})
	switch {
	case err != nil && !remote.IsDeclined(err):
		return fmt.Errorf("reading the source's bucket: %w", err)
	case strings.HasPrefix(header.Get("Server"), "SeaweedFS") && !j.AcceptLoss:
		return j.nameAndGoOn(ctx, errMayHideFiles)
	}
	return nil
}

func (j *job) bringUnlisted(ctx context.Context, key string, look remote.Look) error {
	p, err := j.pairs().get(key)
	if err != nil || p.From.Exists() {
		return err
	}
	p = pair{From: look, To: p.To}
	if err := j.pairs().set(key, p); err != nil {
		return err
	}
	j.start(ctx, key, func() (outcome, error) {
		o, err := j.bring(ctx, key, p)
		if errors.Is(err, errVanished) {
			return uncounted, j.pairs().set(key, pair{To: p.To, Vanished: true})
		}
		return o, err
	})
	return nil
}

// sweep deals with the keys that only the destination lists.
func (j *job) sweep(ctx context.Context) error {
	if j.Restore {
		return nil
	}
	return j.pairs().each(func(key string, p pair) error {
		if !p.From.Exists() {
			j.start(ctx, key, func() (outcome, error) { return j.remove(ctx, j.file(key)) })
		}
		return ctx.Err()
	})
}

func (j *job) bring(ctx context.Context, key string, p pair) (outcome, error) {
	if j.Restore {
		return j.restore(ctx, j.file(key), p)
	}
	return j.update(ctx, j.file(key), p)
}

func (j *job) pairs() table[pair] { return j.listings.of(j.bucket) }

func (j *job) file(key string) api.File { return api.File{Bucket: j.bucket, Key: key} }

// start deals with one file, once there is room for another transfer. Its failure does not end the run.
func (j *job) start(ctx context.Context, key string, deal func() (outcome, error)) {
	j.pending.Add(1)
	j.files.Go(func() error {
		defer j.pending.Done()
		o, err := deal()
		j.count(ctx, key, o, err)
		return nil
	})
}

// count takes the empty key for the whole bucket.
func (j *job) count(ctx context.Context, key string, o outcome, err error) {
	if err != nil {
		j.failed.Store(true)
	}
	j.tally(ctx, j.file(key), o, err)
}
