package standby

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/abandon"
)

// floorWait is how long a listing waits for its floor before it lists once without. No floor rises while one of the
// standby's servers is down, and the files should not wait for that.
const floorWait = 5 * time.Second

var errNoFloorYet = errors.New("the standby's new window is not its floor yet")

// renewal keeps a paused worker's write from landing behind a listing, with no hint left to mend it (rule S3).
type renewal struct {
	bucket      record.BucketID // the standby's
	began       time.Time
	isFloor     func(*config.Config) bool
	listedEarly bool
}

// list pays a listing by owing each key that differs. After a failure it goes on from the same page.
func (p *partition) list(ctx context.Context, l *owedListing) {
	l.tried = cmp.Or(l.tried, now())
	v := p.view.Load()
	b, err := v.copyOf(l.Range.Bucket, l.tried)
	if b != nil {
		err = p.listRenewed(ctx, l, v.Standby, b.ID)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil && !p.drops(err) {
		if b != nil && !errors.Is(err, errNoFloorYet) {
			p.warn(ctx, "list a bucket", err, "bucket", b.Name)
		}
		time.AfterFunc(teamsEvery, func() { p.toList.add(l) })
		return
	}
	if p.listings[l.Range] == l {
		delete(p.listings, l.Range)
	}
}

func (p *partition) listRenewed(ctx context.Context, l *owedListing, own *config.Config, id record.BucketID) (err error) {
	if l.renewal == nil || l.renewal.bucket != id {
		l.renewal = &renewal{bucket: id, began: time.Now()}
	}
	r := l.renewal
	if r.isFloor == nil {
		r.isFloor, err = abandon.OnCancel(ctx, func() (func(*config.Config) bool, error) { return p.To.Admin.Renew(id) })
	}
	switch {
	case err == nil && r.isFloor(own):
		if err := p.listPages(ctx, l, id, &l.Resync); err != nil {
			return err
		}
		return p.oweLost(ctx, l, own, id)
	case time.Since(r.began) < floorWait:
		return cmp.Or(p.To.failure(err), errNoFloorYet)
	case !r.listedEarly:
		if err := p.listPages(ctx, l, id, new(l.Resync)); err != nil {
			return err
		}
		r.listedEarly = true
	}
	return p.To.failure(cmp.Or(err, errors.New("its routes are not complete: is a server down?")))
}

// listPages advances place. It ends early if a later listing of the range has replaced this one.
func (p *partition) listPages(ctx context.Context, l *owedListing, own record.BucketID, place *api.Resync) error {
	for p.awaitRoom(ctx, maxOwed/2) {
		source, err := p.From.Store.Resync(ctx, *place)
		if err != nil {
			return p.From.failure(err)
		}
		same := *place
		same.Range.Bucket = own
		standby, err := p.To.Store.Resync(ctx, same)
		if err != nil {
			return p.To.failure(err)
		}
		v := p.view.Load()
		keys, next := differing(source, standby, v.lastBreak() != 0 || v.Break != config.Unbroken)

		p.mu.Lock()
		for _, key := range keys {
			if f := p.owe(l.Range.Bucket, key, l.Since); f != nil {
				p.toCopy.add(f)
			}
		}
		place.From = next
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
		v := w.view.Load()
		for _, b := range v.Gone {
			group.Go(func() error {
				if err := w.dropBucket(ctx, v, b); err != nil && !remote.HasCode(err, "NoSuchBucket") {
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

// dropBucket makes a doubt a break if the bucket has any file, since the source may only have taken it for empty (rule S4).
func (w *worker) dropBucket(ctx context.Context, v *view, b *config.Bucket) error {
	for rest := (api.Resync{Range: api.KeyRange{Bucket: b.ID, To: math.MaxUint64}}); ; {
		page, err := w.To.Store.Resync(ctx, rest)
		if err != nil {
			return err
		}
		if v.Break != config.Unbroken && len(page.Files) > 0 {
			return w.To.carryBreak(v.Source, v.Standby)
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
		rest.From = page.Next
		if len(rest.From) == 0 {
			byID := url.Values{api.BucketIDParam: {fmt.Sprint(b.ID)}}
			_, err := w.To.Store.Ask(ctx, remote.Call{Method: http.MethodDelete, Bucket: b.Name, Query: byID})
			return err
		}
	}
}
