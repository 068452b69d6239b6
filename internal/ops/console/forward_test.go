package console

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/config"
)

// stuckBody is a body that has been begun, and does not end for a minute.
type stuckBody struct{ begun *atomic.Int64 }

func (b stuckBody) Read([]byte) (int, error) {
	b.begun.Add(1)
	time.Sleep(time.Minute)
	return 0, io.ErrUnexpectedEOF
}

func TestLargeRequestsShareOneBudget(t *testing.T) {
	for role, want := range map[config.Role]int64{config.Watch: 0, config.ManageTeams: 0, config.Operate: 1} {
		synctest.Test(t, func(t *testing.T) {
			c := New(nil, clusterSecret, nil)
			var begun atomic.Int64
			var requests sync.WaitGroup
			for range 32 {
				requests.Go(func() {
					r := httptest.NewRequest(http.MethodPost, forwardPath, stuckBody{&begun})
					r.ContentLength = 16_000_000
					c.forward(httptest.NewRecorder(), r, visitor{role: role})
				})
			}
			requests.Wait()
			if begun.Load() != want {
				t.Errorf("with the role %v, %d of the bodies were read, and not %d", role, begun.Load(), want)
			}
		})
	}
}
