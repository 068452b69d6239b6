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

func TestTheCacheTakesOnlyMemoryThatTheMachineCanSpare(t *testing.T) {
	const gib = 1 << 30
	for name, c := range map[string]struct{ limit, held, available, want int64 }{
		"a small limit":             {8, 1, 60, 1},
		"an idle machine":           {68, 1, 56, 11},
		"up to the plan":            {68, 20, 40, 21},
		"other servers have grown":  {68, 10, 12, 10},
		"the machine is short":      {68, 10, 4, 9},
		"never below the first GiB": {68, 2, 0, 1},
	} {
		got := PlanFor(c.limit*gib).CacheBound(c.held*gib, Machine{Total: 64 * gib, Available: c.available * gib})
		if got != c.want*gib {
			t.Errorf("%s: the bound is %d MiB, and not %d GiB", name, got>>20, c.want)
		}
	}
}

func TestALargeCacheEarnsNoMoreGarbage(t *testing.T) {
	for held, want := range map[int64]int{0: 50, 1 << 30: 50, 9 << 30: 10, 400 << 30: 1} {
		if got := PlanFor(1 << 40).GCPercent(held); got != want {
			t.Errorf("with %d GiB cached, garbage may grow to %d%%, and not %d%%", held>>30, got, want)
		}
	}
}

func TestThisMachinesMemoryCanBeRead(t *testing.T) {
	if m, err := ReadMachine(); err != nil || m.Available <= 0 || m.Available > m.Total {
		t.Errorf("%+v, %v", m, err)
	}
}
