package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"

	"baton.example/baton/internal/check/history"
)

// Filled describes files that were put straight into the servers' stores. Each has the bytes of one of the Originals,
// and its name says which. Nothing writes to them, so their reads are checked at once, and stay out of the history.
type Filled struct {
	Buckets []string
	Files   int // in each bucket
	// Size and Tail are those of the Workload that wrote the Originals.
	Size      int64
	Tail      float64
	Originals []Original
}

// Original is a file that was uploaded as any other is.
type Original struct {
	Name  string
	Value history.Value
	Size  int64
	ETag  string
}

// File returns the name of a bucket's i-th file, and the index of its original. Names rise with i, and are otherwise random.
func (f *Filled) File(bucket, i int) (name string, original int) {
	drawn, step := scatter(uint64(bucket)<<32|uint64(i)), math.MaxUint64/uint64(f.Files)
	return fmt.Sprintf("%016x/%016x.png", uint64(i)*step+scatter(drawn)%step, drawn), int(drawn % uint64(len(f.Originals)))
}

// WriteOriginals uploads so many files to a bucket. All have more than least bytes.
func (b *Bench) WriteOriginals(ctx context.Context, bucket string, count int, least int64, progress Progress) ([]Original, error) {
	if b.workload.Size <= least {
		return nil, fmt.Errorf("the mean size must be above %d bytes", least)
	}
	var originals []Original
	for v := history.Value(1 << 60); len(originals) < count; v += 1 << callShift { // no load's calls come this far
		if size := b.bodies.size(v); size > least {
			originals = append(originals, Original{Name: fmt.Sprint("original-", len(originals)), Value: v, Size: size})
		}
	}
	return originals, b.each(ctx, "writing originals", count, progress, func(c *caller, i int) error {
		o := &originals[i]
		o.ETag = b.bodies.md5(o.Value)
		r := request{method: http.MethodPut, bucket: bucket, name: o.Name, size: o.Size, body: func() io.ReadCloser { return b.bodies.open(o.Value) }}
		return c.call(callOptions{}, func(a *attempt) error {
			response, err := a.send(r)
			if err != nil {
				return err
			}
			return response.body.Close()
		})
	})
}

// prefixOf spreads new files over the whole of a large index, where they cost more than in one corner of it.
// A listing of the run's prefix then leaves them out, and only reads check them.
func (b *Bench) prefixOf(id keyID) string {
	if b.workload.Filled == nil || id.family != coldKeys && id.family != newKeys {
		return b.prefix
	}
	return fmt.Sprintf("%016x/%s", scatter(id.index), b.prefix)
}

func (w *worker) coldGet() error {
	if w.workload.Filled != nil {
		return w.readFilled(history.Get)
	}
	_, err := w.read(history.Get, w.pickColdKey())
	return err
}

func (w *worker) head() error {
	if w.workload.Filled != nil && w.rng.Float64() < w.workload.ColdGets {
		return w.readFilled(history.Head)
	}
	_, err := w.read(history.Head, w.pickKey())
	return err
}

// readFilled reads any filled file. A wrong answer is not tried again, and fails the call.
func (c *caller) readFilled(kind history.Kind) (wrong error) {
	f := c.workload.Filled
	bucket := c.rng.IntN(len(f.Buckets))
	name, i := f.File(bucket, c.rng.IntN(f.Files))
	want := f.Originals[i]
	err := c.call(callOptions{}, func(a *attempt) error {
		response, err := a.send(request{method: kind.String(), bucket: f.Buckets[bucket], name: name})
		if asStatus(err).status == http.StatusNotFound {
			wrong = fmt.Errorf("a filled file is missing: %w", err)
			return nil
		} else if err != nil {
			return err
		}
		defer response.body.Close()
		value := want.Value
		if kind == history.Get {
			value, err = c.bodies.identify(response.body, response.size)
		}
		if err == nil && (value != want.Value || response.size != want.Size || strings.Trim(response.etag, `"`) != want.ETag) {
			wrong = errors.New("a filled file is not like its original")
		}
		return err
	})
	return errors.Join(err, wrong)
}
