package mirror

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/extension"
)

var errMayBeDeleted = fmt.Errorf("%w: it may have been deleted since an earlier run: to bring it back add --accept-revival", errKept)

var errMayBeLost = fmt.Errorf("%w: it has gone since an earlier run, by a delete or because the destination has gone back: "+
	"to bring it back give a new --state, or do without it by --accept-loss", errKept)

// isRestored reports whether an earlier run has dealt with the file for good. If it is absent, that must be by a delete.
// A bucket that refuses deletes has had none, and a cluster that goes back to before a file of its restore refuses them again.
// A bucket that was in use gives no such sign.
func (b *job) isRestored(p pair, known *note) bool {
	return b.hasNoted(known) && (p.to.exists() || !b.guarded && !known.InUse)
}

func (b *job) hasNoted(known *note) bool {
	return known != nil && known.Restored && known.Salvaged == b.toSalvaged
}

// restore writes a file that the destination lacks. It replaces none.
func (b *job) restore(ctx context.Context, p pair, known *note) (outcome, error) {
	result, present := unchanged, p.to.exists()
	done := note{Source: b.source, Salvaged: b.toSalvaged, Restored: true}
	if !present && !b.guarded && b.hasNoted(known) && !known.Older {
		if !b.AcceptLoss {
			return gone, errMayBeLost
		}
		return unchanged, b.memory.remember(b.place, p.key, done)
	}
	done.InUse = b.AcceptRevival && !b.guarded
	if !present {
		if mayBeDeleted := b.ended || !b.guarded && known != nil && known.Restored; mayBeDeleted && !b.AcceptRevival {
			return gone, errMayBeDeleted
		}
		source, err := b.fill(ctx, p)
		switch {
		case hasCode(err, extension.RestoreEndedCode):
			return gone, errMayBeDeleted
		case statusOf(err) == http.StatusPreconditionFailed:
			present = true
		case err != nil || !source.exists():
			return gone, err
		default:
			result = copied
		}
	}
	if present && !b.AcceptLoss {
		older, err := b.checkNotUndone(ctx, p.key)
		if err != nil {
			return gone, err
		}
		done.Older = older
	}
	return result, b.memory.remember(b.place, p.key, done)
}

// fill has the destination check that the bucket still refuses deletes, since another run may have ended its restore.
func (b *job) fill(ctx context.Context, p pair) (source version, err error) {
	plain := transfer{bucket: b.bucket, key: p.key, ifNoneMatch: aws.String("*")}
	if b.guarded {
		t, options := plain, b.inThisBucket(extension.RestoreFill)
		t.forParts, t.forCommit = options, options
		source, _, err = b.copy(ctx, t, p.from.ETag)
		if !b.AcceptRevival || !hasCode(err, extension.RestoreEndedCode) {
			return source, err
		}
	}
	source, _, err = b.copy(ctx, plain, p.from.ETag)
	return source, err
}

// inThisBucket gives a call a step of the restore, which holds for no later bucket of the name.
func (b *job) inThisBucket(step string) []func(*s3.Options) {
	return []func(*s3.Options){restoreStep(step), withParam(extension.BornParam, strconv.FormatInt(int64(b.born), 10))}
}

// endRestore lets the bucket take deletes, once no file is left that a later run would write.
func (b *job) endRestore(ctx context.Context) error {
	b.pending.Wait()
	if b.failed.Load() && !b.AcceptLoss {
		return nil
	}
	if err := b.To.createBucket(ctx, b.bucket, b.inThisBucket(extension.RestoreEnd)...); err != nil {
		return fmt.Errorf("ending its restore: %w", err)
	}
	return nil
}

// checkNotUndone reports whether the destination's file may be older than the backup's, and fails if a salvage may have made it so.
func (b *job) checkNotUndone(ctx context.Context, key string) (older bool, _ error) {
	older, undone, err := b.mayBeUndone(ctx, b.To, b.From, key)
	if !undone {
		return older, err
	}
	return true, fmt.Errorf("%w: the destination has been salvaged, and its version may be older than the backup's: "+
		"delete it there and run again, or let it stand with --accept-loss", errKept)
}
