package memory

import (
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

func TestACgroupLimitAboveTheMachinesMemoryIsNotBelieved(t *testing.T) {
	none := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	for name, c := range map[string]struct {
		cgroup, machine memlimit.Provider
		want            uint64
	}{
		"above":           {memlimit.Limit(64 << 30), memlimit.Limit(1 << 30), 1 << 30},
		"below":           {memlimit.Limit(1 << 29), memlimit.Limit(1 << 30), 1 << 29},
		"no limit":        {none, memlimit.Limit(1 << 30), 1 << 30},
		"unknown machine": {memlimit.Limit(1 << 29), none, 1 << 29},
	} {
		if got, err := lesser(c.cgroup, c.machine)(); err != nil || got != c.want {
			t.Errorf("%s: got %d, want %d: %v", name, got, c.want, err)
		}
	}
}
