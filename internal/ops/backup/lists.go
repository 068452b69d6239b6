package backup

import (
	"context"
	"fmt"
	"iter"
	"sync"

	"baton.example/baton/internal/ops/remote"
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

// listing yields a bucket's files above a key. The lists rely on Baton's order, so any other is an error.
func listing(ctx context.Context, cluster *remote.Store, bucket, after string) iter.Seq2[remote.Listed, error] {
	return func(yield func(remote.Listed, error) bool) {
		for page, err := range cluster.Pages(ctx, remote.Listing{Bucket: bucket, After: after}) {
			if err != nil {
				yield(remote.Listed{}, fmt.Errorf("listing the bucket %s: %w", bucket, err))
				return
			}
			for _, file := range page {
				if file.Key <= after {
					yield(remote.Listed{}, fmt.Errorf("the bucket %s lists %q after %q", bucket, file.Key, after))
					return
				}
				after = file.Key
				if !yield(file, nil) {
					return
				}
			}
		}
	}
}
