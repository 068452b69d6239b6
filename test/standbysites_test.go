package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/sys/secret"
)

// site is one of two clusters, each of which has the other's secret as a retired line.
type site struct {
	*cluster
	name string
	// inside reads as a worker does, so a standby serves it too.
	inside *remote.Store
	// afar is the cluster file for the other site's workers. Its addresses are those of a relay.
	afar string
	// isCut makes the relay hold bytes back.
	isCut atomic.Bool
	// heldCalls, if set, is a query parameter. The relay holds back only the calls that have it.
	heldCalls atomic.Pointer[string]
}

// startSites keeps the clusters in the folders east and west of one directory.
func startSites(t *testing.T, ofEast, ofWest local.Options) (east, west *site) {
	dir, first, second := t.TempDir(), secret.Generate(), secret.Generate()
	start := func(name string, o local.Options, own, other secret.Secret) *site {
		o.Dir = filepath.Join(dir, name)
		must(t, os.Mkdir(o.Dir, 0o700))
		lines := fmt.Sprintf("%s\n%s retired\n", bytes.TrimSpace(own.Reveal()), bytes.TrimSpace(other.Reveal()))
		must(t, os.WriteFile(filepath.Join(o.Dir, "secret"), []byte(lines), 0o600))
		return asSite(name, startCluster(t, o))
	}
	return start("east", ofEast, first, second), start("west", ofWest, second, first)
}

func asSite(name string, c *cluster) *site {
	store, err := remote.New(c.Cluster)
	must(c.t, err)
	store.Worker = true
	s := &site{cluster: c, name: name, inside: store}

	far := *c.Cluster
	far.Servers, far.Controls = slices.Clone(c.Servers), slices.Clone(c.Controls)
	for i, p := range far.Servers {
		far.Servers[i].Endpoint = "http://" + s.relayTo(strings.TrimPrefix(p.Endpoint, "http://"))
	}
	for i, p := range far.Controls {
		far.Controls[i].Address = s.relayTo(p.Address)
	}
	described, err := json.Marshal(far)
	must(c.t, err)
	s.afar = tempFile(c.t, described)
	return s
}

// relayTo returns the address that stands for one of the site's.
func (s *site) relayTo(address string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	s.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			callee, err := net.Dial("tcp", address)
			if err != nil {
				_ = caller.Close()
				continue
			}
			go s.carry(caller, callee)
			go s.carry(callee, caller)
		}
	}()
	return listener.Addr().String()
}

func (s *site) carry(from, to net.Conn) {
	defer func() { _ = to.Close() }()
	buffer := make([]byte, 32<<10)
	for {
		size, err := from.Read(buffer)
		for s.holdsBack(buffer[:size]) {
			if !bench.Sleep(s.t.Context(), 20*time.Millisecond) {
				return
			}
		}
		if _, writeErr := to.Write(buffer[:size]); err != nil || writeErr != nil {
			return
		}
	}
}

func (s *site) holdsBack(sent []byte) bool {
	param := s.heldCalls.Load()
	return s.isCut.Load() || param != nil && bytes.Contains(sent, []byte(*param))
}

func (s *site) everyone() []string { return append(s.controls(), s.serversBut()...) }

// standbyWorker is a running baton standby run.
type standbyWorker struct {
	t     *testing.T
	cmd   *exec.Cmd
	ended chan struct{}
}

func (s *site) startWorker(source *site) standbyWorker {
	return s.runWorker(exec.CommandContext(s.t.Context(), binary, "standby", "run", "--from", source.afar, "--to", s.File))
}

// runWorker puts the worker's log beside those of the site's processes.
func (s *site) runWorker(cmd *exec.Cmd) standbyWorker {
	log, err := os.CreateTemp(filepath.Dir(s.Servers[0].Log), "worker-*.log")
	must(s.t, err)
	defer log.Close()
	cmd.Stderr = log
	must(s.t, cmd.Start())
	s.logf("started %s at %s", filepath.Base(log.Name()), s.name)
	w := standbyWorker{s.t, cmd, make(chan struct{})}
	go func() {
		_ = cmd.Wait() // ProcessState says it all
		close(w.ended)
	}()
	s.t.Cleanup(func() { <-w.ended }) // the test's end kills it
	return w
}

func (w standbyWorker) signal(s syscall.Signal) {
	w.t.Helper()
	if err := w.cmd.Process.Signal(s); err != nil {
		<-w.ended
		w.t.Fatalf("a worker has ended with %v: %v", w.cmd.ProcessState, err)
	}
}

// awaitEnd is for a worker whose standby has been promoted.
func (w standbyWorker) awaitEnd() {
	w.t.Helper()
	select {
	case <-w.ended:
		if !w.cmd.ProcessState.Success() {
			w.t.Fatalf("a worker has ended with %v", w.cmd.ProcessState)
		}
	case <-time.After(patience):
		w.t.Fatal("a worker goes on, though its standby has been promoted")
	}
}

// standbyState is what baton standby status and promote print.
type standbyState struct {
	Resolved time.Time `json:"resolved"`
	Kept     []string  `json:"kept"`
}

func askStandby[Result any](ctx context.Context, args ...string) (result Result, _ error) {
	var problem bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, slices.Concat([]string{"standby"}, args, []string{"--json"})...)
	cmd.Stderr = &problem
	out, err := cmd.Output()
	if err != nil {
		return result, fmt.Errorf("baton standby %s: %w: %s", args[0], err, &problem)
	}
	return result, json.Unmarshal(out, &result)
}

func (s *site) state() (standbyState, error) {
	return askStandby[standbyState](s.t.Context(), "status", "--to", s.File)
}

// awaitCurrent waits until the standby claims to have every write that has been acknowledged so far.
func (s *site) awaitCurrent() {
	s.t.Helper()
	now := time.Now()
	s.eventually(func() error {
		state, err := s.state()
		if err == nil && !state.Resolved.After(now) {
			err = fmt.Errorf("%s has not resolved %v: %+v", s.name, now, state)
		}
		return err
	})
	s.logf("%s has caught up in %.1f s", s.name, time.Since(now).Seconds())
}

func (s *site) expectFile(bucket, key, text string) {
	s.t.Helper()
	f, err := s.inside.Head(s.t.Context(), bucket, key)
	must(s.t, err)
	if f.Exists() != (text != "") || f.Exists() && f.ETag != etagOfText(text) {
		s.t.Fatalf("%s has %+v as %s/%s, want %q", s.name, f.Look, bucket, key, text)
	}
}
