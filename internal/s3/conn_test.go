package s3

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestACutOffBodyStoresNothing(t *testing.T) {
	f := start(t)
	s := f.open(f.signed(http.MethodPut, "/files/k", "0123456789"), 1)
	f.must(s.CloseWrite())
	if got := s.reply(); got.code != "IncompleteBody" {
		t.Errorf("got %+v", got)
	}
	f.holds("k", "")
}

func TestContinueComesEvenForAnEmptyBodyButNotForARefusal(t *testing.T) {
	f := start(t)
	for _, body := range []string{"", "content"} {
		s := f.open(f.signed(http.MethodPut, "/files/k", body, "Expect: 100-continue"), len(body))
		interim := s.reply()
		_, err := io.WriteString(s, body)
		f.must(err)
		if final := s.reply(); interim.status != http.StatusContinue || final.status != http.StatusOK {
			t.Errorf("%q: %d, then %d", body, interim.status, final.status)
		}
	}
	if got := f.open(f.signed(http.MethodPut, "/files/k?torrent", "content", "Expect: 100-continue"), 7).reply(); got.code != "NotImplemented" {
		t.Errorf("got %+v", got)
	}
}

// The body is left unread, so net/http has no read pending and cannot have seen the close: only the socket knows.
func TestAbandonedAsksTheSocket(t *testing.T) {
	ask, answers := make(chan struct{}), make(chan bool)
	f := start(t, func(f *fixture) {
		f.backend.write = func(w object.Write) (object.Staged, error) {
			for range ask {
				answers <- w.Abandoned()
			}
			return nil, coord.ErrAbandoned
		}
	})
	defer close(ask)
	abandoned := func() bool { ask <- struct{}{}; return <-answers }
	s := f.open(f.signed(http.MethodPut, "/files/k", strings.Repeat("x", 10000)), 0)
	if abandoned() {
		t.Fatal("abandoned while the client waits")
	}
	f.must(s.Close())
	for deadline := time.Now().Add(10 * time.Second); !abandoned(); {
		if time.Now().After(deadline) {
			t.Fatal("not abandoned after the client closed")
		}
	}
}

func TestAnUploadMayTrickleButNotStall(t *testing.T) {
	t.Parallel()
	f := start(t, func(f *fixture) { f.limits.Idle = time.Second })
	body := strings.Repeat("x", 40)
	stalled := f.open(f.signed(http.MethodPut, "/files/stalled", body), 1)
	trickling := f.open(f.signed(http.MethodPut, "/files/trickled", body), len(body))
	for range len(body) {
		time.Sleep(f.limits.Idle / 20)
		_, err := io.WriteString(trickling, "x")
		f.must(err)
	}
	if s, tr := stalled.reply(), trickling.reply(); s.code != "RequestTimeout" || tr.status != http.StatusOK {
		t.Errorf("stalled: %+v, trickling: %+v", s, tr)
	}
	f.holds("stalled", "")
	f.holds("trickled", body)
}

type writerToFunc func(io.Writer) (int64, error)

func (f writerToFunc) SendTo(w blob.Sink) (int64, error) { return f(w) }

// serving makes every GET find a huge file with the given body.
func serving(body writerToFunc) func(*fixture) {
	return func(f *fixture) {
		f.backend.read = func(object.Read) (*object.File, error) {
			return fileOf(record.Record{Live: true, Size: 1 << 40}, body), nil
		}
	}
}

func TestAFailedDownloadBreaksTheConnection(t *testing.T) {
	f := start(t, serving(func(w io.Writer) (int64, error) {
		n, _ := w.Write(make([]byte, 1<<20))
		return int64(n), coord.ErrUnavailable
	}))
	response, err := f.server.Client().Do(f.signed(http.MethodGet, "/files/k", ""))
	f.must(err)
	defer func() { _ = response.Body.Close() }()
	if _, err := io.Copy(io.Discard, response.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
}

func TestAStalledDownloadIsDropped(t *testing.T) {
	for name, disk := range map[string]func(*fixture){"spool": func(*fixture) {}, "no spool": noSpool} {
		ended := make(chan struct{})
		f := start(t, disk, func(f *fixture) { f.limits.Idle = 100 * time.Millisecond }, serving(func(w io.Writer) (int64, error) {
			defer close(ended)
			// A download catches up between its blobs. One that did not would fill the disk with its spool.
			for chunk := make([]byte, 1<<20); ; {
				if _, err := w.Write(chunk); err != nil {
					return 0, err
				}
				if err := w.(blob.Sink).CatchUp(); err != nil {
					return 0, err
				}
			}
		}))
		f.open(f.signed(http.MethodGet, "/files/k", ""), 0)
		select {
		case <-ended:
		case <-time.After(30 * time.Second):
			t.Errorf("%s: the server still waits for the client to read", name)
		}
	}
}

func oneStreamPerBucket(f *fixture) {
	f.limits.BodyBytes, f.limits.Admission = 2*budget.StreamingBytes, 50*time.Millisecond
}

func TestWithNoRoomToSpoolUploadsAreAdmittedByBytes(t *testing.T) {
	f := start(t, oneStreamPerBucket, noSpool, func(f *fixture) { f.limits.Admission = time.Second })
	f.must(errors.Join(f.backend.CreateBucket(access.Caller{}, "second"), f.backend.CreateBucket(access.Caller{}, "third")))
	large, medium := strings.Repeat("x", 2*budget.StreamingBytes), strings.Repeat("x", budget.FreeBytes+1)
	// fill stalls enough uploads to take a bucket's half, and returns once the probe is refused.
	fill := func(path, probe string) (last *socket) {
		for range budget.StreamingBytes / record.MaxBlobSize {
			last = f.open(f.signed(http.MethodPut, path, large), len(large)-len(medium))
		}
		for deadline := time.Now().Add(30 * time.Second); f.do(http.MethodPut, probe, medium).code != "SlowDown"; {
			if time.Now().After(deadline) {
				t.Fatalf("%s is admitted beside %s", probe, path)
			}
		}
		return last
	}
	first := fill("/files/large", "/files/medium")
	if got := f.do(http.MethodPut, "/third/medium", medium); got.status != http.StatusOK {
		t.Errorf("one bucket has shut out another: %+v", got)
	}
	fill("/second/large", "/third/medium")
	f.put("small", "never waits")
	_, err := io.WriteString(first, large[len(medium):])
	f.must(err)
	first.reply()
	f.holds("large", large)
	if got := f.do(http.MethodPut, "/third/medium", medium); got.status != http.StatusOK {
		t.Errorf("once an upload has ended: %+v", got)
	}
}

func TestDownloadsAreAdmittedByBytes(t *testing.T) {
	admitted, release := make(chan struct{}), make(chan struct{})
	f := start(t, oneStreamPerBucket, serving(func(io.Writer) (int64, error) {
		admitted <- struct{}{}
		<-release
		return 0, coord.ErrUnavailable
	}))
	defer close(release)
	for range budget.StreamingBytes / record.MaxBlobSize {
		f.open(f.signed(http.MethodGet, "/files/k", ""), 0)
		<-admitted
	}
	if got := f.do(http.MethodGet, "/files/k", ""); got.code != "SlowDown" {
		t.Errorf("got %+v", got)
	}
}

// Once a body has ended, net/http reads the connection itself. A deadline on that read would cancel the context of
// every later request on the connection.
func TestASlowAnswerDoesNotSpoilTheConnection(t *testing.T) {
	t.Parallel()
	f := start(t, func(f *fixture) {
		f.limits.Idle = time.Second
		f.backend.write = f.backend.afterCommit(func(ballot record.Ballot, err error) (record.Ballot, error) {
			time.Sleep(f.limits.Idle * 3 / 2)
			return ballot, err
		})
	})
	for _, body := range []string{"", "content"} {
		put := f.reply(f.server.Client().Do(f.signed(http.MethodPut, "/files/k", body)))
		list := f.reply(f.server.Client().Do(f.signed(http.MethodGet, "/files", "")))
		if put.status != http.StatusOK || list.status != http.StatusOK {
			t.Errorf("after a PUT of %q with status %d, a listing got %d %s", body, put.status, list.status, list.code)
		}
	}
}
