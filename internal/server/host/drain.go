// Package host is what a server's process does on a real machine, and the simulator does not run:
// opening its directory, sharing out its descriptors, and draining its clients.
package host

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"
)

// Drain sets stopping, which fails the readiness check, and goes on serving for notice so that load balancers see that.
// Then it closes the port, and gives the requests in flight until timeout.
func Drain(front *http.Server, stopping *atomic.Bool, notice, timeout time.Duration, log *slog.Logger) error {
	stopping.Store(true)
	time.Sleep(notice)
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if front.Shutdown(ctx) != nil {
		log.Warn("cutting off the requests that are still in flight", "after", timeout)
		return front.Close()
	}
	return nil
}
