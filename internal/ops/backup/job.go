package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

const (
	// DefaultTransfers is how many files are under way at once.
	DefaultTransfers = 64
	// bucketsAtOnce are walked side by side, so that small ones fill the transfers too.
	bucketsAtOnce = 16
	// mostNamed bounds the failures that are named. The rest are counted.
	mostNamed = 100_000
)

// Options are those that every command has. The zero value is valid.
type Options struct {
	Shard     Shard
	Transfers int
	// Progress is called once a second, and Say with what an operator should know. Calls do not overlap.
	Progress func(Progress)
	Say      func(string)
	// Now is the clock, if not the machine's.
	Now func() time.Time
}

func (o *Options) now() time.Time {
	if o.Now != nil {
		return o.Now()
	}
	return time.Now().UTC()
}

// Tally is what a command has done.
type Tally struct {
	// Count has the files that it has dealt with.
	Count
	// Copied counts the files of which it has written anything.
	Copied      int64 `json:"copied"`
	CopiedBytes int64 `json:"copied_bytes"`
	// Failed names the first mostNamed of the Failures.
	Failed   remote.Failures `json:"failed"`
	Failures int             `json:"failures"`
}

// Progress is a Tally so far.
type Progress struct {
	Tally
	// Expected is an estimate, and zero if there is none.
	Expected Count
	Elapsed  time.Duration
}

// job is the transfers and the tally of a command.
type job struct {
	Options
	vault *Vault
	// stop ends the command. It is for a fault of a whole store, which no file is to be blamed for.
	stop  context.CancelCauseFunc
	queue chan func(*bytes.Buffer)

	mu       sync.Mutex
	tally    Tally
	expected Count
}

// run does the work with the transfers running. The work waits for those that it has started.
func (v *Vault) run(ctx context.Context, o Options, work func(context.Context, *job) error) (Tally, error) {
	j := &job{Options: o, vault: v, queue: make(chan func(*bytes.Buffer)), tally: Tally{Failed: remote.Failures{}}}
	ctx, j.stop = context.WithCancelCause(ctx)
	var running sync.WaitGroup
	for range cmp.Or(o.Transfers, DefaultTransfers) {
		running.Go(func() {
			var buffer bytes.Buffer
			for transfer := range j.queue {
				transfer(&buffer)
			}
		})
	}
	if o.Progress != nil {
		running.Go(func() { j.report(ctx) })
	}
	err := work(ctx, j)
	err = cmp.Or(context.Cause(ctx), err)
	j.stop(nil)
	close(j.queue)
	running.Wait()
	j.tally.Failed.Sort()
	return j.tally, err
}

func (j *job) report(ctx context.Context) {
	for began, ticks := time.Now(), time.Tick(time.Second); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			j.mu.Lock()
			j.Progress(Progress{j.tally, j.expected, time.Since(began)})
			j.mu.Unlock()
		}
	}
}

// transfer waits for a free transfer, and has it do one thing with its buffer.
func (j *job) transfer(pending *sync.WaitGroup, do func(*bytes.Buffer)) {
	pending.Add(1)
	j.queue <- func(buffer *bytes.Buffer) {
		defer pending.Done()
		do(buffer)
	}
}

// sideBySide calls do for the numbers below n, bucketsAtOnce at a time. An error ends the command.
func (j *job) sideBySide(ctx context.Context, n int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(bucketsAtOnce)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		group.Go(func() error {
			j.stopFor(do(i))
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

func (j *job) stopFor(err error) {
	if err != nil {
		j.stop(err)
	}
}

func (j *job) expect(c Count) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.expected = j.expected.plus(c)
}

func (j *job) count(size int64, copied bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.tally.Count = j.tally.plus(Count{1, size})
	if copied {
		j.tally.Copied++
		j.tally.CopiedBytes += size
	}
}

// fail names a file, or with no key a bucket. Once the command has been stopped, it fails as a whole.
func (j *job) fail(ctx context.Context, bucket, key string, why error) {
	j.failFile(ctx, api.File{Bucket: bucket, Key: key}, why)
}

func (j *job) failFile(ctx context.Context, file api.File, why error) {
	if ctx.Err() != nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.tally.Failures++
	if j.tally.Failures <= mostNamed {
		j.tally.Failed = append(j.tally.Failed, remote.Failure{File: file, Why: why.Error()})
	}
}

func (j *job) say(format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.Say != nil {
		j.Say(fmt.Sprintf(format, args...))
	}
}
