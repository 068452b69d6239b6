package backup

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/record"
)

// known has lists that were found whole, by their digests. A new list with the same digest need not be written.
type known struct{ objects sync.Map }

func (k *known) add(o object) {
	if k != nil && o.SHA256 != "" {
		k.objects.Store(o.SHA256, o)
	}
}

func (k *known) find(digest string) (object, bool) {
	if k == nil {
		return object{}, false
	}
	found, _ := k.objects.Load(digest)
	o, ok := found.(object)
	return o, ok
}

func (v *Vault) segmentsOf(ctx context.Context, index object) ([]segment, error) {
	if index == (object{}) {
		return nil, nil
	}
	return load[[]segment](ctx, v, index)
}

// cursor goes forward through some segments, and has one of them in memory.
type cursor struct {
	vault    *Vault
	segments []segment
	entries  []entry
	// whole, unless it is nil, is told of each segment that has been read.
	whole *known
	// passed is set once the cursor has gone past an entry that nobody asked for.
	passed bool
}

// peek returns the first entry whose key is not below from, or nil at the end.
// After an error the cursor goes on with the next segment.
func (c *cursor) peek(ctx context.Context, from string) (_ *entry, err error) {
	for {
		for len(c.entries) > 0 && c.entries[0].Key < from {
			c.entries, c.passed = c.entries[1:], true
		}
		if len(c.entries) > 0 {
			return &c.entries[0], nil
		}
		if len(c.segments) == 0 {
			return nil, nil
		}
		next := c.segments[0]
		c.segments = c.segments[1:]
		if next.Last != "" && next.Last < from {
			c.passed = true
			continue
		}
		if c.entries, err = load[[]entry](ctx, c.vault, next.object); err != nil {
			return nil, err
		}
		c.whole.add(next.object)
	}
}

// take returns a key's entry, or nil, and goes past it. Keys are taken in rising order.
func (c *cursor) take(ctx context.Context, key string) (*entry, error) {
	e, err := c.peek(ctx, key)
	if e == nil || e.Key != key {
		return nil, err
	}
	c.entries = c.entries[1:]
	return e, nil
}

// cursorsOn returns a cursor for each stripe.
func (v *Vault) cursorsOn(ctx context.Context, stripes []stripe) ([]*cursor, error) {
	cursors := make([]*cursor, len(stripes))
	for i, s := range stripes {
		segments, err := v.segmentsOf(ctx, s.Index)
		if err != nil {
			return nil, err
		}
		cursors[i] = &cursor{vault: v, segments: segments}
	}
	return cursors, nil
}

// listed is a key in the cluster. Its Look is zero if its current version is a delete marker.
type listed struct {
	remote.Listed
	// versions has all of them, newest first. It is nil in a bucket that has never had versioning.
	versions []remote.Version
}

// listing yields a bucket's keys above one. The lists rely on Baton's order, so any other is an error.
func listing(ctx context.Context, cluster *remote.Store, bucket, after string) iter.Seq2[listed, error] {
	return func(yield func(listed, error) bool) {
		list := listFiles
		mode, err := cluster.Versioning(ctx, bucket)
		if mode != record.Unversioned {
			list = listVersions
		}
		if err == nil {
			err = list(ctx, cluster, remote.Listing{Bucket: bucket, After: after}, func(file listed) bool {
				if file.Key <= after {
					yield(listed{}, fmt.Errorf("the bucket %s lists %q after %q", bucket, file.Key, after))
					return false
				}
				after = file.Key
				return yield(file, nil)
			})
		}
		if err != nil {
			yield(listed{}, fmt.Errorf("listing the bucket %s: %w", bucket, err))
		}
	}
}

func listFiles(ctx context.Context, cluster *remote.Store, l remote.Listing, yield func(listed) bool) error {
	for page, err := range cluster.Pages(ctx, l) {
		if err != nil {
			return err
		}
		for _, file := range page {
			if !yield(listed{Listed: file}) {
				return nil
			}
		}
	}
	return nil
}

// listVersions yields a key only once it has seen all its versions.
func listVersions(ctx context.Context, cluster *remote.Store, l remote.Listing, yield func(listed) bool) error {
	var file listed
	for v, err := range cluster.Versions(ctx, l) {
		if err != nil || v.Key != file.Key && file.Key != "" && !yield(file) {
			return err
		}
		if v.Key != file.Key || v.IsLatest { // a key starts again if a page has ended with a version that is gone
			file = listed{Listed: remote.Listed{Key: v.Key, Look: v.Look(), Changed: v.BatonChanged}}
		}
		file.versions = append(file.versions, v)
	}
	if file.Key != "" {
		yield(file)
	}
	return nil
}
