package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/proto/api"
)

// tries bounds the transfers of a file that keeps changing, or whose download breaks. The first may have waited for a mark.
const tries = 6

var errKept = errors.New("kept")

func kept(why string) error {
	return fmt.Errorf("%w: %s; restore it, or run once with --accept-loss", errKept, why)
}

// job mirrors one bucket.
type job struct {
	*Mirror
	place
	source birth
	known  *note // of the bucket
	// emptied is set if the source has deleted the bucket.
	emptied bool
	// guarded is set while the destination's bucket refuses deletes, and ended once it has ceased to.
	guarded, ended bool
	// followed is set if the state has been with the destination's bucket since it was empty.
	followed bool

	pending sync.WaitGroup // its files
	failed  atomic.Bool
	witness witness
	// restoring is nil until the source has said whether its bucket is being restored.
	restoring       atomic.Pointer[bool]
	askingRestoring witness
}

func (b *job) run(ctx context.Context) error {
	from := b.From
	if b.emptied {
		from = nil
	}
	err := walk(ctx, from, b.To, b.bucket, func(p pair) {
		file := api.File{Bucket: b.bucket, Key: p.key}
		known, err := b.memory.recall(b.place, p.key)
		switch {
		case err != nil:
			b.start(ctx, file, func() (outcome, error) { return gone, err })
		case !p.from.exists() && b.Delete:
			b.start(ctx, file, func() (outcome, error) { return b.remove(ctx, p, known) })
		case !p.from.exists():
		case b.Restore && b.isRestored(p, known):
			b.count(ctx, file, unchanged, nil)
		case b.Restore:
			b.start(ctx, file, func() (outcome, error) { return b.restore(ctx, p, known) })
		case known != nil && known.Source == b.source && known.From == p.from && known.To == p.to && !known.Unripe:
			b.count(ctx, file, unchanged, b.noteSurvived(p.key, *known))
		default:
			b.start(ctx, file, func() (outcome, error) { return b.weigh(ctx, p, known) })
		}
	})
	if statusOf(err) == http.StatusNotFound && b.wasDeleted(ctx) {
		return b.confirm(ctx) // the next run deals with its files
	}
	if err == nil && b.emptied {
		return b.removeBucket(ctx)
	}
	if err != nil || !b.guarded {
		return err
	}
	return b.endRestore(ctx)
}

// weigh updates a file that may have changed, unless the destination may have a version that the source has lost.
func (b *job) weigh(ctx context.Context, p pair, known *note) (outcome, error) {
	stranger, err := b.isStranger(ctx, p, known)
	switch {
	case err != nil:
		return gone, err
	case !p.to.exists() || b.AcceptLoss:
		return b.update(ctx, p)
	case known != nil && p.from.mayPrecede(known.From):
		return b.updateToOlder(ctx, p, known, stranger)
	case stranger || !b.vouches(known, p) && (b.salvaged != "" || b.isBlind() || !p.from.hasBytesOf(p.to)):
		return b.updateUnknown(ctx, p, stranger)
	}
	return b.update(ctx, p)
}

// removeBucket deletes the emptied bucket, which a restore would make again. It stays if the source may have lost it.
// It also stays, until a later run, if the destination has old versions in it or does not let the key delete buckets.
func (b *job) removeBucket(ctx context.Context) error {
	b.pending.Wait()
	mayBeLost := b.source != b.known.Source || b.salvaged != b.known.Salvaged
	if b.failed.Load() || mayBeLost && !b.AcceptLoss {
		return nil
	}
	if err := b.confirm(ctx); err != nil {
		return err
	}
	_, err := b.To.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &b.bucket})
	switch status := statusOf(err); {
	case status == http.StatusConflict, status == http.StatusForbidden:
		return nil
	case err != nil && status != http.StatusNotFound:
		return fmt.Errorf("deleting the bucket: %w", err)
	}
	return b.memory.forget(b.place, "")
}

// wasDeleted reports whether the source has ceased to have a bucket that the operator has neither named nor wants restored.
func (b *job) wasDeleted(ctx context.Context) bool {
	if b.Restore || b.Bucket != "" || b.emptied {
		return false
	}
	_, err := b.From.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &b.bucket})
	return statusOf(err) == http.StatusNotFound
}

// vouches reports whether a note rules out that the destination has a version which the source has lost.
// A run that was cut short may have written a later version than its note tells of.
func (b *job) vouches(known *note, p pair) bool {
	return known != nil && (known.To == p.to || known.Salvaged == b.salvaged)
}

// start is Mirror.start for one of the bucket's files.
func (b *job) start(ctx context.Context, file api.File, deal func() (outcome, error)) {
	b.pending.Add(1)
	b.Mirror.start(ctx, file, func() (outcome, error) {
		defer b.pending.Done()
		o, err := deal()
		if err != nil {
			b.failed.Store(true)
		}
		return o, err
	})
}

// noteSurvived notes that a file has outlasted the source's salvages, so that its deletion can be believed.
func (b *job) noteSurvived(key string, known note) error {
	if known.Salvaged == b.salvaged {
		return nil
	}
	known.Salvaged = b.salvaged
	return b.memory.remember(b.place, key, known)
}

// updateToOlder is for a file whose date has gone back. Some stores date an upload by its start, so there only a salvage makes that a loss.
// A salvage may have come since the run began.
func (b *job) updateToOlder(ctx context.Context, p pair, known *note, stranger bool) (outcome, error) {
	salvaged, err := b.From.salvages(ctx)
	if err != nil {
		return gone, fmt.Errorf("reading: %w", err)
	}
	// Some stores move a bucket's date forward as its files change.
	otherBucket := b.source < known.Source || b.From.datesRise && b.source != known.Source
	if salvaged != known.Salvaged || otherBucket || b.From.datesRise && p.from.Modified+int64(ripeAge/time.Second) < known.From.Modified {
		return gone, kept("the source has been salvaged or has gone back, and has an older version, which a restore replaces only once it is deleted there")
	}
	if stranger {
		return b.updateUnknown(ctx, p, stranger)
	}
	return b.update(ctx, p)
}

// update makes the destination's file equal to the source's.
func (b *job) update(ctx context.Context, p pair) (outcome, error) {
	source, err := b.ripe(ctx, p.key)
	if err != nil || !source.exists() {
		return gone, err
	}
	if err := b.markAfter(ctx, source, markGap); err != nil {
		return gone, err
	}
	if source.hasBytesOf(p.to) {
		present, err := b.To.head(ctx, b.bucket, p.key)
		if err != nil {
			return gone, fmt.Errorf("reading the destination: %w", err)
		}
		if source.equals(present) {
			if err := b.keepUp(ctx); err != nil {
				return gone, err
			}
			return unchanged, b.noteEqual(p.key, source, present)
		}
	}
	t := transfer{bucket: b.bucket, key: p.key, mayCommit: func(ctx context.Context, sent look) error {
		if p.to.exists() {
			if err := b.confirm(ctx); err != nil {
				return err
			}
		}
		return b.noteSent(p, sent)
	}}
	source, written, err := b.copy(ctx, t, source.ETag)
	if err != nil || !source.exists() {
		return gone, err
	}
	return copied, b.noteEqual(p.key, source, written)
}

// ripe returns the source's file, after waiting once until a change would show in its look.
func (b *job) ripe(ctx context.Context, key string) (version, error) {
	v, err := b.From.head(ctx, b.bucket, key)
	if err == nil && v.ripensIn > 0 {
		select {
		case <-time.After(v.ripensIn):
		case <-ctx.Done():
		}
		v, err = b.From.head(ctx, b.bucket, key)
	}
	if err != nil {
		return v, fmt.Errorf("reading: %w", err)
	}
	return v, nil
}

func (b *job) noteEqual(key string, source, written version) error {
	equal := note{Source: b.source, Salvaged: b.salvaged, From: source.look, To: written.look, Unripe: source.ripensIn > 0}
	if err := b.memory.remember(b.place, key, equal); err != nil {
		return err
	}
	return b.memory.forget(b.sent(), key)
}

// copy transfers the source's file, which was last seen with this ETag, and reads back what the destination has kept.
// source is zero if the file has been deleted, and written is zero if somebody has already replaced the copy.
func (m *Mirror) copy(ctx context.Context, template transfer, etag string) (source, written version, err error) {
	for try := 1; ; try++ {
		t := template
		t.Mirror = m
		stored, err := t.run(ctx, etag)
		if err == nil {
			written, err = m.readBack(ctx, &t, stored)
			return t.source, written, err
		}
		if !errors.Is(err, errAgain) || try == tries {
			return source, written, err
		}
		present, err := m.From.head(ctx, t.bucket, t.key)
		if err != nil || !present.exists() {
			return source, written, err
		}
		if err := m.markAfter(ctx, present, 0); err != nil { // a wait would let it change again
			return source, written, err
		}
		etag = present.ETag
	}
}

func (m *Mirror) readBack(ctx context.Context, t *transfer, etag string) (version, error) {
	written, err := m.To.head(ctx, t.bucket, t.key)
	switch {
	case err != nil:
		return version{}, fmt.Errorf("reading the copy back: %w", err)
	case written.ETag != etag && m.Restore:
		return version{}, nil
	case written.ETag != etag || written.Size != t.source.Size:
		return version{}, errors.New("the destination does not show the copy under this key")
	case t.source.differsFrom(written) != "":
		return version{}, fmt.Errorf("the destination has not kept the header %s", t.source.differsFrom(written))
	}
	return written, nil
}

// remove deletes a file that the source has deleted. It keeps one that only an earlier bucket of the name has had,
// because a store that is being restored lacks files too. So does one that has been salvaged.
func (b *job) remove(ctx context.Context, p pair, known *note) (outcome, error) {
	key := p.key
	if err := b.checkNotRestoring(ctx); err != nil {
		return gone, err
	}
	guarded := known != nil && !b.AcceptLoss
	if guarded && known.Source != b.source {
		return gone, kept("the source or its bucket has been made anew, and no run has seen this file there")
	}
	present, err := b.From.head(ctx, b.bucket, key)
	if err != nil || present.exists() {
		return gone, err
	}
	if guarded && (known.Salvaged != present.salvaged || known.Salvaged != b.salvaged) { // a server of 0.3.0 tells of none
		return gone, kept("the source has been salvaged or has gone back since it had this file, and may have lost it")
	}
	if known == nil && !b.AcceptLoss {
		if err := b.checkDeleted(ctx, key, present); err != nil {
			return gone, err
		}
	}
	switch stranger, err := b.isStranger(ctx, p, known); {
	case err != nil:
		return gone, err
	case stranger:
		return gone, errStranger
	}
	if err := b.confirm(ctx); err != nil {
		return gone, err
	}
	if _, err := b.To.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.bucket, Key: &key}); err != nil {
		return gone, fmt.Errorf("deleting: %w", err)
	}
	return deleted, errors.Join(b.memory.forget(b.place, key), b.memory.forget(b.sent(), key))
}
