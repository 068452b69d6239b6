package test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// patience bounds waits that have no promised limit. It only turns a hang into a failure.
const patience = 2 * time.Minute

// cluster is a running cluster. Its methods fail the test when something goes wrong.
type cluster struct {
	*local.Running
	t        *testing.T
	operator *admin.Client
	// redeploying holds the endpoints of the servers that a redeploy has killed, until they serve again.
	redeploying sync.Map
	// fleet is nil unless the cluster is a lived-in one.
	fleet *storm.LivedIn
}

// forgetful makes floors rise every few seconds, so that the dropping of old records races with everything else.
func forgetful() local.Options {
	return local.Options{Servers: storm.Servers, Skew: storm.Skew, Settings: []string{"look-back=1s", "renew-every=3s", "grace=1s"}}
}

func startCluster(t *testing.T, o local.Options) *cluster {
	t.Helper()
	running, err := local.Start(t.Context(), placeCluster(t, o))
	must(t, err)
	t.Cleanup(running.Stop)
	return connect(t, running)
}

// placeCluster gives a cluster its program, its directory and its ports.
func placeCluster(t *testing.T, o local.Options) local.Options {
	t.Helper()
	skipUnlessWanted(t)
	reportStalls(t)
	port, release, err := local.FreePorts(local.PortsFor(o.Servers + 3)) // each zone may get one more
	must(t, err)
	t.Cleanup(release)
	o.Binary, o.Dir, o.Port = binary, cmp.Or(o.Dir, t.TempDir()), cmp.Or(o.Port, port)
	o.Died = func(err error) { t.Errorf("a process ended by itself: %v", err) }
	t.Cleanup(func() { keepLogs(t, filepath.Join(o.Dir, "logs")) })
	return o
}

func connect(t *testing.T, running *local.Running) *cluster {
	t.Helper()
	operator, hangUp, err := storm.Operator(running.Cluster)
	must(t, err)
	t.Cleanup(hangUp)
	return &cluster{Running: running, t: t, operator: operator}
}

func keepLogs(t *testing.T, logs string) {
	if !t.Failed() {
		return
	}
	kept, err := os.MkdirTemp("", "baton-logs-")
	if err == nil {
		err = os.CopyFS(kept, os.DirFS(logs))
	}
	t.Logf("the processes' logs are in %s (error: %v)", kept, err)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// logf stamps a line with the time of day, which the processes' logs use too.
func (c *cluster) logf(format string, args ...any) {
	c.t.Helper()
	c.t.Log(time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// eventually polls until check returns nil.
func (c *cluster) eventually(check func() error) {
	c.t.Helper()
	for giveUp := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(giveUp) {
			c.t.Fatalf("still after %v: %v", patience, err)
		}
	}
}

func (c *cluster) move(m api.Move) *api.Moved {
	c.t.Helper()
	moved, err := c.operator.Move(m)
	must(c.t, err)
	c.logf("ordered a move of %d routes at %s", moved.Routes, moved.Start.Format("15:04:05.000"))
	return moved
}

func (c *cluster) awaitComplete() {
	c.t.Helper()
	_, err := c.operator.Wait(c.t.Context(), api.Complete, patience, nil)
	must(c.t, err)
	c.logf("every route is complete")
}

func (c *cluster) status() *api.Status {
	c.t.Helper()
	status, err := c.operator.Status()
	must(c.t, err)
	return status
}

// windows returns the windows of a bucket that has one route, from its floor on.
func (c *cluster) windows(bucket string) []api.Window {
	c.t.Helper()
	routes, err := c.operator.Routes(bucket)
	must(c.t, err)
	return routes[0].Windows
}

// owners returns those of the bucket's last window, which may still be planned.
func (c *cluster) owners(bucket string) []string {
	c.t.Helper()
	windows := c.windows(bucket)
	return windows[len(windows)-1].Owners
}

// awaitFloorRise waits until the bucket's floor is above where it is now.
func (c *cluster) awaitFloorRise(bucket string) {
	c.t.Helper()
	from := c.windows(bucket)[0].Number
	c.eventually(func() error {
		if windows := c.windows(bucket); windows[0].Number == from {
			return fmt.Errorf("the floor of %s has not risen: %+v", bucket, windows)
		}
		return nil
	})
}

// serversBut returns the names of all servers but some.
func (c *cluster) serversBut(but ...string) []string {
	var names []string
	for i := range c.Servers {
		if name := c.Servers[i].Name; !slices.Contains(but, name) {
			names = append(names, name)
		}
	}
	return names
}

func (c *cluster) controls() []string {
	var names []string
	for i := range c.Controls {
		names = append(names, c.Controls[i].Name)
	}
	return names
}

func (c *cluster) kill(names ...string) {
	c.t.Helper()
	c.logf("killing %v", names)
	must(c.t, c.Pause(names...)) // all stop before any has time to notice
	for _, name := range names {
		must(c.t, c.Kill(name))
	}
}

// restart returns once those that are servers are serving.
func (c *cluster) restart(names ...string) {
	c.t.Helper()
	c.logf("restarting %v", names)
	for _, name := range names {
		must(c.t, c.Restart(name))
	}
	for _, name := range names {
		if strings.HasPrefix(name, "s") {
			must(c.t, c.AwaitReady(c.t.Context(), name))
		}
	}
}

func (c *cluster) wipe(name string) {
	c.t.Helper()
	dir := c.Process(name).Dir
	must(c.t, os.RemoveAll(dir))
	must(c.t, os.Mkdir(dir, 0o700))
}
