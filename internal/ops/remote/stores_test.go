package remote

import (
	"fmt"
	"io"
	"net/http"
	"testing"
)

func TestInterimAnswersGiveNoKeyAnothersBytes(t *testing.T) {
	s := serve(t, func(_ int, w http.ResponseWriter, r *http.Request) {
		for range 3 {
			w.WriteHeader(http.StatusProcessing)
		}
		fmt.Fprint(w, r.URL.Path)
	})
	for _, key := range []string{"a", "b"} {
		if got := textOf(t, s, key); got != "/files/"+key {
			t.Errorf("%s has %q", key, got)
		}
	}
}

func textOf(t *testing.T, s *Store, key string) string {
	download, err := s.Get(t.Context(), Read{Bucket: "files", Key: key})
	if err != nil {
		t.Fatal(err)
	}
	defer download.Close()
	text, err := io.ReadAll(download)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestBucketsAreListedToTheirEnd(t *testing.T) {
	const more, token = "<IsTruncated>true</IsTruncated>", "<ContinuationToken>t</ContinuationToken>"
	for name, c := range map[string]struct {
		first, last string
		want        int
	}{
		"S3":       {token, "", 2},
		"R2":       {more + "<NextContinuationToken>t</NextContinuationToken>", "<IsTruncated>false</IsTruncated>" + token, 2},
		"no token": {more, "", 0},
	} {
		s := serve(t, func(_ int, w http.ResponseWriter, r *http.Request) {
			end := map[string]string{"": c.first, "t": c.last}[r.URL.Query().Get("continuation-token")]
			fmt.Fprintf(w, "<%s><Buckets><Bucket/></Buckets>%s</%[1]s>", "ListAllMyBucketsResult", end)
		})
		if all, _, err := s.Buckets(t.Context(), nil); len(all) != c.want || (err != nil) != (c.want == 0) {
			t.Errorf("%s: %d buckets, with the error %v", name, len(all), err)
		}
	}
}

func TestAFileComesAsItIsStored(t *testing.T) {
	// A store unpacks the first file for a call that accepts no gzip. A proxy packs the second for one that does.
	for packedETag, want := range map[string]string{`"1"`: "packed", `W/"1"`: "plain"} {
		s := serve(t, func(_ int, w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Accept-Encoding") == "gzip" {
				w.Header().Set("ETag", packedETag)
				w.Header().Set("Content-Encoding", "gzip")
				fmt.Fprint(w, "packed")
				return
			}
			w.Header().Set("ETag", `"1"`)
			w.Header().Set("Transfer-Encoding", "chunked")
			fmt.Fprint(w, "plain")
		})
		if got := textOf(t, s, "a"); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
