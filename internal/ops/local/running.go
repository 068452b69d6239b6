package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/sys/certs"
	"baton.example/baton/internal/sys/durable"
	"baton.example/baton/internal/sys/memory"
)

const (
	startTimeout = 2 * time.Minute
	stopTimeout  = 5 * time.Second
	readyPoll    = 20 * time.Millisecond
)

// Running is a cluster whose processes are children of this one. Its methods are safe for concurrent use,
// but Restart changes a PID in Cluster (read that with the method), and AddServer changes its Servers.
type Running struct {
	*Cluster
	// File is the path of cluster.json.
	File string

	options Options
	claim   io.Closer
	memory  int64 // what all the children together may use

	mu       sync.Mutex
	layout   *layout
	children map[string]*child // nil once stopped
	died     func(error)
}

// Start launches the cluster in Dir, or a new one, and returns once every server is serving. ctx bounds only that wait.
func Start(ctx context.Context, o Options) (_ *Running, err error) {
	if o.Dir, err = filepath.Abs(o.Dir); err != nil {
		return nil, err
	}
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return nil, err
	}
	l, err := o.resolve()
	if err != nil {
		return nil, err
	}
	r := &Running{File: clusterPath(o.Dir), options: o, layout: l, children: map[string]*child{}}
	if r.memory, err = memory.Limit(); err != nil {
		return nil, err
	}
	if r.claim, err = durable.Claim(o.Dir); err != nil {
		return nil, err
	}
	if err := r.launch(ctx); err != nil {
		r.Stop()
		return nil, err
	}
	return r, nil
}

func (r *Running) launch(ctx context.Context) (err error) {
	o, l := r.options, r.layout
	if err := checkFree(l.Port, PortsFor(l.Servers)); err != nil {
		return err
	}
	// Scripts take the file as the sign that the cluster is serving.
	if err := os.Remove(r.File); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if r.Cluster, err = l.prepare(o); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r.died = fail
	for _, p := range r.processes() {
		if o.Adjust != nil {
			o.Adjust(p)
		}
		r.mu.Lock()
		err := r.start(p)
		r.mu.Unlock()
		if err != nil {
			return err
		}
	}
	for _, p := range r.Servers {
		if err := r.AwaitReady(ctx, p.Name); err != nil {
			return err
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.died = o.Died
	return writeJSON(r.File, r.Cluster)
}

// AddServer starts one more server, on the three ports after the cluster's, and returns its name once it is serving.
func (r *Running) AddServer(ctx context.Context) (string, error) {
	name, err := r.grow()
	if err != nil {
		return "", err
	}
	return name, r.AwaitReady(ctx, name)
}

func (r *Running) grow() (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.children == nil {
		return "", errors.New("the cluster has stopped")
	}
	l := r.layout
	if err := checkFree(l.Port+PortsFor(l.Servers), 3); err != nil {
		return "", err
	}
	l.Servers++
	r.Servers = append(r.Servers, l.describe(r.options).Servers[l.Servers-1])
	p := &r.Servers[l.Servers-1]
	if r.options.Adjust != nil {
		r.options.Adjust(p)
	}
	if err := writeJSON(layoutPath(r.options.Dir), l); err != nil {
		return "", err
	}
	if err := r.start(p); err != nil {
		return "", err
	}
	return p.Name, writeJSON(r.File, r.Cluster)
}

// start needs mu.
func (r *Running) start(p *Process) error {
	// Each idle thread is woken to look for work, so a process gets no more than its share of the cores.
	cores := runtime.GOMAXPROCS(0)
	threads := min(cores, max(4, cores/len(r.Servers)))
	share := max(r.memory/int64(len(r.processes())), memory.Least)
	c, err := startChild(*p, threads, share, func(err error) {
		r.mu.Lock()
		died := r.died
		r.mu.Unlock()
		if died != nil {
			died(err)
		}
	})
	if err == nil {
		r.children[p.Name], p.PID = c, c.cmd.Process.Pid
	}
	return err
}

func (r *Running) child(name string) (*child, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.children[name]
	if c == nil {
		return nil, fmt.Errorf("the cluster has no process %q, or has stopped", name)
	}
	return c, nil
}

// AwaitReady waits until a server is serving. It fails if the server ends first.
func (r *Running) AwaitReady(ctx context.Context, server string) error {
	c, err := r.child(server)
	if err != nil {
		return err
	}
	r.mu.Lock()
	p := *r.Process(server)
	r.mu.Unlock()
	if p.Endpoint == "" {
		return fmt.Errorf("%s is not a server", server)
	}
	trust, err := certs.Trust(r.CAFile)
	if err != nil {
		return err
	}
	for giveUp := time.After(startTimeout); !ready(ctx, p.Endpoint, trust); {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not serving: %w", server, context.Cause(ctx))
		case <-c.exited:
			return c.err
		case <-giveUp:
			return fmt.Errorf("%s is not serving after %s; %s; %s", server, startTimeout, p.lastLogLine(), r.Controls[0].lastLogLine())
		case <-time.After(readyPoll):
		}
	}
	return nil
}

func ready(ctx context.Context, endpoint string, trust *tls.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+extension.ReadyPath, nil)
	if err != nil {
		return false
	}
	res, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: trust}).RoundTrip(req)
	if err != nil {
		return false
	}
	_ = res.Body.Close()
	return res.StatusCode == http.StatusOK
}

// PID returns the id of a process's latest run, or 0 for an unknown name.
func (r *Running) PID(name string) int {
	c, err := r.child(name)
	if err != nil {
		return 0
	}
	return c.cmd.Process.Pid
}

// Kill ends a process with SIGKILL, and returns once it is gone.
func (r *Running) Kill(name string) error { return r.end(name, syscall.SIGKILL) }

// Terminate is Kill with SIGTERM, which lets a server finish its requests.
func (r *Running) Terminate(name string) error { return r.end(name, syscall.SIGTERM) }

func (r *Running) end(name string, with syscall.Signal) error {
	c, err := r.child(name)
	if err == nil {
		c.end(with)
		<-c.exited
	}
	return err
}

// Pause freezes processes, all at once, until Resume. It returns once none of their threads runs.
func (r *Running) Pause(names ...string) error {
	for _, name := range names {
		if err := r.Signal(name, syscall.SIGSTOP); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := awaitStop(r.PID(name)); err != nil {
			return fmt.Errorf("pausing %s: %w", name, err)
		}
	}
	return nil
}

// Resume wakes a paused process.
func (r *Running) Resume(name string) error { return r.Signal(name, syscall.SIGCONT) }

// Signal sends a signal that does not end the process.
func (r *Running) Signal(name string, s syscall.Signal) error {
	c, err := r.child(name)
	if err != nil {
		return err
	}
	return c.cmd.Process.Signal(s)
}

// Restart runs the command of a process that has ended, and puts its new PID in the cluster file.
// It does not wait for it to serve.
func (r *Running) Restart(name string) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.children[name]; c == nil || c.running() {
		return fmt.Errorf("the cluster has no process %q that has ended", name)
	}
	if err := r.start(r.Process(name)); err != nil {
		return err
	}
	return writeJSON(r.File, r.Cluster)
}

// Stop ends every child, with SIGINT, which gives clients no notice, and after a few seconds with SIGKILL, and returns once all are gone.
func (r *Running) Stop() {
	r.mu.Lock()
	children := r.children
	r.children, r.died = nil, nil
	r.mu.Unlock()
	if children == nil {
		return
	}
	endAll := func(with syscall.Signal) {
		for _, c := range children {
			c.end(with)
		}
	}
	endAll(syscall.SIGINT)
	defer time.AfterFunc(stopTimeout, func() { endAll(syscall.SIGKILL) }).Stop()
	for _, c := range children {
		<-c.exited
	}
	_ = r.claim.Close()
}
