package s3

import (
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/transport"
)

func noSpool(f *fixture) { f.spool = nil }

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return string(data)
}

func TestStalledUploadsShutNobodyOut(t *testing.T) {
	f := start(t, oneStreamPerBucket, func(f *fixture) { f.limits.Prompt = time.Millisecond })
	large := noise(2*record.MaxBlobSize + 5)
	withheld := []int{1, 5, 6, record.MaxBlobSize, len(large) - 1, len(large)}
	var stalled []*socket
	for i := range 3 * len(withheld) {
		stalled = append(stalled, f.open(f.signed(http.MethodPut, "/files/slow", large), withheld[i%len(withheld)]))
	}
	f.put("quick", large[:300_000])
	f.holds("quick", large[:300_000])
	for i, s := range stalled {
		_, err := io.WriteString(s, large[len(large)-withheld[i%len(withheld)]:])
		f.must(err)
		if got := s.reply(); got.status != http.StatusOK {
			t.Errorf("upload %d got %d %s", i, got.status, got.code)
		}
		f.holds("slow", large)
	}
}

func TestStalledDownloadsShutNobodyOut(t *testing.T) {
	large := noise(12 << 20) // more than the sockets take
	for name, c := range map[string]struct {
		stalled int
		adjust  func(*fixture)
	}{
		"http":     {8, func(*fixture) {}},
		"tls":      {8, func(f *fixture) { f.secure = true }},
		"no spool": {1, noSpool},
		// The stalled one keeps the memory that it read ahead with, and the bucket has exactly one blob more.
		"no spool, reading ahead": {1, func(f *fixture) { f.spool, f.limits.BodyBytes = nil, 2*(budget.StreamingBytes+record.MaxBlobSize) }},
		"reading ahead":           {8, func(f *fixture) { f.limits.BodyBytes = 2 * (budget.StreamingBytes + record.MaxBlobSize) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, func(f *fixture) { f.limits.BodyBytes = 2 * budget.StreamingBytes }, c.adjust)
			f.put("k", large)
			var stalled []*http.Response
			for range c.stalled {
				response, err := f.server.Client().Do(f.signed(http.MethodGet, "/files/k", "")) //nolint:bodyclose // reply closes it
				f.must(err)
				stalled = append(stalled, response) //nolint:bodyclose // reply closes it
			}
			time.Sleep(2 * transport.HoldFor)
			f.holds("k", large)
			for i, response := range stalled {
				if got := f.reply(response, nil); got.body != large {
					t.Errorf("download %d got %d and %d bytes, which are not the file", i, got.status, len(got.body))
				}
			}
		})
	}
}
