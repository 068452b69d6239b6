package mirror

import (
	"context"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"

	"baton.example/baton/client/shared/extension"
)

// restore writes a file that the destination lacks. It replaces none.
func (b *job) restore(ctx context.Context, p pair, known *note) (outcome, error) {
	result, present := unchanged, p.to.exists()
	if !present {
		if mayBeDeleted := b.ended || !b.guarded && known != nil && known.Restored; mayBeDeleted && !b.AcceptRevival {
			return gone, fmt.Errorf("%w: it may have been deleted since an earlier run: to bring it back add --accept-revival", errKept)
		}
		source, _, err := b.copy(ctx, transfer{bucket: b.bucket, key: p.key, ifNoneMatch: aws.String("*")}, p.from.ETag)
		switch {
		case statusOf(err) == http.StatusPreconditionFailed:
			present = true
		case err != nil || !source.exists():
			return gone, err
		default:
			result = copied
		}
	}
	if present && !b.AcceptLoss {
		if err := b.checkNotUndone(ctx, p.key); err != nil {
			return gone, err
		}
	}
	return result, b.memory.remember(b.place, p.key, note{Source: b.source, Salvaged: b.toSalvaged, Restored: true})
}

// endRestore lets the bucket take deletes, once no file is left that a later run would write.
func (b *job) endRestore(ctx context.Context) error {
	b.pending.Wait()
	if b.failed.Load() && !b.AcceptLoss {
		return nil
	}
	if err := b.To.createBucket(ctx, b.bucket, restoreStep(extension.RestoreEnd)); err != nil {
		return fmt.Errorf("ending its restore: %w", err)
	}
	return nil
}

// checkNotUndone fails if the destination's file may be older than the backup's.
func (b *job) checkNotUndone(ctx context.Context, key string) error {
	if undone, err := b.mayBeUndone(ctx, b.To, b.From, key); !undone {
		return err
	}
	return fmt.Errorf("%w: the destination has been salvaged, and its version may be older than the backup's: "+
		"delete it there and run again, or let it stand with --accept-loss", errKept)
}
