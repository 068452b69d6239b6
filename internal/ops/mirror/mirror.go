package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/proto/api"
)

const (
	transfers     = 32
	bucketsAtOnce = 8
	// mostFailures ends a run, since each is kept to be named.
	mostFailures = 100_000
	// mostKept bounds how many kept files are named. They end no run, since the rest must still be backed up.
	mostKept = 10_000
)

// Mirror is one run.
type Mirror struct {
	From, To *Store
	// Bucket is empty for all.
	Bucket string
	// State is a directory.
	State string
	// Delete removes what the source no longer has.
	// Unless AcceptLoss is set, the destination keeps what the source may have lost, and a restore names what a salvage may have undone.
	Delete, AcceptLoss bool
	// Restore replaces nothing at the destination, and writes each file once.
	// Unless AcceptRevival is set, it writes only into buckets that it has created, which in Baton refuse deletes until it has ended.
	Restore, AcceptRevival bool
	// Progress is called after each file, by one goroutine at a time.
	Progress func(*Result)

	memory memory
	// beganAtPoint is set if the source's cluster was known as the run began.
	beganAtPoint       bool
	advancing, marking witness
	// marked is when the run asked for the last mark in the source's history.
	marked atomic.Pointer[time.Time]
	// salvaged and toSalvaged are those of the source and the destination, as the run began.
	salvaged, toSalvaged salvages
	files                errgroup.Group
	stop                 context.CancelCauseFunc

	mu sync.Mutex
	// history is the source's, as the state has it.
	history note
	result  Result
	kept    int
}

// Result counts files.
type Result struct {
	Copied    int       `json:"copied"`
	Unchanged int       `json:"unchanged"`
	Deleted   int       `json:"deleted"`
	Failed    []Failure `json:"failed"`
}

// Failure has no key if it is a whole bucket's.
type Failure struct {
	api.File
	Why string `json:"why"`
}

// Err returns nil unless something failed.
func (r *Result) Err() error {
	if len(r.Failed) == 0 {
		return nil
	}
	first := r.Failed[0]
	return fmt.Errorf("failures: %d; the first is %q in %s: %s", len(r.Failed), first.Key, first.Bucket, first.Why)
}

type outcome uint8

const (
	gone outcome = iota // since it was listed
	copied
	unchanged
	deleted
)

// Run returns a result once it has begun, even if it is then cut short.
func (m *Mirror) Run(ctx context.Context) (*Result, error) {
	return m.run(ctx, func(ctx context.Context) error {
		if err := m.followHistory(ctx); err != nil {
			return err
		}
		jobs, err := m.plan(ctx)
		var buckets errgroup.Group
		buckets.SetLimit(bucketsAtOnce)
		for _, b := range jobs {
			buckets.Go(func() error { m.count(ctx, api.File{Bucket: b.bucket}, gone, b.run(ctx)); return nil })
		}
		if err := errors.Join(err, buckets.Wait(), m.files.Wait()); err != nil {
			return err
		}
		if m.Restore && m.Bucket == "" && len(m.result.Failed) == 0 && ctx.Err() == nil {
			return m.memory.forget(ofRestore(), "")
		}
		return m.followHistory(ctx)
	})
}

func (m *Mirror) run(ctx context.Context, work func(context.Context) error) (_ *Result, err error) {
	if m.memory, err = openMemory(m.State); err != nil {
		return nil, err
	}
	ctx, m.stop = context.WithCancelCause(ctx)
	defer m.stop(nil)
	m.result.Failed = []Failure{}
	m.files.SetLimit(transfers)
	err = work(ctx)
	err = errors.Join(m.files.Wait(), cmp.Or(context.Cause(ctx), err), m.memory.db.Close())
	slices.SortFunc(m.result.Failed, func(a, b Failure) int { return cmp.Or(cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Key, b.Key)) })
	return &m.result, err
}

// start deals with one file, once there is room for another transfer. Its failure does not end the run.
func (m *Mirror) start(ctx context.Context, file api.File, deal func() (outcome, error)) {
	m.files.Go(func() error {
		o, err := deal()
		m.count(ctx, file, o, err)
		return nil
	})
}

func (m *Mirror) count(ctx context.Context, file api.File, o outcome, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case err != nil && ctx.Err() != nil: // the run fails as a whole
	case errors.Is(err, errKept):
		m.kept++
		if m.kept <= mostKept {
			m.result.Failed = append(m.result.Failed, Failure{file, err.Error()})
		}
	case err != nil:
		m.result.Failed = append(m.result.Failed, Failure{file, err.Error()})
		if len(m.result.Failed) >= mostFailures {
			m.stop(fmt.Errorf("stopped after %d failures", mostFailures))
		}
	case o == copied:
		m.result.Copied++
	case o == unchanged:
		m.result.Unchanged++
	case o == deleted:
		m.result.Deleted++
	}
	if m.Progress != nil {
		m.Progress(&m.result)
	}
}
