package s3

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/sys/turns"
)

// leavingGate admits everything, and tells of each operation that has ended.
type leavingGate chan struct{}

func (leavingGate) Enter(context.Context, admission.Call) bool { return true }
func (g leavingGate) Leave(uint64, turns.Work, time.Duration)  { g <- struct{}{} }

// An operation holds its body's share of the budget, and its answer, until it ends.
func TestAnOperationEndsBeforeASlowClientHasReadItsAnswer(t *testing.T) {
	ended := make(leavingGate, 1)
	f := start(t, func(f *fixture) { f.limits.Gate = ended })
	var document strings.Builder
	for i := range spec.MaxPageKeys { // the answer escapes each ">", which makes it larger than a socket's buffers
		fmt.Fprintf(&document, "<Object><Key>%d%s</Key></Object>", i, strings.Repeat(">", 1000))
	}
	slow := f.open(f.signed(http.MethodPost, "/files?delete", "<Delete>"+document.String()+"</Delete>"), 0)
	select {
	case <-ended:
	case <-time.After(25 * time.Second):
		t.Fatal("the operation is waiting for its client")
	}
	if got := slow.reply(); strings.Count(got.body, "<Deleted>") != spec.MaxPageKeys {
		t.Errorf("the answer has status %d and %d bytes", got.status, len(got.body))
	}
}

func TestSlowReadersOfAnswersStopNoUploadWithNoRoomInTheSpool(t *testing.T) {
	const readers = budget.StreamingBytes>>20 + 1 // they fill their bucket's half of the budget
	f := start(t, oneStreamPerBucket, noSpool, func(f *fixture) {
		f.limits.Gate, f.limits.Admission = make(leavingGate, 2*readers), transport.DefaultLimits(nil).Admission
	})
	document := "<Delete>" + strings.Repeat("<Object><Key>"+strings.Repeat(">", spec.MaxKeyBytes)+"</Key></Object>", spec.MaxPageKeys) + "</Delete>"
	for range readers {
		slow := f.open(f.signed(http.MethodPost, "/files?delete", document), 0)
		_, err := slow.responses.Peek(1)
		f.must(err)
		if got, _ := slow.responses.Peek(len("HTTP/1.1 200")); string(got) != "HTTP/1.1 200" {
			t.Fatalf("a deletion got %s", got)
		}
	}
	if got := f.do(http.MethodPut, "/files/k", strings.Repeat("x", 2<<20)); got.status != http.StatusOK {
		t.Errorf("the upload got %d %s", got.status, got.body)
	}
}

func TestAStrangersBodyIsNotWaitedFor(t *testing.T) {
	f := start(t, func(f *fixture) { f.limits.Idle = time.Hour })
	for lines, want := range map[int]string{0: "403", 2 * transport.MaxHeaderNames: "431"} {
		r := f.signed(http.MethodPut, "/files/k", "0123456789")
		r.Header.Del("Authorization")
		for i := range lines {
			r.Header.Set(fmt.Sprint("A", i), "")
		}
		stranger := f.open(r, 10)
		f.must(stranger.SetReadDeadline(time.Now().Add(time.Minute)))
		if got, err := io.ReadAll(stranger); err != nil || !strings.HasPrefix(string(got), "HTTP/1.1 "+want) {
			t.Errorf("with %d more lines: %.20q, %v", lines, got, err)
		}
	}
}

// A proxy in front of a steady slow client takes nothing for several idle timeouts, and then much at once.
func TestADownloadOutlastsThePausesOfAProxy(t *testing.T) {
	const idle, size = 500 * time.Millisecond, 24 << 20
	f := start(t, func(f *fixture) { f.limits.Idle = idle })
	f.put("large", strings.Repeat("x", size))
	r := f.signed(http.MethodGet, "/files/large", "")
	r.Header.Set("X-Forwarded-Proto", "https")
	response, err := f.server.Client().Do(r)
	f.must(err)
	defer response.Body.Close()
	time.Sleep(5 * idle)
	if n, err := io.Copy(io.Discard, response.Body); n != size {
		t.Errorf("got %d bytes: %v", n, err)
	}
}
