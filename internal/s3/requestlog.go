package s3

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/transport"
)

const (
	// A request is slow if its answer takes slowAfter to begin, not counting the client's time, and slowPerMiB for its body.
	slowAfter, slowPerMiB = time.Second, 50 * time.Millisecond
	// Each kind of line may come linesAtOnce in a row, and then one a second.
	linesAtOnce = 10
)

// tellTiming gives a client that has asked for them the facts of a slow request's log line, in the W3C's Server-Timing.
func (q *request) tellTiming() {
	t := &q.trace
	if q.R.Header[extension.TimingHeader] == nil || t.Status >= http.StatusMultipleChoices || q.Key == "" {
		return
	}
	q.Watch.Settle(t.Wait)
	var metrics []string
	for i := range transport.Steps {
		metrics = append(metrics, fmt.Sprintf("%v;dur=%.2f", i, float64(q.Watch.Spent(i))/1e6))
	}
	if q.Delays != nil && q.claim.AccessKey != "" { // strangers learn no server's name
		if delays := q.Delays(t.Wait); delays != "" {
			metrics = append(metrics, fmt.Sprintf("waited-for;desc=%q", delays))
		}
	}
	q.Set("Server-Timing", strings.Join(metrics, ", "))
}

// logLine is one kind of line about requests. Each has a limit of its own, so that a flood of one hides no other.
type logLine struct {
	level   slog.Level
	message string
	limit   *rate.Limiter
	omitted atomic.Int64 // since the last that was written
}

type requestLog struct{ failed, shed, slow, refused *logLine }

func newRequestLog() requestLog {
	line := func(level slog.Level, message string) *logLine {
		return &logLine{level: level, message: message, limit: rate.NewLimiter(1, linesAtOnce)}
	}
	return requestLog{
		line(slog.LevelWarn, "request failed"), line(slog.LevelWarn, "request shed"), line(slog.LevelWarn, "slow request"), line(slog.LevelInfo, "request refused"),
	}
}

// lineFor returns nil for a request that went well. A missing file or a condition that fails is an answer like any other.
func (l requestLog) lineFor(t *trace, forClient time.Duration) *logLine {
	allowed := slowAfter + time.Duration(t.Received>>20)*slowPerMiB + forClient
	switch {
	case t.Limited:
		return l.refused
	case t.code == "SlowDown":
		return l.shed
	case t.Status >= http.StatusInternalServerError && t.Status != http.StatusNotImplemented,
		t.Status == http.StatusOK && t.cause != nil: // a key of DeleteObjects
		return l.failed
	case t.Status == http.StatusBadRequest, t.Status == http.StatusForbidden, t.Status == http.StatusLengthRequired, t.Status == http.StatusNotImplemented:
		return l.refused
	case t.Wait >= allowed:
		return l.slow
	}
	return nil
}

// logTrouble leaves out the key and the query: a log outlives the erasing of a file, and a query may hold a signature.
func (q *request) logTrouble() {
	t := &q.trace
	line := q.lines.lineFor(t, q.Watch.Spent(transport.StepClient))
	if line == nil {
		return
	}
	if !line.limit.Allow() {
		line.omitted.Add(1)
		return
	}
	facts := []slog.Attr{
		slog.String("operation", t.Kind.String()), slog.String("bucket", cut(q.Bucket, maxBucketName)), slog.Int("status", t.Status),
		slog.Duration("wait", t.Wait.Round(time.Millisecond)), slog.String("client", q.claim.Sender.Client.String()),
	}
	note := func(name, value string) {
		if value != "" {
			facts = append(facts, slog.String(name, value))
		}
	}
	note("steps", q.Watch.Describe(t.Wait))
	if q.Delays != nil && line != q.lines.refused {
		note("waited_for", q.Delays(q.Watch.Elapsed()))
	}
	note("code", t.code)
	if t.cause != nil && line == q.lines.failed {
		note("error", t.cause.Error())
	}
	if n := line.omitted.Swap(0); n > 0 {
		facts = append(facts, slog.Int64("omitted", n))
	}
	q.log().LogAttrs(context.Background(), line.level, line.message, facts...)
}
