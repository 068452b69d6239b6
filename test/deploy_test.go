package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// fleet runs processes by hand, as docs/operate/deploy.md does.
type fleet struct {
	t    *testing.T
	dir  string
	port int
}

func (f *fleet) control(i int) string { return fmt.Sprint("localhost:", f.port+2*i) }
func (f *fleet) s3(i int) string      { return fmt.Sprint("localhost:", f.port+10+2*i) }
func (f *fleet) peer(i int) string    { return fmt.Sprint("localhost:", f.port+11+2*i) }

func (f *fleet) controls(n int) string {
	var list []string
	for i := range n {
		list = append(list, f.control(i))
	}
	return strings.Join(list, ",")
}

func (f *fleet) start(role string, i int, args ...string) (kill func()) {
	cmd := exec.Command(binary, append([]string{
		role, "--dir", filepath.Join(f.dir, fmt.Sprint(role, i)), "--secret-file", filepath.Join(f.dir, "secret"),
	}, args...)...)
	cmd.Stderr = f.t.Output()
	must(f.t, cmd.Start())
	kill = sync.OnceFunc(func() {
		must(f.t, cmd.Process.Kill())
		_ = cmd.Wait() // it reports the kill
	})
	f.t.Cleanup(kill)
	return kill
}

func (f *fleet) startControls(n int) (kills []func()) {
	for i := range n {
		kills = append(kills, f.start("control", i, "--listen", f.control(i), "--controls", f.controls(n), "--witnesses", f.peer(0)))
	}
	return kills
}

func (f *fleet) startServer(i int) {
	f.start("server", i, "--name", fmt.Sprint("s", i+1), "--zone", fmt.Sprint("z", i%3), "--weight", fmt.Sprint(1+i/3),
		"--listen", f.s3(i), "--peer-listen", f.peer(i), "--controls", f.controls(3))
}

func (f *fleet) run(args ...string) error {
	cmd := exec.Command(binary, args...)
	cmd.Env = append(os.Environ(), "BATON_CLUSTER="+filepath.Join(f.dir, "cluster.json"))
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("baton %s: %w: %s", args[0], err, out)
	}
	return nil
}

func TestDeployByHandAndChangeTheControlMembers(t *testing.T) {
	share(t)
	port, release, err := local.FreePorts(18)
	must(t, err)
	t.Cleanup(release)
	f := &fleet{t: t, dir: t.TempDir(), port: port}
	must(t, f.run("init", "--dir", f.dir, "--controls", f.controls(3), "--endpoints", "http://"+f.s3(0)+",http://"+f.s3(1)))
	kills := f.startControls(3)
	for i := range 3 {
		f.startServer(i)
	}

	file, err := local.Load(filepath.Join(f.dir, "cluster.json"))
	must(t, err)
	file.Servers[0].Name = "s1"
	c := &cluster{t: t, Running: &local.Running{Cluster: file}}
	c.eventually(func() error { return c.user("s1").createBucket("before") })
	must(t, c.user("s1").put("before", "file", []byte("content")))
	must(t, f.run("bench", "--duration", "1s", "--buckets", "2"))

	// Neither the servers nor the operator's file are told of the two new members.
	for _, kill := range kills {
		kill()
	}
	kills = f.startControls(5)
	c.eventually(func() error { return c.user("s1").createBucket("with-five") })
	kills[0]()
	kills[1]()
	f.startServer(3)
	c.eventually(func() error { return f.run("move", "--bucket", "before", "--to", "s4", "--in", "1s") })
	must(t, f.run("wait", "--until", "complete"))
	must(t, c.user("s1").expect("before", "file", []byte("content")))
}

func TestAddServerToARunningCluster(t *testing.T) {
	share(t)
	port, release, err := local.FreePorts(local.PortsFor(4))
	must(t, err)
	t.Cleanup(release)
	running, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: t.TempDir(), Servers: 3, Port: port})
	must(t, err)
	t.Cleanup(running.Stop)
	c := &cluster{t: t, Running: running}
	must(t, c.user("s1").createBucket("bucket"))
	name, err := c.AddServer(t.Context())
	must(t, err)
	must(t, c.user(name).put("bucket", "file", nil))
	file, err := local.Load(c.File)
	must(t, err)
	if file.Process(name).PID != c.PID(name) {
		t.Errorf("cluster.json has %+v", file.Process(name))
	}
}
