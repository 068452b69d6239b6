package standby

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// answering is a site that answers on its caller's goroutine.
type answering func(http.ResponseWriter, *http.Request)

func (a answering) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	a(w, r)
	return w.Result(), nil
}

func (a answering) site(t *testing.T) *Site {
	store, err := remote.New(&local.Cluster{Servers: []local.Process{{Endpoint: "http://site.invalid"}}})
	if err != nil {
		t.Fatal(err)
	}
	store.Transport = a
	return &Site{Store: store}
}

func sendFrame(w io.Writer, r record.Record) {
	frame, _ := api.Frame(r) // a bad one fails its reader
	_, _ = w.Write(frame)
}

func TestAFileOfPartsOutlastsABrokenDownloadAndAWindow(t *testing.T) {
	const partBytes = 2 << 20
	content := slices.Concat(bytes.Repeat([]byte("a"), partBytes), bytes.Repeat([]byte("b"), partBytes))
	part := record.Part{Blob: record.Blob{Size: partBytes}}
	untilRefused := []string{"reserve", "read 0", "begin", "part 1 a", "cut", "read 2", "part 2 b", "refused", "reserve"}
	for name, c := range map[string]struct {
		deleted bool
		then    []string
	}{
		"unchanged":         {false, []string{"look", "write"}},
		"deleted meanwhile": {true, []string{"look", "abort", "reserve", "read 0", "write"}},
	} {
		var steps []string
		file := record.Record{Origin: record.Ballot{Counter: 1}, Live: true, Size: 2 * partBytes}
		file.Manifest = &record.Manifest{Parts: []record.Part{part, part}}
		source := answering(func(w http.ResponseWriter, r *http.Request) {
			sendFrame(w, file)
			if r.URL.Query().Has(api.NoBodyParam) {
				steps = append(steps, "look")
				return
			}
			var from int
			_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from)
			steps = append(steps, fmt.Sprint("read ", from>>20))
			_, _ = w.Write(content[from:min(from+partBytes+1000, len(content))])
		})
		standby := answering(func(w http.ResponseWriter, r *http.Request) {
			step, query := "write", r.URL.Query()
			switch {
			case query.Has("uploads") && r.Method == http.MethodGet:
				step = "list"
				_, _ = io.WriteString(w, "<List><Upload><Key>film</Key><UploadId>left</UploadId></Upload>"+
					"<Upload><Key>film2</Key><UploadId>other</UploadId></Upload></List>")
			case query.Has("uploads"):
				step = "begin"
				_, _ = io.WriteString(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			case query.Has("partNumber"):
				body, _ := io.ReadAll(r.Body) // its length tells
				step = fmt.Sprintf("part %s %s", query.Get("partNumber"), slices.Compact(body))
				if len(body) < partBytes {
					step = "cut"
					w.WriteHeader(http.StatusInternalServerError)
				}
			case r.Method == http.MethodPost:
				step = "reserve"
				w.Header().Set(api.SlotHeader, "1 0 0")
				sendFrame(w, record.Record{})
			case r.Method == http.MethodDelete:
				step = "abort"
			case !slices.Contains(steps, "refused"):
				step = "refused"
				w.WriteHeader(extension.StatusExpired)
				if c.deleted {
					file = record.Record{}
				}
			}
			steps = append(steps, step)
		})
		err := Pair{From: source.site(t), To: standby.site(t)}.copyKey(t.Context(), job{Bucket: "ink", Key: "film"})
		if want := slices.Concat(untilRefused, c.then, []string{"list", "reserve", "abort"}); err != nil || !slices.Equal(steps, want) {
			t.Errorf("%s: ends with %v after\n%q, want\n%q", name, err, steps, want)
		}
	}
}

func TestNothingIsWrittenInAnotherTermOrIntoAnEarlierBucketOfTheName(t *testing.T) {
	source := answering(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(api.IdentityHeader, "2")
		sendFrame(w, record.Record{Origin: record.Ballot{Counter: 1}, Live: true})
	})
	for want, has := range map[error]struct{ slot, identity string }{errTerm: {"1 8 0", "2"}, errNoBucket: {"1 7 0", "1"}} {
		standby := answering(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				t.Errorf("a standby with %+v gets a %s", has, r.Method)
			}
			w.Header().Set(api.SlotHeader, has.slot)
			w.Header().Set(api.IdentityHeader, has.identity)
			sendFrame(w, record.Record{})
		})
		pair := Pair{From: source.site(t), To: standby.site(t)}
		if err := pair.copyKey(t.Context(), job{Bucket: "ink", Key: "logo", Term: 7}); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAnEditNamesLocksOnlyToAStandbyOfFormat7(t *testing.T) {
	for _, level := range []format.Level{format.Six, format.Seven} {
		var sent []byte
		standby := answering(func(w http.ResponseWriter, r *http.Request) {
			sent, _ = io.ReadAll(r.Body) // it is in memory
			_, _ = io.WriteString(w, "null")
		})
		w, own := &worker{Pair: Pair{To: standby.site(t)}}, new(config.Config)
		own.Format = level
		j := w.jobOf(&view{teams: &teams{Standby: own}}, &config.Bucket{Name: "ink"}, "logo")
		_, err := w.attempt(t.Context(), j).Edit(new(remote.Slot), api.VersionEdit{Judged: true})
		if err != nil || bytes.Contains(sent, []byte("Judged")) != (level == format.Seven) {
			t.Errorf("format %d gets %s, and the edit ends with %v", level, sent, err)
		}
	}
}
