package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"baton.example/baton/internal/check/history"
)

// Session is one run of `baton bench`: it fills the store, sends the load, checks every answer and cleans up.
type Session struct {
	Workload   Workload
	Pace       Pace
	Duration   time.Duration
	StartAt    time.Time // the load does not begin before this
	WriteLimit int64     // if above 0, the load ends once this many bytes have been sent
	Keep       bool      // leaves the files in the store
	// Age, if set, is called once the store is filled. The load begins when it has returned.
	Age func(context.Context) error

	// Boundary and Split, unless 0, are times into the load. The waits around the first, and on each side of the second, are reported too.
	Boundary, Split time.Duration
	Samples         string // if set, the file in which to save every wait
	JSON            bool
}

// sessionReport is what a Session prints as JSON.
type sessionReport struct {
	*Result
	Boundary time.Time      `json:"boundary,omitzero"`
	Span     *Waits         `json:"span,omitempty"`
	Before   *Waits         `json:"before,omitempty"`
	After    *Waits         `json:"after,omitempty"`
	History  history.Report `json:"history"`
}

// Run prints its progress to stderr, and the figures and the verdict to stdout.
func (s *Session) Run(ctx context.Context, target Target, stdout, stderr io.Writer) error {
	if s.Duration <= 0 || s.Boundary != 0 && (s.Boundary < SpanBefore || s.Boundary+SpanAfter > s.Duration) {
		return errors.New("--duration must be above 0, and reach from 5 s before --boundary to 25 s after it")
	}
	if err := s.Pace.Validate(); err != nil {
		return err
	}
	b, err := New(target, s.Workload)
	if err != nil {
		return err
	}
	defer b.Close()
	progress := StepPrinter(stderr)
	if err := b.Prepare(ctx, progress); err != nil {
		return err
	}
	if s.Age != nil {
		if err := s.Age(ctx); err != nil {
			return err
		}
	}

	Sleep(ctx, time.Until(s.StartAt))
	load := b.Start(ctx, s.Pace)
	_, _ = fmt.Fprintln(stderr, LoadBegins+"; the times in the verdict count from", b.Epoch().UTC().Format(time.RFC3339Nano))
	s.watch(ctx, b, load, stderr)
	report := sessionReport{Result: load.Stop()}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if s.Samples != "" {
		if err := report.SaveSamples(s.Samples); err != nil {
			return err
		}
	}
	text := report.String()
	if s.Boundary != 0 {
		report.Boundary = report.Began.Add(s.Boundary)
		report.Span = new(report.Around(report.Boundary))
		text += "\n" + report.Span.Row(SpanLabel)
	}
	if s.Split > 0 {
		split := report.Began.Add(s.Split)
		report.Before, report.After = new(report.Between(report.Began, split)), new(report.Between(split, split.Add(s.Duration)))
		text += "\n" + report.Before.Row("  before the split") + "\n" + report.After.Row("  after it")
	}
	if target.Explain {
		text += "\n\n" + report.Explain(report.Began, report.Began, time.Now())
	}
	report.History, err = b.Verify(ctx, history.PromisedRefusal, progress)
	if err == nil && !s.Keep {
		err = b.Clean(ctx, progress)
	}
	return Conclude(stdout, s.JSON, report, text, report.History, errors.Join(err, report.Err()))
}

// watch shows the load's progress until it is time to stop it.
func (s *Session) watch(ctx context.Context, b *Bench, load *Load, stderr io.Writer) {
	const ticksPerSecond = 20
	end := time.Now().Add(s.Duration)
	for tick := 1; Sleep(ctx, min(time.Second/ticksPerSecond, time.Until(end))) && time.Until(end) > 0; tick++ {
		if s.WriteLimit > 0 && b.Written() >= s.WriteLimit {
			return
		}
		if tick%ticksPerSecond == 0 {
			_, _ = fmt.Fprintf(stderr, "%7.1fs %s\n", time.Since(b.Epoch()).Seconds(), load.Glance())
		}
	}
}

// Conclude prints figures and a verdict. The error stays short, because the verdict has the evidence.
func Conclude[T any](stdout io.Writer, asJSON bool, figures T, text string, checked history.Report, failure error) error {
	var err error
	if asJSON {
		err = json.NewEncoder(stdout).Encode(figures)
	} else {
		_, err = fmt.Fprintf(stdout, "\n%s\n\n%s\n", text, Verdict(checked))
	}
	if checked.Broken > 0 {
		return fmt.Errorf("the check failed %d times, first with %q on %s", checked.Broken, checked.Violations[0].Fault, checked.Violations[0].Key)
	}
	return errors.Join(failure, err)
}

// StepPrinter prints a line when a step ends, and every two seconds before that.
func StepPrinter(w io.Writer) Progress {
	var mu sync.Mutex
	last := time.Now()
	return func(step string, done, total int) {
		mu.Lock()
		defer mu.Unlock()
		if done == total || time.Since(last) > 2*time.Second {
			last = time.Now()
			_, _ = fmt.Fprintf(w, "%s: %d of %d\n", step, done, total)
		}
	}
}
