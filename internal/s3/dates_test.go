package s3

import (
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/server/object"
)

// The file was written while the clocks were ahead, and has been changed since they were put right.
func TestAFutureDateIsNeitherShownNorBelieved(t *testing.T) {
	future := time.Now().Add(10 * time.Minute)
	f := start(t, func(f *fixture) {
		f.backend.read = func(r object.Read) (*object.File, error) {
			file, err := f.backend.Backend.Read(r)
			if err == nil {
				file.Meta.Modified = future.UnixNano()
			}
			return file, err
		}
	})
	f.put("k", "changed")
	var shown string
	for _, target := range []string{"/files/k?attributes", "/files/k"} {
		var headers []string
		if target != "/files/k" {
			headers = []string{attributesHeader + ": ETag"}
		}
		got := f.do(http.MethodGet, target, "", headers...)
		shown = got.header.Get("Last-Modified")
		modified, err := http.ParseTime(shown)
		f.must(err)
		date, err := http.ParseTime(got.header.Get("Date"))
		f.must(err)
		if modified.After(date) {
			t.Errorf("%s: Last-Modified is %v and Date %v", target, modified, date)
		}
	}
	for _, cached := range []string{future.UTC().Format(http.TimeFormat), shown} {
		if got := f.do(http.MethodGet, "/files/k", "", "If-Modified-Since: "+cached); got.status != http.StatusOK {
			t.Errorf("a copy dated %s: status %d", cached, got.status)
		}
	}
}
