package standby

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/sys/abandon"
)

// list pays a listing by owing each key that differs (rule S3). After a failure it goes on from the same page.
func (p *partition) list(ctx context.Context, l *owedListing) {
	b, err := p.view.Load().copyOf(l.Range.Bucket)
	if b != nil {
		// A paused worker's write could land behind the listing, and no hint would be left to mend it.
		_, err = abandon.OnCancel(ctx, func() (any, error) { return nil, p.To.failure(p.To.Admin.Renew(ctx, b.ID)) })
		if err == nil {
			err = p.listPages(ctx, l, b)
		}
	}
	if err != nil {
		if !errors.Is(err, errNoBucketYet) {
			p.warn(ctx, "list a bucket", err, "bucket", b.Name)
		}
		time.AfterFunc(time.Second, func() { p.toList.add(l) })
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.listings[l.Range] == l {
		delete(p.listings, l.Range)
	}
}

// listPages ends early if a later listing of the range has taken this one's place.
func (p *partition) listPages(ctx context.Context, l *owedListing, b *config.Bucket) error {
	for p.awaitRoom(ctx, maxOwed/2) {
		source, err := p.From.Store.Resync(ctx, l.Resync)
		if err != nil {
			return p.From.failure(err)
		}
		same := l.Resync
		same.Range.Bucket = b.ID
		standby, err := p.To.Store.Resync(ctx, same)
		if err != nil {
			return p.To.failure(err)
		}
		keys, next := differing(source, standby, p.view.Load().lastBreak() != 0)

		p.mu.Lock()
		for _, key := range keys {
			if f := p.owe(l.Range.Bucket, key, l.Since); f != nil {
				p.toCopy.add(f)
			}
		}
		l.From = next
		ended := len(next) == 0 || p.listings[l.Range] != l
		p.mu.Unlock()
		if ended {
			return nil
		}
	}
	return ctx.Err()
}

// differing compares two pages that begin at one name, as far as both reach. next is empty if that is the end.
func differing(source, standby *api.Resynced, hadBreak bool) (keys []string, next []byte) {
	next = source.Next
	if len(next) == 0 || len(standby.Next) > 0 && bytes.Compare(standby.Next, next) < 0 {
		next = standby.Next
	}
	isReached := func(f api.FileChange) bool { return len(next) == 0 || f.Key < string(next) }
	copies := make(map[string]api.FileChange, len(standby.Files))
	for _, f := range standby.Files {
		copies[f.Key] = f
	}
	for _, f := range source.Files {
		if isReached(f) && !isCurrent(copies[f.Key], f, hadBreak) {
			keys = append(keys, f.Key)
		}
		delete(copies, f.Key)
	}
	for _, f := range copies {
		if isReached(f) {
			keys = append(keys, f.Key)
		}
	}
	return keys, next
}

// isCurrent goes by the heads. They speak for all of a key's versions, unless a break may have taken some.
func isCurrent(copied, source api.FileChange, hadBreak bool) bool {
	return (source.VersionID == "" || !hadBreak) && copied.Source == source.Source
}

// dropBuckets empties and deletes the buckets that the source has deleted.
func (w *worker) dropBuckets(ctx context.Context) {
	for pause(ctx, teamsEvery) {
		var group errgroup.Group
		group.SetLimit(listingsAtOnce)
		for _, b := range w.view.Load().Gone {
			group.Go(func() error {
				if err := w.dropBucket(ctx, b); err != nil && !remote.HasCode(err, "NoSuchBucket") {
					return fmt.Errorf("%s: %w", b.Name, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			w.warn(ctx, "delete a bucket", err)
		}
	}
}

func (w *worker) dropBucket(ctx context.Context, b *config.Bucket) error {
	for rest := (api.Resync{Range: api.KeyRange{Bucket: b.ID, To: math.MaxUint64}}); ; {
		page, err := w.To.Store.Resync(ctx, rest)
		if err != nil {
			return err
		}
		var group errgroup.Group
		for _, f := range page.Files {
			w.copySlots <- struct{}{}
			group.Go(func() error {
				defer func() { <-w.copySlots }()
				return w.dropKey(ctx, w.jobOf(w.view.Load(), b, f.Key), b.ID)
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if rest.From = page.Next; len(rest.From) == 0 {
			_, err := w.To.Store.Ask(ctx, remote.Call{Method: http.MethodDelete, Bucket: b.Name})
			return err
		}
	}
}
