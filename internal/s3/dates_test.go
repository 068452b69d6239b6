package s3

import (
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

// The file was written while the clocks were ahead, and has been changed since they were put right.
func TestAFutureDateIsNeitherShownNorBelieved(t *testing.T) {
	future := time.Now().Add(10 * time.Minute)
	f := start(t, func(f *fixture) {
		f.backend.read = func(r object.Read) (*object.File, error) {
			file, err := f.backend.Backend.Read(access.Caller{}, r)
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

func TestADateThatTwoVersionsShareVouchesForNeither(t *testing.T) {
	saved := time.Now().Add(-time.Minute).UTC()
	f := start(t, func(f *fixture) {
		f.backend.read = func(r object.Read) (*object.File, error) {
			file, err := f.backend.Backend.Read(access.Caller{}, r)
			if err == nil {
				file.Meta.Modified, file.Meta.SharedSecond = saved.UnixNano(), r.Key == "twice"
			}
			return file, err
		}
	})
	f.put("once", "content")
	f.put("twice", "content")
	for _, c := range []struct {
		key                      string
		date                     time.Time
		ifModified, ifUnmodified int
	}{
		{"once", saved, http.StatusNotModified, http.StatusOK},
		{"twice", saved, http.StatusOK, http.StatusPreconditionFailed},
		{"twice", saved.Add(time.Second), http.StatusNotModified, http.StatusOK},
	} {
		for name, want := range map[string]int{"If-Modified-Since: ": c.ifModified, "If-Unmodified-Since: ": c.ifUnmodified} {
			if got := f.do(http.MethodGet, "/files/"+c.key, "", name+c.date.Format(http.TimeFormat)); got.status != want {
				t.Errorf("%s, %s%v: status %d, want %d", c.key, name, c.date, got.status, want)
			}
		}
	}
}
