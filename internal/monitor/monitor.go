// Package monitor serves a process's monitoring port.
package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"golang.org/x/net/netutil"
)

const maxConnections = 64

// Monitor is the monitoring port of one process.
type Monitor struct {
	server *http.Server
}

// Start listens on address, unless that is empty.
func Start(address string, log *slog.Logger) (*Monitor, error) {
	mux := http.NewServeMux()
	mux.Handle("/debug/pprof/", fromThisMachine(pprof.Index))
	mux.Handle("/debug/pprof/profile", fromThisMachine(pprof.Profile))
	mux.Handle("/debug/pprof/trace", fromThisMachine(pprof.Trace))
	m := &Monitor{server: &http.Server{
		Handler: mux, ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}}
	if address == "" {
		return m, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	go func() { _ = m.server.Serve(netutil.LimitListener(listener, maxConnections)) }() // it ends with Close
	return m, nil
}

// Close closes the port.
func (m *Monitor) Close() error { return m.server.Close() }

// fromThisMachine guards what costs CPU or shows the program's insides. The port itself has no authentication.
func fromThisMachine(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		caller, err := netip.ParseAddrPort(r.RemoteAddr)
		if err != nil || !caller.Addr().IsLoopback() {
			http.Error(w, "profiles are served only over loopback", http.StatusForbidden)
			return
		}
		next(w, r)
	}
}
