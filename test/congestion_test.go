package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

func TestAServersPortsBeginWithoutBBR(t *testing.T) {
	usual, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	if _, err := exec.LookPath("ss"); err != nil || !strings.HasPrefix(string(usual), "bbr") {
		t.Skip("this needs ss, and a machine whose default is BBR")
	}
	share(t)
	p := startCluster(t, local.Options{Servers: 3}).Process("s1")
	for _, address := range []string{strings.TrimPrefix(p.Endpoint, "http://"), p.Address} {
		shown, err := exec.CommandContext(t.Context(), "ss", "-ltinH", "src", address).Output()
		must(t, err)
		if !regexp.MustCompile(`cubic|reno`).Match(shown) {
			t.Errorf("the listener at %s is %s", address, shown)
		}
	}
}
