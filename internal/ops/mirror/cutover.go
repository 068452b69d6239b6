package mirror

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
)

// Nobody tells the mirror of the cutover. A job that is left running would empty Baton as the old store is emptied, and
// one with a new state would bring back what the apps have deleted. So a run first looks for others' writes in Baton.
// Most buckets are idle, so a sign in one counts for all those of its run.

var (
	errInUse = kept("others have written to the buckets of this move, so the apps may use this file: " +
		"if they are still on the source, add --accept-loss")
	errMayRevive = kept("the buckets of this move had files before this --state, so the apps may have deleted this: " +
		"to copy it all the same, add --accept-revival")
)

func (m *Mirror) watchesForCutover() bool { return m.state.cluster != "" && !m.Restore }

// anyJob reports whether a test holds for some job. It asks about each.
func anyJob(ctx context.Context, jobs []*job, test func(*job, context.Context) (bool, error)) (bool, error) {
	var asking errgroup.Group
	asking.SetLimit(bucketsAtOnce)
	holds := make([]bool, len(jobs))
	for i, j := range jobs {
		asking.Go(func() (err error) {
			if holds[i], err = test(j, ctx); err != nil {
				return fmt.Errorf("%s: %w", j.bucket, err)
			}
			return nil
		})
	}
	err := asking.Wait()
	return slices.Contains(holds, true), err
}

// predatesState reports whether the destination's bucket has had files before any run with this state met it.
// A bucket that the key may not list is none of this move's, and its job will fail.
func (j *job) predatesState(ctx context.Context) (bool, error) {
	known, err := j.state.buckets().get(j.bucket)
	if err != nil || known.Met {
		return known.Adopted, err
	}
	for page, err := range j.To.Pages(ctx, remote.Listing{Bucket: j.bucket}) {
		switch status := remote.StatusOf(err); {
		case status == http.StatusNotFound, status == http.StatusForbidden, status == http.StatusBadRequest:
			return false, nil
		case err != nil:
			return false, fmt.Errorf("listing the destination: %w", err)
		case len(page) > 0:
			return true, nil
		}
	}
	return false, nil
}

// othersHaveWritten compares the destination's listing with what the runs have left there. A write or delete of the mirror's
// own that is in doubt shows nothing.
func (j *job) othersHaveWritten(context.Context) (written bool, _ error) {
	known, err := j.state.buckets().get(j.bucket)
	if err != nil || known.InUse {
		return true, err
	}
	entries, pairs := j.state.files(), j.pairs()
	entries.prefix += j.bucket + "/"
	err = pairs.each(func(key string, p pair) error {
		entry, err := entries.get(key)
		written = written || !entry.Sending.Exists() && !entry.Copy.HasBytesOf(p.To)
		return err
	})
	if err != nil {
		return false, err
	}
	err = entries.each(func(key string, entry fileEntry) error {
		p, err := pairs.get(key)
		written = written || entry.Own && !entry.Deleting && !p.To.Exists()
		return err
	})
	return written, err
}

// noteCutover follows the listings of the destination, and comes before any delete. Only AcceptLoss clears what it notes.
func (m *Mirror) noteCutover(ctx context.Context, jobs []*job) error {
	if !m.watchesForCutover() {
		return nil
	}
	if !m.AcceptLoss {
		written, err := anyJob(ctx, jobs, (*job).othersHaveWritten)
		if err != nil {
			return err
		}
		m.inUse = written || m.bucketDeleted.Load()
	}
	for _, j := range jobs {
		known, err := m.state.buckets().get(j.bucket)
		if err == nil && known.InUse != m.inUse {
			known.InUse = m.inUse
			err = m.state.buckets().set(j.bucket, known)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
