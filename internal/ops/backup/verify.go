package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// portion is the segments of a stripe that one shard reads.
type portion struct {
	stripe
	share span
}

// portionsOf returns a shard's portions of each bucket that it touches, the largest first.
func (c *contents) portionsOf(s Shard) [][]portion {
	var stripes []stripe
	var sizes []Count
	for _, bucket := range slices.Sorted(maps.Keys(c.buckets)) {
		for _, stripe := range c.buckets[bucket] {
			stripes, sizes = append(stripes, stripe), append(sizes, stripe.Count)
		}
	}
	byBucket := map[string][]portion{}
	for i, share := range s.deal(sizes) {
		byBucket[stripes[i].Bucket] = append(byBucket[stripes[i].Bucket], portion{stripes[i], share})
	}
	return slices.SortedFunc(maps.Values(byBucket), func(a, b []portion) int { return int(b[0].Files - a[0].Files) })
}

// eachBucket has do deal with the shard's portions, a bucket at a time.
func (j *job) eachBucket(ctx context.Context, c *contents, do func(bucket string, portions []portion) error) error {
	buckets := c.portionsOf(j.Shard)
	for _, p := range slices.Concat(buckets...) {
		j.expect(p.share.of(p.Count))
	}
	return j.sideBySide(ctx, len(buckets), func(i int) error { return do(buckets[i][0].Bucket, buckets[i]) })
}

// eachSegment visits a portion's segments in order, each with the key before it. It names those that cannot be read,
// goes on past them, and reports whether there were none.
func (j *job) eachSegment(ctx context.Context, p portion, visit func(after string, entries []entry)) (whole bool) {
	segments, err := j.vault.segmentsOf(ctx, p.Index)
	whole = j.checkRead(ctx, p.Bucket, "", err)
	from, to := p.share.pick(len(segments))
	for i := from; i < to && ctx.Err() == nil; i++ {
		var after string
		if i > 0 {
			after = segments[i-1].Last
		}
		entries, err := load[[]entry](ctx, j.vault, segments[i].object)
		if err != nil {
			err = fmt.Errorf("the keys above %q up to %q: %w", after, segments[i].Last, err)
			whole = j.checkRead(ctx, p.Bucket, "", err)
		}
		visit(after, entries)
	}
	return whole
}

// checkRead reports whether a read of the vault has succeeded. A vault that does not answer ends the command.
func (j *job) checkRead(ctx context.Context, bucket, key string, err error) bool {
	if errors.Is(err, errDamaged) || remote.StatusOf(err) != 0 {
		j.fail(ctx, bucket, key, err)
	} else {
		j.stopFor(err)
	}
	return err == nil
}

// Verified is the result of Verify.
type Verified struct {
	Count
	Failed remote.Failures `json:"failed"`
}

// Verify reads every byte that a snapshot names, and checks it against its SHA-256.
func (v *Vault) Verify(ctx context.Context, snapshot string, o Options) (*Verified, error) {
	c, err := v.open(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	tally, err := v.run(ctx, o, func(ctx context.Context, j *job) error {
		_, err := load[api.Export](ctx, v, c.Export)
		j.checkRead(ctx, "the export", "", err)
		return j.eachBucket(ctx, c, func(_ string, portions []portion) error {
			for _, p := range portions {
				j.verify(ctx, p)
			}
			return nil
		})
	})
	return &Verified{tally.Count, tally.Failed}, err
}

func (j *job) verify(ctx context.Context, p portion) {
	var pending sync.WaitGroup
	defer pending.Wait()
	j.eachSegment(ctx, p, func(_ string, entries []entry) {
		for _, e := range entries {
			j.transfer(&pending, func(buffer *bytes.Buffer) {
				for c := range e.allChunks() {
					if _, err := j.vault.get(ctx, c.in(p.Bucket), buffer); !j.checkRead(ctx, p.Bucket, e.Key, err) {
						return
					}
				}
				j.countKept(e.versions()...)
			})
		}
	})
}
