package mirror

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// What is left to go by when no note tells a loss from a change. A backup's state may have gone with its cluster.

// mayBeUndone reports whether a cluster's file may be older than its backup's. Only a salvage puts a file back.
func (b *job) mayBeUndone(ctx context.Context, cluster, vault *Store, key string) (bool, error) {
	// In this order, the time between the two calls can only make the cluster's file seem older.
	backup, err := vault.head(ctx, b.bucket, key)
	if err != nil {
		return false, fmt.Errorf("comparing: %w", err)
	}
	present, err := cluster.head(ctx, b.bucket, key)
	if err != nil {
		return false, fmt.Errorf("comparing: %w", err)
	}
	if !backup.exists() || !present.exists() || present.equals(backup) || present.savedAfter(backup) {
		return false, nil
	}
	salvaged, err := cluster.salvages(ctx)
	if err != nil {
		return false, fmt.Errorf("comparing: %w", err)
	}
	return salvaged != "", nil
}

// updateUnknown is for a file of the destination that no run remembers.
func (b *job) updateUnknown(ctx context.Context, p pair) (outcome, error) {
	undone, err := b.mayBeUndone(ctx, b.From, b.To, p.key)
	switch {
	case err != nil:
		return gone, err
	case undone:
		return gone, kept("the source has been salvaged, and its version may be older")
	}
	return b.update(ctx, p)
}

// checkNotRestoring must come before a file is found absent. What a restore has yet to bring is no loss that anybody could accept.
func (b *job) checkNotRestoring(ctx context.Context) error {
	if !b.From.datesRise || b.emptied {
		return nil
	}
	switch restoring, _, err := b.From.restoring(ctx, b.bucket); {
	case err != nil && statusOf(err) != http.StatusNotFound:
		return fmt.Errorf("reading: %w", err)
	case restoring:
		return fmt.Errorf("%w: the source's bucket is being restored: finish that restore", errKept)
	}
	return nil
}

// checkDeleted fails unless the source has deleted a file that no run remembers. absent is the source's answer for it.
func (b *job) checkDeleted(ctx context.Context, key string, absent version) error {
	if absent.salvaged != "" {
		return kept("the source has been salvaged, and may have lost this file")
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
