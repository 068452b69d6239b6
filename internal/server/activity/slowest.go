package activity

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/proto/wire"
)

const (
	epochLength, keptEpochs = 20 * time.Second, 15
	// The buckets are dealt into shelves, so that one with many slow calls pushes out those of few others.
	shelves, callsPerShelf = 8, 8
)

// shelf has the slowest calls of some buckets in one epoch, slowest first.
type shelf struct {
	epoch int64
	calls []wire.TracedCall
}

// slowest keeps the slowest of the recent calls that it is given.
type slowest [keptEpochs][shelves]shelf

func (s *slowest) shelf(now time.Duration, bucket string) *shelf {
	epoch := int64(now / epochLength)
	f := &s[epoch%keptEpochs][xxhash.Sum64String(bucket)%shelves]
	if f.epoch != epoch {
		*f = shelf{epoch: epoch}
	}
	return f
}

func (f *shelf) takes(wait time.Duration) bool {
	return len(f.calls) < callsPerShelf || wait > f.calls[callsPerShelf-1].Wait
}

func (f *shelf) add(call wire.TracedCall) {
	if f.takes(call.Wait) {
		f.calls = f.calls[:min(len(f.calls), callsPerShelf-1)]
		at, _ := slices.BinarySearchFunc(f.calls, call, wire.SlowestFirst)
		f.calls = slices.Insert(f.calls, at, call)
	}
}

func (s *slowest) find(now time.Duration, asked *wire.Activity) (found []wire.TracedCall) {
	for i := range s {
		for _, f := range s[i] {
			for _, call := range f.calls {
				if f.epoch > int64(now/epochLength)-keptEpochs && asked.Picks(call.Bucket, call.Wait) {
					found = append(found, call)
				}
			}
		}
	}
	return found
}
