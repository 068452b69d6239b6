// Package events follows a cluster's change feed, and posts the changes to a webhook in S3's form.
//
// It saves a checkpoint only once the webhook has taken that pass's events, or they have been set aside
// to be posted again (refused.go). So each is posted at least once.
package events

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"
	"time"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

const (
	// passEvery is the pause after a pass that has left nothing to read.
	passEvery = 200 * time.Millisecond
	// saveEvery is how often a checkpoint that follows no event is saved, so that the logs keep its cursors.
	saveEvery = 10 * time.Second
	// listFor is how long resyncs may hold up the next pass.
	listFor = 500 * time.Millisecond
	// lagWarning is the lag from which the log tells of it, and how often.
	lagWarning = time.Minute

	firstRetry, longestRetry = 200 * time.Millisecond, 10 * time.Second
)

// Feed is a *remote.Store.
type Feed interface {
	Pass(context.Context, api.Pass) (*api.Passed, error)
	Resync(context.Context, api.Resync) (*api.Resynced, error)
}

// Options describe one follower.
type Options struct {
	Feed    Feed
	Follow  api.Follow
	Webhook *Webhook
	Region  string
	// StateDir keeps the checkpoint. If it has none yet, Existing also posts the files that are there already.
	StateDir string
	Existing bool
	Log      *slog.Logger
}

type follower struct {
	Options
	*state
	posted                         postedEvents
	refused                        *refusedEvents
	saved, warned, warnedOfRefused time.Time
}

// Run posts events until the context ends, or the cluster refuses the key or the checkpoint.
// It outlasts any outage of the cluster or the webhook.
func Run(ctx context.Context, o Options) error {
	st, err := openState(o.StateDir, o.Follow)
	if err != nil {
		return err
	}
	defer st.close()
	f := &follower{Options: o, state: st, posted: postedEvents{db: st.known.db}, warned: time.Now()}
	if f.refused, err = openRefused(st.known.db); err != nil {
		return err
	}
	for first := true; ; first = false {
		more, err := f.round(ctx)
		switch {
		case ctx.Err() != nil:
			return nil
		case remote.HasCode(err, "InvalidCheckpoint"):
			return fmt.Errorf("%w Remove %s to begin again, with --existing if no file may be missed", err, o.StateDir)
		case err != nil:
			return err
		case first:
			o.Log.Info("following the changes")
		}
		if !more {
			pause(ctx, passEvery)
		}
	}
}

// round runs one pass, and some pages of the resyncs that are owed. It reports whether more work is waiting.
func (f *follower) round(ctx context.Context) (more bool, _ error) {
	var passed *api.Passed
	if err := f.persist(ctx, "read the changes", func() (err error) {
		pass := api.Pass{Follow: f.Follow, Checkpoint: f.Checkpoint, FromNow: !f.Existing, Sent: time.Now()}
		passed, err = f.Feed.Pass(ctx, pass)
		return err
	}); err != nil {
		return false, err
	}
	for _, id := range f.goneIn(passed) {
		if err := f.endBucket(ctx, id, passed.Changes); err != nil {
			return false, err
		}
	}
	if err := f.learnBuckets(passed); err != nil {
		return false, err
	}
	f.noteSalvages(passed.Salvages)
	judged := f.Salvages
	changes, err := f.withoutLost(ctx, passed.Changes)
	if err != nil {
		return false, err
	}
	if err := f.postChanges(ctx, changes); err != nil {
		return false, err
	}
	isFirst := len(f.Checkpoint) == 0
	f.Checkpoint = passed.Checkpoint
	f.owe(passed.Resync)
	f.Salvaging = f.Salvaging && (passed.Behind > 0 || f.Salvages > judged) // the pass may be from before the salvage
	if len(passed.Resync) > 0 {
		f.Log.Warn("listing files, since the change logs do not reach back far enough", "routes", len(passed.Resync))
		if err := f.save(); err != nil { // or a later listing would take this one's keys for its own
			return false, err
		}
	}
	worked := len(passed.Changes)+len(f.Owed) > 0
	for began := time.Now(); len(f.Owed) > 0 && time.Since(began) < listFor; {
		if err := f.resync(ctx); err != nil {
			return false, err
		}
	}
	if isFirst || worked || time.Since(f.saved) >= saveEvery {
		if err := f.save(); err != nil {
			return false, err
		}
		f.saved = time.Now()
	}
	if passed.Behind > 0 && min(time.Since(passed.Resolved), time.Since(f.warned)) >= lagWarning {
		f.warned = time.Now()
		f.Log.Warn("some changes may be delayed", "routes", passed.Behind, "complete_until", passed.Resolved)
	}
	if f.Follow.Bucket != "" && f.allDeleted() && !passed.More {
		return false, fmt.Errorf("the bucket %s has been deleted. Remove %s to follow a new one of that name",
			f.Follow.Bucket, f.StateDir)
	}
	more, err = f.retryRefused(ctx)
	return more || passed.More || len(f.Owed) > 0, err
}

// resync posts the next page of the first listing that is owed.
func (f *follower) resync(ctx context.Context) error {
	owed := &f.Owed[0]
	page, err := f.list(ctx, owed.Resync)
	if err != nil {
		return err
	}
	if len(owed.From) == 0 {
		if err := f.postResync(ctx, owed.Range.Bucket); err != nil {
			return err
		}
	}
	f.noteSalvages(page.Salvages)
	if err := f.postAll(ctx, page.Files, page.Files); err != nil { // a listing is posted whole
		return err
	}
	owed.From = page.Next
	if len(page.Next) > 0 {
		return nil
	}
	if err := f.endListing(ctx, owed); err != nil {
		return err
	}
	f.Owed = f.Owed[1:]
	return nil
}

// list returns an empty page for a bucket that has been deleted.
func (f *follower) list(ctx context.Context, r api.Resync) (page *api.Resynced, _ error) {
	err := f.persist(ctx, "list files", func() (err error) {
		if page, err = f.Feed.Resync(ctx, r); remote.HasCode(err, "NoSuchBucket") {
			page, err = new(api.Resynced), nil
		}
		return err
	})
	return page, err
}

// endListing deals with the known files that a listing lacks. After a salvage those may be lost and not deleted,
// and the app may have their last copies.
func (f *follower) endListing(ctx context.Context, l *listing) error {
	if !l.Salvaged {
		return f.postMissedDeletes(ctx, l.Range, l.Since)
	}
	return f.known.unseen(l.Range, l.Since, f.passOver)
}

// endBucket posts the last events of a deleted bucket, since those of a later one of its name have sequencers of their own.
// The logs may no longer have its deletes, or may yet bring them, and no route is left to be listed.
func (f *follower) endBucket(ctx context.Context, id record.BucketID, changes []api.FileChange) error {
	own := slices.DeleteFunc(slices.Clone(changes), func(c api.FileChange) bool { return c.Bucket != id })
	if err := f.postChanges(ctx, own); err != nil {
		return err
	}
	if err := f.postMissedDeletes(ctx, api.KeyRange{Bucket: id, To: math.MaxUint64}, math.MaxUint64); err != nil {
		return err
	}
	if err := f.dropRefused(id); err != nil {
		return err
	}
	return f.postResync(ctx, id)
}

func (f *follower) postResync(ctx context.Context, id record.BucketID) error {
	return f.post(ctx, []event{eventOf(id, "", resyncRecord(f.Region, f.buckets[id].Name))})
}

func (f *follower) postMissedDeletes(ctx context.Context, r api.KeyRange, since uint64) error {
	return f.known.unseen(r, since, func(deletes []api.FileChange) error { return f.postChanges(ctx, deletes) })
}

// postChanges leaves out those that have been posted, those of a bucket that has ended, and those of files that the
// webhook cannot know: one that was never stored, or one whose bucket has come and gone between two passes.
func (f *follower) postChanges(ctx context.Context, all []api.FileChange) error {
	changes := slices.DeleteFunc(slices.Clone(all), func(c api.FileChange) bool { return !f.isLive(c.Bucket) || c.Sequencer == "" })
	fresh, err := f.posted.without(changes)
	if err != nil {
		return err
	}
	return f.postAll(ctx, changes, fresh)
}

// postAll notes the files that have been seen, and posts those that are due.
func (f *follower) postAll(ctx context.Context, seen, due []api.FileChange) error {
	if err := f.known.add(seen, f.Resyncs); err != nil {
		return err
	}
	for batch := range slices.Chunk(due, maxBatch) {
		events := make([]event, len(batch))
		for i, c := range batch {
			events[i] = eventOf(c.Bucket, c.Key, recordOf(f.Region, f.buckets[c.Bucket].Name, c))
		}
		if err := f.post(ctx, events); err != nil {
			return err
		}
	}
	return errors.Join(f.known.remove(seen), f.posted.add(due))
}

// persist repeats an attempt until it succeeds, the context ends, or the cluster refuses it for good.
func (f *follower) persist(ctx context.Context, what string, attempt func() error) error {
	for wait := firstRetry; ; wait = min(2*wait, longestRetry) {
		err := attempt()
		if err == nil || ctx.Err() != nil || isFinal(err) {
			return errors.Join(err, ctx.Err())
		}
		f.Log.Warn("could not "+what+", and will try again", "error", err)
		pause(ctx, wait)
	}
}

func isFinal(err error) bool {
	switch remote.StatusOf(err) {
	case http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusNotImplemented:
		return !remote.HasCode(err, "RequestTimeout") && !remote.HasCode(err, "RequestTimeTooSkewed")
	}
	return false
}

func pause(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
