package s3

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/server/coord"
)

const (
	// parallelLooks and parallelDeletes are how many keys of one DeleteObjects are in flight.
	parallelLooks, parallelDeletes = 128, 32
	// pooledKeys is how many keys a keyPool has in flight. A bucket gets half.
	pooledKeys = 256
	// fewKeys is the size up to which a call never queues behind large ones.
	fewKeys = 4
	// pageWidth is how many of a call's keys in flight a page stands for.
	pageWidth = 16
)

// keyPool bounds the keys that all DeleteObjects together have in flight. Each is a task and a round that no budget counts,
// and calls that all ran at once would all turn late.
type keyPool struct {
	keys    *budget.Budget
	perCall int
}

// keyPools keeps looks and reservations from queueing behind deletes, which would make their calls late.
type keyPools struct{ looks, deletes keyPool }

func newKeyPools() keyPools {
	return keyPools{
		looks:   keyPool{budget.Of(pooledKeys), parallelLooks},
		deletes: keyPool{budget.Of(pooledKeys), parallelDeletes},
	}
}

// batch has places in a DeleteObjects. The keys of a page share their messages. Each of keys is as from byKey.
type batch struct{ pages, keys [][]int }

// fanOut is a call's turn in a keyPool. It lasts for all the call's keys, so that calls finish one after another.
type fanOut struct {
	q *request
	batch
	width int
	share budget.Share
}

// awaitFanOut waits for a turn, which must then be run. It fails with SlowDown.
func (q *request) awaitFanOut(pool keyPool, b batch, patience time.Duration) (*fanOut, error) {
	f := &fanOut{q: q, batch: b, width: min(len(b.keys)+len(slices.Concat(b.pages...)), pool.perCall)}
	if f.width <= fewKeys {
		return f, nil
	}
	var err error
	if f.share, err = q.AwaitShare(pool.keys, q.Bucket, int64(f.width), patience); err != nil {
		return nil, cmp.Or[error](q.ended(), s3err.New(http.StatusServiceUnavailable, "SlowDown",
			"This server has too many DeleteObjects under way. Nothing has changed; reduce the request rate."))
	}
	return f, nil
}

// run calls doPage for each page, and then doKey for each key, and ends the turn. It starts no more once one has failed or the request has ended.
func (f *fanOut) run(doPage, doKey func(places []int) error) error {
	defer f.share.Release()
	if err := f.each(f.pages, 1+(f.width-1)/pageWidth, doPage); err != nil {
		return err
	}
	return f.each(f.keys, f.width, doKey)
}

func (f *fanOut) each(groups [][]int, width int, do func(places []int) error) error {
	group, ctx := errgroup.WithContext(f.q.R.Context())
	group.SetLimit(width)
	for _, places := range groups {
		group.Go(func() error {
			if ctx.Err() != nil {
				return coord.ErrAbandoned // after a failure, Wait returns that instead
			}
			return do(places)
		})
	}
	return group.Wait()
}

// ended returns an error once the request's connection has closed.
func (q *request) ended() error {
	if q.R.Context().Err() != nil {
		return coord.ErrAbandoned
	}
	return nil
}
