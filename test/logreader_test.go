package test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

func TestAServerOutlivesTheReaderOfItsLogAndItsTerminal(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, p := c.user("s1"), c.Process("s1")
	must(t, u.createBucket("files"))
	c.kill("s1")
	reader, writer, err := os.Pipe()
	must(t, err)
	must(t, reader.Close())
	server := exec.CommandContext(t.Context(), p.Command[0], p.Command[1:]...)
	server.Stderr = writer
	must(t, server.Start())
	must(t, writer.Close())
	t.Cleanup(func() { _ = server.Wait() }) // the test's end kills it
	c.awaitStatus(p.Endpoint+"/-/ready", http.StatusOK)
	must(t, server.Process.Signal(syscall.SIGHUP))
	must(t, u.delete("files", "logged"))
	must(t, u.put("files", "after", []byte("content")))
}

// runLogging starts a server that is down with its log in a file, and ends it with a signal after some work.
func (c *cluster) runLogging(p *local.Process, logPath string, end syscall.Signal, work func()) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE, 0o600)
	must(c.t, err)
	defer log.Close()
	server := exec.CommandContext(c.t.Context(), p.Command[0], p.Command[1:]...)
	server.Stderr = log
	must(c.t, server.Start())
	c.awaitStatus(p.Endpoint+"/-/ready", http.StatusOK)
	work()
	must(c.t, server.Process.Signal(end))
	err = server.Wait()
	if end != syscall.SIGKILL {
		must(c.t, err)
	}
}

func TestAServerThatIsStoppedBesideAFullLogLogsItsDeletionsWhenItStarts(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, p := c.user("s1"), c.Process("s1")
	must(t, u.createBucket("files"))
	c.kill("s1")
	const deletions = 20
	c.runLogging(p, "/dev/full", syscall.SIGINT, func() {
		for i := range deletions {
			must(t, u.delete("files", fmt.Sprint(i)))
		}
	})
	carried, err := os.ReadFile(filepath.Join(p.Dir, "unwritten.log"))
	if err != nil || strings.Contains(string(carried), "msg=deleted") {
		t.Errorf("the lines wait unencrypted, or not at all (error: %v)", err)
	}
	roomy := filepath.Join(t.TempDir(), "log")
	c.runLogging(p, roomy, syscall.SIGINT, func() {})
	logged, err := os.ReadFile(roomy)
	must(t, err)
	if n := strings.Count(string(logged), "msg=deleted"); n != deletions {
		t.Errorf("%d of %d deletions are logged:\n%s", n, deletions, logged)
	}
}

func TestAServerThatIsKilledBesideAFullLogLogsItsDeletionsWhenItStarts(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, p := c.user("s1"), c.Process("s1")
	must(t, u.createBucket("files"))
	must(t, u.createBucket("later"))
	c.kill("s1")
	const deletions = 20
	c.runLogging(p, "/dev/full", syscall.SIGKILL, func() {
		for i := range deletions {
			must(t, u.delete("files", fmt.Sprint(i)))
		}
		// On a crowded machine the file may be behind. The fourth size that it shows has all that came before the first.
		sizes := map[int]bool{}
		for began := time.Now(); len(sizes) < 4; {
			spilled, _ := os.ReadFile(filepath.Join(p.Dir, "unwritten.log.waiting"))
			sizes[len(spilled)] = true
			must(t, u.delete("later", "k"))
			if time.Since(began) > time.Minute {
				t.Fatal("the lines that wait are in no file")
			}
		}
	})
	roomy := filepath.Join(t.TempDir(), "log")
	c.runLogging(p, roomy, syscall.SIGINT, func() {})
	logged, err := os.ReadFile(roomy)
	must(t, err)
	if n := strings.Count(string(logged), "msg=deleted bucket=files"); n != deletions {
		t.Errorf("%d of %d deletions are logged:\n%s", n, deletions, logged)
	}
}
