package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/sys/certs"
)

func TestCertificatesAreRenewedWhileServing(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3, TLS: true})
	files, body := local.CertFiles(filepath.Dir(c.File)), content(1, 100<<10)
	before := c.user("s1")
	must(t, before.createBucket("designs"))
	must(t, before.put("designs", "cover", body))

	// Half of a renewal: the new certificate does not match the old key.
	renewed := local.CertFiles(t.TempDir())
	newAuthority := filepath.Join(t.TempDir(), "ca.pem")
	must(t, certs.IssueLoopback(renewed, newAuthority))
	must(t, os.Rename(renewed.Cert, files.Cert))
	c.awaitLog("s2", "keeping the old certificate")
	must(t, c.user("s2").expect("designs", "cover", body))

	must(t, os.Rename(renewed.Key, files.Key))
	c.awaitLog("s2", "serving a new certificate")
	if c.user("s2").expect("designs", "cover", body) == nil {
		t.Error("a new connection was still served the old certificate")
	}
	must(t, os.Rename(newAuthority, c.CAFile))
	must(t, c.user("s2").expect("designs", "cover", body))
	c.awaitLog("s1", "serving a new certificate")
	must(t, before.expect("designs", "cover", body)) // on its old connection
}

func (c *cluster) awaitLog(name, text string) {
	c.t.Helper()
	c.eventually(func() error {
		log, err := os.ReadFile(c.Process(name).Log)
		if err == nil && !strings.Contains(string(log), text) {
			err = fmt.Errorf("%s has not logged %q", name, text)
		}
		return err
	})
}
