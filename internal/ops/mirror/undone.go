package mirror

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// What is left to go by when no note tells a loss from a change. A backup's state may have gone with its cluster.

// isBlind reports whether the source's cluster could have gone back to snapshots between an unnoted copy and the state's first point.
func (b *job) isBlind() bool { return b.From.datesRise && !b.followed }

// mayBeUndone reports whether a cluster's file may be older than its backup's by their dates, and whether it may then have been put back.
// Only a salvage or a rollback does that.
func (b *job) mayBeUndone(ctx context.Context, cluster, vault *Store, key string) (older, undone bool, _ error) {
	// In this order, the time between the two calls can only make the cluster's file seem older.
	backup, err := vault.head(ctx, b.bucket, key)
	if err != nil {
		return false, false, fmt.Errorf("comparing: %w", err)
	}
	present, err := cluster.head(ctx, b.bucket, key)
	if err != nil {
		return false, false, fmt.Errorf("comparing: %w", err)
	}
	newer := present.savedAfter(backup) && (vault.isBaton || !backup.mayBeBackdated(present))
	if !backup.exists() || !present.exists() || present.equals(backup) || newer {
		return false, false, nil
	}
	salvaged, err := cluster.salvages(ctx)
	if err != nil {
		return false, false, fmt.Errorf("comparing: %w", err)
	}
	return true, salvaged != "" || b.isBlind(), nil
}

// updateUnknown is for a file of the destination that no run remembers.
func (b *job) updateUnknown(ctx context.Context, p pair, stranger bool) (outcome, error) {
	older, undone, err := b.mayBeUndone(ctx, b.From, b.To, p.key)
	switch {
	case err != nil:
		return gone, err
	case undone:
		return gone, kept("the source has been salvaged or may have gone back, and its version may be older")
	case older && stranger:
		return gone, errStranger
	}
	return b.update(ctx, p)
}

// checkNotRestoring must come before a file is found absent. What a restore has yet to bring is no loss that anybody could accept.
func (b *job) checkNotRestoring(ctx context.Context) error {
	if !b.From.datesRise || b.emptied {
		return nil
	}
	if b.restoring.Load() == nil {
		if err := b.askingRestoring.share(ctx, b.askRestoring); err != nil {
			return err
		}
	}
	if *b.restoring.Load() {
		return fmt.Errorf("%w: the source's bucket is being restored: finish that restore", errKept)
	}
	return nil
}

func (b *job) askRestoring(ctx context.Context) error {
	restoring, _, err := b.From.restoring(ctx, b.bucket)
	if err != nil && statusOf(err) != http.StatusNotFound {
		return fmt.Errorf("reading: %w", err)
	}
	b.restoring.Store(&restoring)
	return nil
}

// checkDeleted fails unless the source has deleted a file that no run remembers. absent is the source's answer for it.
func (b *job) checkDeleted(ctx context.Context, key string, absent version) error {
	if absent.salvaged != "" || b.salvaged != "" {
		return kept("the source has been salvaged, and may have lost this file")
	}
	if b.isBlind() {
		return kept("this state has no note of this file, and cannot tell whether the source has gone back and lost it")
	}
	copied, err := b.To.head(ctx, b.bucket, key)
	if err != nil {
		return fmt.Errorf("reading the destination: %w", err)
	}
	bucket := version{age: max(absent.now.Sub(time.UnixMilli(int64(b.source))), 0)}
	if !absent.now.IsZero() && bucket.savedAfter(copied) {
		return kept("the source's bucket is newer than this file, and no run has seen it there")
	}
	return nil
}
