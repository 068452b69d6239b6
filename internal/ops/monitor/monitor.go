// Package monitor serves a process's monitoring port: metrics, liveness, readiness and profiles.
package monitor

import (
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"baton.example/baton/internal/sys/connlimit"
)

const (
	maxConnections = 64
	maxScrapes     = 4
)

// Monitor is the monitoring port of one process.
type Monitor struct {
	// Ready says whether the process is to be sent requests.
	Ready atomic.Bool

	stalled  atomic.Pointer[func() bool]
	refusal  atomic.Pointer[func() error]
	routes   *http.ServeMux
	registry *prometheus.Registry
	server   *http.Server
}

// New returns a monitor for a process of the given role and build.
func New(role, build string, log *slog.Logger) *Monitor {
	m := &Monitor{registry: prometheus.NewRegistry()}
	m.registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "baton_build_info", Help: "Always 1.", ConstLabels: prometheus.Labels{"role": role, "version": build},
	}, func() float64 { return 1 }))
	m.gauge("baton_ready", "1 while /-/ready answers 200.", func() float64 { return oneIf(m.ready()) })

	mux := http.NewServeMux()
	m.routes = mux
	mux.Handle("GET /metrics", promhttp.HandlerFor(m.registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes}))
	mux.HandleFunc("GET /-/live", func(http.ResponseWriter, *http.Request) {})
	mux.HandleFunc("GET /-/ready", func(w http.ResponseWriter, _ *http.Request) {
		if err := m.refused(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else if !m.ready() {
			http.Error(w, "starting, stopping, or waiting for a stalled disk", http.StatusServiceUnavailable)
		}
	})
	mux.Handle("GET /debug/pprof/", fromThisMachine(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", fromThisMachine(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", fromThisMachine(pprof.Trace))
	m.server = &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: 16 << 10, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
	return m
}

// Register adds metrics.
func (m *Monitor) Register(metrics ...prometheus.Collector) { m.registry.MustRegister(metrics...) }

// UnreadyWhile fails the readiness check for as long as stalled reports true.
func (m *Monitor) UnreadyWhile(stalled func() bool) { m.stalled.Store(&stalled) }

// RefusesWhile fails the readiness check for as long as reason returns one, and shows it.
func (m *Monitor) RefusesWhile(reason func() error) { m.refusal.Store(&reason) }

// AnswerComplete adds /-/complete, by which a supervisor knows that it may restart the next server.
func (m *Monitor) AnswerComplete(complete func() bool) {
	m.routes.HandleFunc("GET /-/complete", func(w http.ResponseWriter, _ *http.Request) {
		if !m.ready() || !complete() {
			http.Error(w, "not ready, or the cluster has not been complete since this server started: see baton status", http.StatusServiceUnavailable)
		}
	})
}

func (m *Monitor) refused() error {
	if reason := m.refusal.Load(); reason != nil {
		return (*reason)()
	}
	return nil
}

func (m *Monitor) ready() bool {
	stalled := m.stalled.Load()
	return m.Ready.Load() && m.refused() == nil && (stalled == nil || !(*stalled)())
}

// Listen serves address until Close.
func (m *Monitor) Listen(address string) error {
	listener, err := net.Listen("tcp", address)
	if err == nil {
		limited := connlimit.Listener(m.server, listener, maxConnections)
		go func() { _ = m.server.Serve(limited) }()
	}
	return err
}

// Close closes the port.
func (m *Monitor) Close() error { return m.server.Close() }

func (m *Monitor) gauge(name, help string, value func() float64) {
	m.registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value))
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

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
