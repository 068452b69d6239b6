package client

import (
	"os/exec"
	"strings"
	"testing"
)

func TestImportingTheClientCompilesNoneOfTheServer(t *testing.T) {
	out, err := exec.Command("go", "list", "-deps", ".").CombinedOutput()
	if err != nil || !strings.Contains(string(out), "baton/client\n") {
		t.Fatalf("go list: %v\n%s", err, out)
	}
	for _, name := range strings.Fields(string(out)) {
		for _, heavy := range []string{"go.etcd.io/", "github.com/cockroachdb/", "github.com/prometheus/", "google.golang.org/grpc"} {
			if strings.HasPrefix(name, heavy) {
				t.Errorf("the client imports %s", name)
			}
		}
	}
}
