package test

import (
	"net/http"
	"os"
	"os/exec"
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
