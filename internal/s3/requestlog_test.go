package s3

import (
	"bytes"
	"errors"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
)

// logOf returns what a front end logs while a test uses it.
func logOf(t *testing.T, write func(object.Write) (object.Staged, error), use func(*fixture)) string {
	var log bytes.Buffer
	f := start(t, func(f *fixture) { f.log, f.backend.write = slog.New(slog.NewTextHandler(&log, nil)), write })
	use(f)
	f.server.Close() // which waits for the requests to end
	return log.String()
}

func TestAFloodOfFailuresIsCountedAndHidesNoOtherLine(t *testing.T) {
	const flood = 200
	began := time.Now()
	log := logOf(t, func(object.Write) (object.Staged, error) { return nil, errors.New("the cause") }, func(f *fixture) {
		for range flood {
			f.do(http.MethodPut, "/files/private-name", "x")
		}
		f.do(http.MethodPut, "/files/private-name?torrent", "x")
		f.do(http.MethodGet, "/files/absent", "")
		time.Sleep(time.Second)
		f.do(http.MethodPut, "/files/private-name", "x")
	})
	failed := strings.Count(log, `code=InternalError error="the cause"`)
	if failed <= linesAtOnce || failed > linesAtOnce+int(time.Since(began).Seconds()) || !strings.Contains(log, "omitted=") ||
		strings.Count(log, "\n") != failed+1 || !strings.Contains(log, "code=NotImplemented") || strings.Contains(log, "private-name") {
		t.Errorf("the log is:\n%s", log)
	}
}

func TestOnlyAClientThatAsksIsToldWhereTheTimeWent(t *testing.T) {
	f := start(t)
	f.put("k", "x")
	want := regexp.MustCompile(`^gateway;dur=0.00, unread;dur=[\d.]+, auth;dur=[\d.]+, queue;dur=.*, record;dur=[\d.]+, waited-for;desc="s2 [^"]*"$`)
	if got := f.do(http.MethodGet, "/files/k", "", "Baton-Timing", "true").header.Get("Server-Timing"); !want.MatchString(got) {
		t.Errorf("the timing is %q", got)
	}
	if got := f.do(http.MethodGet, "/files/k", "").header.Get("Server-Timing"); got != "" {
		t.Errorf("unasked, the timing is %q", got)
	}
}

func TestASlowRequestNamesItsSlowStep(t *testing.T) {
	for _, slow := range []string{"bytes", "record"} {
		t.Run(slow, func(t *testing.T) {
			t.Parallel()
			pause := map[string]time.Duration{slow: slowAfter}
			log := logOf(t, func(object.Write) (object.Staged, error) {
				time.Sleep(pause["bytes"])
				return s3test.Staged(func(record.Meta) (record.Ballot, error) {
					time.Sleep(pause["record"])
					return record.Ballot{}, nil
				}), nil
			}, func(f *fixture) { f.put("k", "") })
			if !regexp.MustCompile(`slow request.* steps="[^"]*` + slow + ` \d+(\.\d+)?s.* waited_for="s2 `).MatchString(log) {
				t.Errorf("the log is:\n%s", log)
			}
		})
	}
}

func TestASlowClientIsNoSlowRequest(t *testing.T) {
	tr := &trace{Answer: Answer{Status: http.StatusOK, Wait: time.Minute}}
	if line := newRequestLog().lineFor(tr, time.Minute-slowAfter/2); line != nil {
		t.Errorf("it is logged as %q", line.message)
	}
}
