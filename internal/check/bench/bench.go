// Package bench puts load on an S3 store, measures how long callers wait, and checks every answer.
package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/check/history"
)

// Bench is a run of one Workload on one store. All its loads share one history, and its keys have a prefix of their
// own, so they start absent whatever the buckets already hold.
type Bench struct {
	workload      Workload
	connection    *connection
	bodies        *bodies
	buckets, keys zipf
	bucketNames   []string
	prefix        string
	epoch         time.Time // the history's time zero

	history  history.History
	ledger   ledger
	versions versionLedger
	calls    atomic.Uint64   // numbers the values and the new keys
	editing  []atomic.Uint64 // the numbers of the files that are being edited
	swaps    atomic.Uint64
	turns    turns
	written  atomic.Int64
	callers  atomic.Uint64 // numbers the random streams
}

// New sends no request.
func New(target Target, w Workload) (*Bench, error) {
	if err := w.Validate(); err != nil {
		return nil, err
	}
	connection, err := connect(target)
	if err != nil {
		return nil, err
	}
	b := &Bench{
		workload: w, connection: connection, bodies: newBodies(&w),
		buckets: newZipf(w.Buckets, w.Zipf), keys: newZipf(w.Keys, w.Zipf),
		prefix: fmt.Sprintf("%08x/", rand.Uint32()), epoch: time.Now(), editing: make([]atomic.Uint64, w.Editing),
	}
	for i := range w.Buckets {
		b.bucketNames = append(b.bucketNames, w.BucketName(i))
	}
	return b, nil
}

// Close releases the connections.
func (b *Bench) Close() { b.connection.close() }

// Buckets returns the names of the buckets, hottest first.
func (b *Bench) Buckets() []string { return b.bucketNames }

// Epoch is the instant from which the times in a violation count.
func (b *Bench) Epoch() time.Time { return b.epoch }

// Written returns the bytes of all PUTs so far.
func (b *Bench) Written() int64 { return b.written.Load() }

func (b *Bench) now() time.Duration { return time.Since(b.epoch) }

func (b *Bench) key(id keyID) history.Key {
	return history.Key{Bucket: b.bucketNames[id.bucket], Name: id.name(b.prefixOf(id))}
}

// Progress is told that done of total steps are done. Several goroutines may call it at once. It may be nil.
type Progress func(step string, done, total int)

// Prepare creates the buckets that are missing, and writes the cold files and the preloaded keys.
func (b *Bench) Prepare(ctx context.Context, progress Progress) error {
	w := &b.workload
	if err := b.CreateBuckets(ctx, b.usedBuckets(), progress); err != nil {
		return err
	}
	err := b.each(ctx, "writing cold files", w.ColdFiles, progress, func(c *caller, i int) error {
		return c.put(b.place(coldKeys, i), putOptions{})
	})
	if err != nil {
		return err
	}
	if w.RecentFiles > 0 {
		return b.each(ctx, "writing recent files", w.RecentFiles, progress, func(c *caller, i int) error {
			return c.put(b.place(sharedKeys, i), putOptions{})
		})
	}
	return b.each(ctx, "writing files", w.Buckets*w.Preload, progress, func(c *caller, i int) error {
		return c.put(keyID{int32(i % w.Buckets), sharedKeys, uint64(i / w.Buckets)}, putOptions{})
	})
}

// CreateBuckets creates those that are missing.
func (b *Bench) CreateBuckets(ctx context.Context, names []string, progress Progress) error {
	return b.each(ctx, "creating buckets", len(names), progress, func(c *caller, i int) error {
		if err := c.createBucket(names[i]); err != nil || !b.workload.Versioning {
			return err
		}
		return c.enableVersioning(names[i])
	})
}

// Verify reads back every key that was ever written and lists every bucket, then judges all that has been recorded.
// No Load may be running. The error is the report's. A read-back that fails makes the verdict inconclusive.
func (b *Bench) Verify(ctx context.Context, maxRefusal time.Duration, progress Progress) (history.Report, error) {
	keys, buckets := b.ledger.keys(), b.usedBuckets()
	err := b.each(ctx, "reading every file back", len(keys), progress, func(c *caller, i int) error {
		_, err := c.read(history.Get, keys[i])
		return err
	})
	if err == nil {
		err = b.each(ctx, "listing every bucket", len(buckets), progress, func(c *caller, i int) error {
			return c.listAll(buckets[i])
		})
	}
	if err == nil && b.checksVersions() {
		err = b.each(ctx, "listing every version", len(buckets), progress, func(c *caller, i int) error {
			return c.listVersions(buckets[i])
		})
	}
	b.settleLedger()
	report := b.history.Check(maxRefusal)
	if err != nil {
		report.Broken++
		report.Violations = append(report.Violations, history.Violation{Fault: history.Inconclusive, Key: "the read-back", Why: err.Error()})
	} else {
		b.versions.check(&report)
	}
	return report, report.Err()
}

// Clean deletes the files of this run, and leaves the buckets.
func (b *Bench) Clean(ctx context.Context, progress Progress) error {
	keys := b.ledger.keys()
	return b.each(ctx, "deleting files", len(keys), progress, func(c *caller, i int) error { return c.delete(keys[i]) })
}

const choreWorkers = 64

// each runs do for 0 to total-1 in parallel, and stops at the first error.
func (b *Bench) each(ctx context.Context, step string, total int, progress Progress, do func(*caller, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next, done atomic.Int64
	for range choreWorkers {
		c := b.newCaller(ctx, new(counters))
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < total; i = int(next.Add(1)) - 1 {
				if err := do(c, i); err != nil {
					return fmt.Errorf("%s: %w", step, err)
				}
				if progress != nil {
					progress(step, int(done.Add(1)), total)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (c *caller) createBucket(name string) error {
	return c.call(callOptions{}, func(a *attempt) error {
		response, err := a.send(request{method: http.MethodPut, bucket: name})
		if err == nil {
			return response.body.Close()
		}
		if code := errorCode(err); code == "BucketAlreadyOwnedByYou" || code == "BucketAlreadyExists" {
			return nil
		}
		return err
	})
}
