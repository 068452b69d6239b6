package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

const (
	transfers     = 32
	bucketsAtOnce = 8
	// mostFailures ends a run, since each is kept to be named.
	mostFailures = 100_000
	// mostKept bounds how many kept files are named. They end no run, since the rest must still be copied.
	mostKept = 10_000
)

// Mirror is one run.
type Mirror struct {
	From, To *remote.Store
	// Source tells this source from others that are moved in with the same state.
	Source string
	// Bucket is empty for all.
	Bucket string
	// State is a directory.
	State string
	// Delete removes what the source no longer has.
	Delete bool
	// AcceptLoss lets the run undo what others have done at the destination. A restore does without what it names.
	AcceptLoss bool
	// Restore replaces nothing at the destination, and writes each file once. Unless AcceptRevival is set,
	// it writes only into buckets that it has created, which refuse deletes until it has ended.
	// Without Restore, AcceptRevival copies what the destination lacks, though the state is newer than its buckets.
	Restore, AcceptRevival bool
	// OpaqueETags is set if the source's ETags look like MD5s, and may be none.
	OpaqueETags bool
	// Progress is called after each file, by one goroutine at a time.
	Progress func(*Result)

	state    *state
	listings *listings
	// salvaged is the destination's extension.SalvagedHeader, as the run began.
	salvaged string
	// adopted and inUse are as in a bucketEntry, for the whole run. bucketDeleted is set if the destination has deleted one.
	adopted, inUse bool
	bucketDeleted  atomic.Bool
	probes         probes
	files          errgroup.Group
	stop           context.CancelCauseFunc

	mu     sync.Mutex
	result Result
	kept   int
}

// Result counts files.
type Result struct {
	Copied    int             `json:"copied"`
	Unchanged int             `json:"unchanged"`
	Deleted   int             `json:"deleted"`
	Failed    remote.Failures `json:"failed"`
}

type outcome uint8

const (
	uncounted outcome = iota
	copied
	unchanged
	deleted
)

// Run returns a result once it has begun, even if it is then cut short.
func (m *Mirror) Run(ctx context.Context) (*Result, error) {
	return m.run(ctx, func(ctx context.Context) (err error) {
		if m.listings, err = openListings(m.State); err != nil {
			return err
		}
		jobs, err := m.plan(ctx)
		if err == nil {
			jobs = runEach(ctx, jobs, (*job).survey)
			err = m.noteCutover(ctx, jobs)
		}
		if err == nil {
			runEach(ctx, jobs, (*job).run)
		}
		return errors.Join(err, m.listings.close())
	})
}

// runEach returns the jobs whose step has succeeded, and names the others.
func runEach(ctx context.Context, jobs []*job, step func(*job, context.Context) error) []*job {
	var buckets errgroup.Group
	buckets.SetLimit(bucketsAtOnce)
	for i, j := range jobs {
		buckets.Go(func() error {
			if err := step(j, ctx); err != nil {
				j.count(ctx, "", uncounted, err)
				jobs[i] = nil
			}
			return nil
		})
	}
	_ = buckets.Wait() // each has its own outcome
	return slices.DeleteFunc(jobs, func(j *job) bool { return j == nil })
}

func (m *Mirror) run(ctx context.Context, work func(context.Context) error) (_ *Result, err error) {
	if m.state, err = openState(m.State); err != nil {
		return nil, err
	}
	ctx, m.stop = context.WithCancelCause(ctx)
	defer m.stop(nil)
	m.result.Failed = remote.Failures{}
	m.probes.heeded = map[condition]bool{}
	m.files.SetLimit(transfers)
	err = work(ctx)
	err = errors.Join(m.files.Wait(), cmp.Or(context.Cause(ctx), err), m.state.db.Close())
	m.result.Failed.Sort()
	return &m.result, err
}

func (m *Mirror) tally(ctx context.Context, file api.File, o outcome, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch {
	case err != nil && ctx.Err() != nil: // the run fails as a whole
	case errors.Is(err, errKept):
		m.kept++
		if m.kept <= mostKept {
			m.result.Failed = append(m.result.Failed, remote.Failure{File: file, Why: err.Error()})
		}
	case err != nil:
		m.result.Failed = append(m.result.Failed, remote.Failure{File: file, Why: err.Error()})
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
