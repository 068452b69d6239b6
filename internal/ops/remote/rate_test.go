package remote

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"baton.example/baton/internal/ops/local"
)

// limitedStore takes only so many writes a second.
type limitedStore struct{ writes *rate.Limiter }

func (s limitedStore) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(20 * time.Millisecond)
	w := httptest.NewRecorder()
	if r.Method == http.MethodPut && !s.writes.Allow() {
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.WriteString("<Error><Code>SlowDown</Code></Error>")
	}
	return w.Result(), nil
}

func clientOfLimited(t *testing.T, perSecond rate.Limit) *Store {
	s, err := New(&local.Cluster{AccessKey: "a", SecretKey: "s", Servers: []local.Process{{Endpoint: "http://fake.test"}}})
	if err != nil {
		t.Fatal(err)
	}
	s.Transport = limitedStore{rate.NewLimiter(perSecond, int(perSecond))}
	return s
}

func putOne(ctx context.Context, s *Store) error {
	_, err := s.Put(ctx, Write{Bucket: "vault", Key: "k"}, strings.NewReader("x"), nil)
	return err
}

func TestCallsComeDownToAStoresRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, perSecond = 6000, 50
		s, began := clientOfLimited(t, perSecond), time.Now()
		var transfers errgroup.Group
		transfers.SetLimit(64)
		for range calls {
			transfers.Go(func() error { return putOne(t.Context(), s) })
		}
		if err, took := transfers.Wait(), time.Since(began); err != nil || took > 2*calls/perSecond*time.Second {
			t.Errorf("the calls end after %v with %v", took, err)
		}
	})
}

func TestAStoreThatTakesNoWriteIsGivenUpThoughItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := clientOfLimited(t, 0), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		var reader errgroup.Group
		reader.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = s.Ask(ctx, Call{Method: http.MethodHead, Bucket: "vault"})
			}
			return err
		})
		err, took := putOne(ctx, s), time.Since(began)
		stop()
		if reader.Wait() != nil || !HasCode(err, "SlowDown") || took > time.Minute {
			t.Errorf("the write ends after %v with %v", took, err)
		}
	})
}
