package test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
)

func TestOneServersDomainHoldsOnAll(t *testing.T) {
	share(t)
	port, release, err := local.FreePorts(18)
	must(t, err)
	t.Cleanup(release)
	f := &fleet{t: t, dir: t.TempDir(), port: port}
	must(t, f.run("init", "--dir", f.dir, "--controls", f.controls(3), "--endpoints", "http://"+f.s3(0)))
	f.startControls(3)
	for i := range 3 {
		f.startServer(i)
	}
	file, err := local.Load(filepath.Join(f.dir, "cluster.json"))
	must(t, err)
	file.Servers[0].Name = "s1"
	c := &cluster{t: t, Running: &local.Running{Cluster: file}}
	u := c.user("s1")
	c.eventually(func() error { return u.createBucket("designs") })
	must(t, u.createBucket("logs"))
	must(t, u.put("logs", "today", []byte("log")))
	put := func(host string, want int) error { return c.putVia(host, "logs/today", "design", want) }
	must(t, put("designs.s3.corp.test", http.StatusBadRequest))
	must(t, put("misspelt.s3.corp.test", http.StatusBadRequest))

	f.start("server", 3, "--name", "s4", "--zone", "z0", "--listen", f.s3(3), "--peer-listen", f.peer(3), "--controls", f.controls(3), "--domain", "S3.corp.test")
	c.eventually(func() error { return put("designs.s3.corp.test", http.StatusOK) })
	must(t, u.expect("designs", "logs/today", []byte("design")))
	must(t, u.expect("logs", "today", []byte("log")))
}

// putVia sends a PUT to s1 with a Host of its own, and wants a status.
func (c *cluster) putVia(host, path, body string, want int) error {
	t := c.t
	r := c.signed("s1", http.MethodPut, path, strings.NewReader(body))
	r.Host = host
	r.Header.Del("Authorization")
	must(t, sigv4.NewKeyring(sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}).Sign(r, time.Now()))
	response, err := http.DefaultTransport.RoundTrip(r)
	must(t, err)
	must(t, response.Body.Close())
	if response.StatusCode != want {
		return fmt.Errorf("got %s, want %d", response.Status, want)
	}
	return nil
}
