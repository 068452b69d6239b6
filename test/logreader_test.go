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

func TestAServerThatIsStoppedBesideAFullLogLogsItsDeletionsWhenItStarts(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u, p := c.user("s1"), c.Process("s1")
	must(t, u.createBucket("files"))
	c.kill("s1")
	run := func(logPath string, work func()) {
		log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE, 0o600)
		must(t, err)
		defer log.Close()
		server := exec.CommandContext(t.Context(), p.Command[0], p.Command[1:]...)
		server.Stderr = log
		must(t, server.Start())
		c.awaitStatus(p.Endpoint+"/-/ready", http.StatusOK)
		work()
		must(t, server.Process.Signal(syscall.SIGINT))
		must(t, server.Wait())
	}
	const deletions = 20
	run("/dev/full", func() {
		for i := range deletions {
			must(t, u.delete("files", fmt.Sprint(i)))
		}
	})
	carried, err := os.ReadFile(filepath.Join(p.Dir, "unwritten.log"))
	if err != nil || strings.Contains(string(carried), "msg=deleted") {
		t.Errorf("the lines wait unencrypted, or not at all (error: %v)", err)
	}
	roomy := filepath.Join(t.TempDir(), "log")
	run(roomy, func() {})
	logged, err := os.ReadFile(roomy)
	must(t, err)
	if n := strings.Count(string(logged), "msg=deleted"); n != deletions {
		t.Errorf("%d of %d deletions are logged:\n%s", n, deletions, logged)
	}
}
