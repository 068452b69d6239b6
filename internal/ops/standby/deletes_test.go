package standby

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// oneRecord is a site that has the same under every key, and counts its writes.
type oneRecord struct {
	record.Record
	writes int
}

func (o *oneRecord) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPut {
		o.writes++
	}
	frame, err := api.Frame(o.Record)
	w := httptest.NewRecorder()
	_, _ = w.Write(frame)
	return w.Result(), err
}

func TestAfterABreakOnlyALaterTombstoneIsNamedAsADelete(t *testing.T) {
	siteOf := func(o *oneRecord) *Site {
		store, err := remote.New(&local.Cluster{Servers: []local.Process{{Endpoint: "http://fake.test"}}})
		if err != nil {
			t.Fatal(err)
		}
		store.Transport = o
		return &Site{Store: store}
	}
	for tombstone, want := range map[uint64]int{0: 0, 4: 0, 6: 1} {
		copyOf := &record.Source{Origin: record.Ballot{Counter: 5}}
		promoted := &oneRecord{Record: record.Record{Origin: record.Ballot{Counter: 9}, Live: true, From: copyOf}}
		old := &oneRecord{Record: record.Record{Origin: record.Ballot{Counter: tombstone}}}
		r := &rescue{old: siteOf(old), promoted: siteOf(promoted), createBucket: func() error { return nil }}
		if err := r.noteDelete(t.Context(), "b", "k"); err != nil || promoted.writes != want {
			t.Errorf("a tombstone of %d gives %d notes, and %v", tombstone, promoted.writes, err)
		}
	}
}
