package server

import (
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestAnUnknownHostIsRememberedUntilItGetsADomainOrGoesOutOfUse(t *testing.T) {
	boot := config.Delta{Boots: []config.Boot{{Name: "s1", Domains: []string{"given.test"}}}}
	cfg, _, err := new(config.Config).Apply(boot.Encode())
	if err != nil {
		t.Fatal(err)
	}
	var hosts unknownHosts
	for _, name := range []string{"busy.test", "once.test", "given.test", "bucket.given.test", "no;name.test"} {
		hosts.note(name, 0)
	}
	hosts.note("busy.test", 1)
	if got := hosts.recent(cfg, hostMemory-1); !slices.Equal(got, []string{"busy.test", "once.test"}) {
		t.Errorf("within the hour: %v", got)
	}
	if got := hosts.recent(cfg, hostMemory); !slices.Equal(got, []string{"busy.test"}) {
		t.Errorf("after the hour: %v", got)
	}
	for i := range 1000 {
		hosts.note(fmt.Sprint(i, ".test"), hostMemory)
	}
	if got := hosts.recent(cfg, hostMemory); len(got) != maxUnknownHosts {
		t.Errorf("%d hosts are remembered", len(got))
	}
}
