package transport

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/mux"
)

const stopPoll = 50 * time.Millisecond

// Stop ends a front end without failing its clients' requests.
type Stop struct {
	// begun fails the readiness check, and ends each connection after its next response.
	begun atomic.Bool
	// watched says that a balancer has been told, which would break off the requests under way if the port closed.
	watched atomic.Bool
	// earlier counts the requests under way that began before the notice was over.
	earlier atomic.Int64
	noticed atomic.Bool
	// shared has the connections that gateways have taken over, of which net/http knows no more. It is nil in a gateway.
	shared *mux.Server
}

// Drain goes on serving for notice, so that balancers see that the server is not ready. It then gives the requests under way
// until timeout. The port closes before that wait, unless a balancer is watching it.
func (s *Stop) Drain(front *http.Server, notice, timeout time.Duration, log *slog.Logger) error {
	s.begun.Store(true)
	time.Sleep(notice)
	s.noticed.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for s.watched.Load() && s.earlier.Load() > 0 && ctx.Err() == nil {
		time.Sleep(stopPoll)
	}
	shared := make(chan error, 1)
	go func() { shared <- s.shared.Shutdown(ctx) }()
	if errors.Join(front.Shutdown(ctx), <-shared) != nil {
		log.Warn("cutting off the requests that are still in flight", "after", timeout)
		return front.Close()
	}
	return nil
}

// Begun reports whether the server is stopping.
func (s *Stop) Begun() bool { return s.begun.Load() }

// NoteBalancer keeps the port open until the requests under way have ended.
func (s *Stop) NoteBalancer() { s.watched.Store(true) }

// Enter reports whether Drain will wait for a request that begins now, which must then call Leave.
func (s *Stop) Enter() bool {
	counted := !s.noticed.Load()
	if counted {
		s.earlier.Add(1)
	}
	return counted
}

// Leave undoes Enter.
func (s *Stop) Leave() { s.earlier.Add(-1) }
