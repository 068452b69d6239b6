package remote

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

// serve returns a client of a store that answers by a function, which is told the number of the call.
func serve(t *testing.T, answer func(call int, w http.ResponseWriter, r *http.Request)) *Store {
	var calls atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer(int(calls.Add(1)), w, r)
	}))
	t.Cleanup(server.Close)
	s, err := New(&local.Cluster{AccessKey: "a", SecretKey: "s", Servers: []local.Process{{Endpoint: server.URL}}})
	if err != nil {
		t.Fatal(err)
	}
	s.Pause = func(context.Context, time.Duration) {}
	return s
}

func pageOf(key, end string) string {
	return "<ListBucketResult><EncodingType>url</EncodingType><Contents><Key>" + key + "</Key><Size>1</Size></Contents>" +
		end + "</ListBucketResult>"
}

func keysOf(ctx context.Context, s *Store) (keys []string, _ error) {
	for page, err := range s.Pages(ctx, Listing{Bucket: "files"}) {
		if err != nil {
			return keys, err
		}
		for _, file := range page {
			keys = append(keys, file.Key)
		}
	}
	return keys, nil
}

func TestAListingEndsOnlyWhenTheStoreSaysSo(t *testing.T) {
	const more = "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"
	last := pageOf("b%2Bc", "<IsTruncated>false</IsTruncated>")
	for name, bad := range map[string]string{
		"empty": "", "cut short": last[:len(last)-5], "another document": "<html></html>",
		"silent about its end": pageOf("b", ""), "no token": pageOf("b", "<IsTruncated>true</IsTruncated>"),
		"a late error": "<Error><Code>InternalError</Code></Error>",
	} {
		for _, times := range []int{1, attempts} {
			s := serve(t, func(call int, w http.ResponseWriter, _ *http.Request) {
				switch {
				case call == 1:
					fmt.Fprint(w, pageOf("a", more))
				case call <= 1+times:
					fmt.Fprint(w, bad)
				default:
					fmt.Fprint(w, last)
				}
			})
			keys, err := keysOf(t.Context(), s)
			if whole := slices.Equal(keys, []string{"a", "b+c"}); whole != (times == 1) || whole != (err == nil) {
				t.Errorf("a page that is %s, %d times: listed %q, with the error %v", name, times, keys, err)
			}
		}
	}
}

// breaking hangs up after three bytes of a body.
type breaking struct{ http.ResponseWriter }

func (b breaking) Write(p []byte) (int, error) {
	if len(p) <= 3 {
		return b.ResponseWriter.Write(p)
	}
	_, _ = b.ResponseWriter.Write(p[:3])
	_ = http.NewResponseController(b.ResponseWriter).Flush()
	panic(http.ErrAbortHandler)
}

func TestADownloadResumesOnlyItsOwnVersion(t *testing.T) {
	text := strings.Repeat("0123456789", 10)
	for name, c := range map[string]struct {
		later func(http.ResponseWriter, *http.Request)
		want  string
	}{
		"the same file": {func(http.ResponseWriter, *http.Request) {}, "<nil>"},
		"another file":  {func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("ETag", `"2"`) }, "has changed"},
		"another file, and no conditions": {func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"2"`)
			r.Header.Del("If-Match")
		}, "has changed"},
		"no ranges": {func(_ http.ResponseWriter, r *http.Request) { r.Header.Del("Range") }, "does not send the rest"},
	} {
		s := serve(t, func(call int, w http.ResponseWriter, r *http.Request) {
			w.Header().Set("ETag", `"1"`)
			if call > 1 {
				c.later(w, r)
			}
			http.ServeContent(breaking{w}, r, "", time.Time{}, strings.NewReader(text))
		})
		download, err := s.Get(t.Context(), Read{Bucket: "files", Key: "a"})
		if err != nil {
			t.Fatal(err)
		}
		got, err := io.ReadAll(download)
		if !strings.Contains(fmt.Sprint(err), c.want) || (string(got) == text) != (err == nil) || errors.Is(err, io.EOF) {
			t.Errorf("%s: read %q, with the error %v", name, got, err)
		}
	}
}

func TestEachAttemptSendsTheWholeBodyUnderItsExactKey(t *testing.T) {
	const key = "a//../b +%?é"
	body := bytes.Repeat([]byte("0123456789"), writeBytes/4)
	s := serve(t, func(call int, w http.ResponseWriter, r *http.Request) {
		if got, _ := io.ReadAll(r.Body); !bytes.Equal(got, body) || r.URL.Path != "/files/"+key {
			t.Errorf("call %d has %d bytes for %q", call, len(got), r.URL.Path)
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, call))
		if call < 3 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	etag, err := s.Put(t.Context(), Write{Bucket: "files", Key: key}, bytes.NewReader(body), nil)
	if etag != "3" || err != nil {
		t.Errorf("got the ETag %q, with the error %v", etag, err)
	}
}

func TestACompleteThatFailsAfterIts200IsAFailure(t *testing.T) {
	s := serve(t, func(_ int, w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "  <Error><Code>InvalidPart</Code></Error>")
	})
	upload := &Upload{store: s, write: Write{Bucket: "files", Key: "a"}, id: "1"}
	if _, err := upload.Complete(t.Context()); !HasCode(err, "InvalidPart") {
		t.Errorf("got %v", err)
	}
}

func TestARefusalArrivesThoughTheStoreHasNotReadTheBody(t *testing.T) {
	s := serve(t, func(_ int, w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) })
	_, err := s.Put(t.Context(), Write{Bucket: "files", Key: "a"}, bytes.NewReader(make([]byte, 32<<20)), nil)
	if StatusOf(err) != http.StatusForbidden {
		t.Errorf("got %v", err)
	}
}

func TestAConnectionIsUsedAgainOnlyOnceItsAnswerHasBeenRead(t *testing.T) {
	s := serve(t, func(_ int, w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Caller", r.RemoteAddr)
		fmt.Fprint(w, "body")
	})
	var callers []string
	for _, read := range []int64{4, 3, 0} {
		download, err := s.Get(t.Context(), Read{Bucket: "files", Key: "a"})
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.CopyN(io.Discard, download, read)
		_ = download.Close()
		callers = append(callers, download.Header.Get("Caller"))
	}
	if callers[0] != callers[1] || callers[1] == callers[2] {
		t.Errorf("the calls came from %q", callers)
	}
}

func TestACallEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	s := serve(t, func(_ int, _ http.ResponseWriter, r *http.Request) {
		cancel()
		<-r.Context().Done()
	})
	if _, err := s.Head(ctx, "files", "a"); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
