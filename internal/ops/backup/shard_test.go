package backup

import (
	"math"
	"testing"
)

// The buckets have 2 billion files by Zipf's law, so the largest has 9% of them.
func TestShardsCoverEveryBucketOnceAndEvenly(t *testing.T) {
	buckets := make([]Count, 40_000)
	for i := range buckets {
		files := int64(179e6) / int64(1+i*7919%len(buckets))
		buckets[i] = Count{files, files * 300_000}
	}
	for _, shards := range []int{1, 3, 250} {
		next, least, most := make([]uint64, len(buckets)), int64(math.MaxInt64), int64(0)
		covered := 0
		for i := range shards {
			var files int64
			for bucket, share := range (Shard{i, shards}).deal(buckets) {
				same(t, "where a share begins", share.First, next[bucket])
				next[bucket], files = share.Last+1, files+share.of(buckets[bucket]).Files
				if share.Last == math.MaxUint64 {
					covered++
				}
			}
			least, most = min(least, files), max(most, files)
		}
		same(t, "buckets that are covered to their end", covered, len(buckets))
		if float64(most) > 1.01*float64(least) {
			t.Errorf("%d shards have from %d to %d files", shards, least, most)
		}
	}
}

func TestEachSegmentIsPickedByOneShard(t *testing.T) {
	for shards := 1; shards < 40; shards++ {
		for segments := range 20 {
			next := 0
			for i := range shards {
				for _, share := range (Shard{i, shards}).deal([]Count{{Files: int64(segments)}}) {
					from, to := share.pick(segments)
					same(t, "the first segment", from, next)
					next = to
				}
			}
			same(t, "segments picked", next, segments)
		}
	}
}
