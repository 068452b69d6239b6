package transport

import (
	"bufio"
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"baton.example/baton/internal/proto/mux"
	"baton.example/baton/internal/s3/admission"
	"baton.example/baton/internal/s3/budget"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/spool"
	"baton.example/baton/internal/sys/cores"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

// Limits are the bounds on what all clients together may hold, and for how long.
type Limits struct {
	Header    time.Duration // for a request's whole header
	Idle      time.Duration // for any progress on a body, in either direction
	KeepAlive time.Duration // longer than clients keep idle connections, so that they close first
	BodyBytes int64         // held by uploads, and again by downloads
	Admission time.Duration // the wait for a share of BodyBytes
	Prompt    time.Duration // a client that takes longer to send a chunk is slow
	Silence   time.Duration // the longest wait for a copy's status. Stock clients give up after 30 s or more.
	Gate      Gate
}

// DefaultLimits has a new Gate. roundTrip is as in admission.Machine.
func DefaultLimits(roundTrip func() time.Duration) Limits {
	limit := cores.Limit()
	used := func() time.Duration { return time.Duration(float64(cores.Used()) / limit) }
	machine := admission.Machine{Cores: cores.Count(), Pass: cores.NewPass(), Used: used, RoundTrip: roundTrip}
	return Limits{
		Header: 20 * time.Second, Idle: time.Minute, KeepAlive: 2 * time.Minute,
		BodyBytes: 512 << 20, Admission: 20 * time.Second, Prompt: 200 * time.Millisecond,
		Silence: 20 * time.Second, Gate: admission.New(env.Real(0), machine),
	}
}

// Gate is an admission.Gate.
type Gate interface {
	Enter(context.Context, admission.Call) bool
	Leave(line uint64, more turns.Work, took time.Duration)
}

// budgets bound the memory of bodies in one direction, uploads or downloads. Slow clients have a separate budget, so that quick
// ones never queue behind them, here or at the owners' disks.
type budgets struct{ quick, slow *budget.Budget }

func newBudgets(l Limits) budgets {
	return budgets{quick: budget.New(l.BodyBytes, l.Admission), slow: budget.New(l.BodyBytes/8, l.Admission)}
}

// Port is what the exchanges of one server share.
type Port struct {
	limits             Limits
	spool              *spool.Spool
	shared             *mux.Server
	uploads, downloads budgets
	bodyReaders        sync.Pool // of *bufio.Reader
	drainBuffers       sync.Pool // of *drainBuffer
}

// NewPort takes a spool for the bytes of slow clients. If that is nil, they wait in memory.
func NewPort(l Limits, s *spool.Spool) *Port {
	return &Port{
		limits: l, spool: s, shared: mux.NewServer(), uploads: newBudgets(l), downloads: newBudgets(l),
		bodyReaders:  sync.Pool{New: func() any { return bufio.NewReaderSize(nil, budget.FreeBytes) }},
		drainBuffers: sync.Pool{New: func() any { return new(drainBuffer) }},
	}
}

// connKey finds a request's net.Conn in its context.
type connKey struct{}

// Server returns a server for a TCP or TLS listener. It speaks HTTP/1 only, where a client that gives up
// on a request closes a socket, which is how abandoned writes are recognized. stop is to end its shared connections too.
func (p *Port) Server(h http.Handler, stop *Stop, log *slog.Logger) *http.Server {
	stop.shared = p.shared
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler: h, Protocols: &protocols, DisableGeneralOptionsHandler: true,
		MaxHeaderBytes: spec.MaxHeaderBytes, ReadHeaderTimeout: p.limits.Header, IdleTimeout: p.limits.KeepAlive,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(context.WithValue(ctx, connKey{}, c), challengeKey{}, new(string))
		},
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelWarn),
	}
}
