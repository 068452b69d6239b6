package standby

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

// oneFile is a store of one partition's file.
type oneFile struct {
	text       []byte
	loseAnswer bool
}

func (f *oneFile) etag() string { return fmt.Sprintf(`"%x"`, md5.Sum(f.text)) }

func (f *oneFile) RoundTrip(r *http.Request) (_ *http.Response, err error) {
	status := http.StatusOK
	switch {
	case r.Method == http.MethodGet && f.text == nil:
		status = http.StatusNotFound
	case r.Method == http.MethodGet:
	case f.text != nil && r.Header.Get("If-Match") != f.etag():
		status = http.StatusPreconditionFailed
	default:
		f.text, err = io.ReadAll(r.Body)
		if f.loseAnswer {
			f.loseAnswer, err = false, io.ErrUnexpectedEOF
		}
	}
	return &http.Response{
		StatusCode: status, Header: http.Header{"Etag": {f.etag()}},
		Body: io.NopCloser(bytes.NewReader(f.text)), ContentLength: int64(len(f.text)),
	}, err
}

func TestWhatARefusedSaveMeans(t *testing.T) {
	for _, event := range []string{"lost answer", "other worker", "file gone back", "config gone back"} {
		t.Run(event, func(t *testing.T) {
			check := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			file := new(oneFile)
			store, err := remote.New(&local.Cluster{Servers: []local.Process{{Endpoint: "http://127.0.0.1"}}})
			check(err)
			store.Transport = file
			take := func(name string) *partition {
				w := &worker{Pair: Pair{To: &Site{Store: store}}, term: 1, name: name}
				w.view.Store(&view{sight: allTeams()})
				p, err := w.takeLease(t.Context(), 0)
				check(err)
				return p
			}
			p := take("first")
			p.take(passOf(5))
			check(p.save(t.Context(), time.Minute))
			snapshot := file.text
			p.take(passOf(9))
			check(p.save(t.Context(), time.Minute))

			wantErr, want := errLeaseLost, second(9)
			switch event {
			case "lost answer":
				file.loseAnswer, wantErr = true, nil
			case "other worker":
				take("other")
			case "file gone back":
				file.text, want = snapshot, time.Time{}
			case "config gone back":
				p.view.Load().rollbacks, want = 1, time.Time{}
			}
			err = p.save(t.Context(), time.Minute)
			wantResolved(t, take("next").progress, want)
			if !errors.Is(err, wantErr) {
				t.Fatalf("the save gave %v, want %v", err, wantErr)
			}
		})
	}
}
