//go:build faults

package test

import (
	"os/exec"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/format"
)

func TestNoProgramOfTheLastReleaseWidensAKey(t *testing.T) {
	share(t)
	old := buildRelease(t, release4)
	c := startCluster(t, local.Options{Servers: 3, Adjust: func(p *local.Process) { p.Command[0] = old }})
	must(t, c.user("s1").createBucket("ink"))
	order := api.CreateKey{Name: "ann", Write: []string{"ink"}, Prefix: new("ann/")}
	for _, next := range [][]string{c.controls(), c.serversBut()} {
		if key, err := c.operator.CreateKey(order); err == nil || !strings.Contains(err.Error(), "format 5") {
			t.Fatalf("while %v are older, the order gives %+v: %v", next, key, err)
		}
		c.switchTo(binary, next...)
	}
	c.awaitFormat(format.Newest)
	_, err := c.operator.CreateKey(order)
	must(t, err)
	out, err := exec.CommandContext(t.Context(), old, "export", "--cluster", c.File).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "upgrade it") {
		t.Errorf("the older program exports %s: %v", out, err)
	}
}
