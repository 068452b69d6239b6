package cores

import (
	"math"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
)

func TestTheQuotaOfAControlGroup(t *testing.T) {
	type files = map[string]string
	for name, c := range map[string]struct {
		kind, root string
		files      files
		want       float64
	}{
		"version 2":                 {"cgroup2", "/", files{"pod/app/cpu.max": "50000 100000\n"}, 0.5},
		"version 2, with no quota":  {"cgroup2", "/", files{"pod/app/cpu.max": "max 100000\n"}, math.Inf(1)},
		"a lower one above":         {"cgroup2", "/", files{"pod/app/cpu.max": "400000 100000\n", "pod/cpu.max": "150000 100000\n"}, 1.5},
		"a neighbour's":             {"cgroup2", "/", files{"pod/other/cpu.max": "50000 100000\n"}, math.Inf(1)},
		"version 1, in a container": {"cgroup", "/pod/app", files{"cpu.cfs_quota_us": "25000\n", "cpu.cfs_period_us": "100000\n"}, 0.25},
		"version 1, with no quota":  {"cgroup", "/pod/app", files{"cpu.cfs_quota_us": "-1\n", "cpu.cfs_period_us": "100000\n"}, math.Inf(1)},
	} {
		dir := t.TempDir()
		for file, text := range c.files {
			file = filepath.Join(dir, file)
			if err := os.MkdirAll(filepath.Dir(file), 0o700); err != nil {
				t.Fatal(err)
			}
			if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		groups := []procfs.Cgroup{{HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/pod/app"}, {Path: "/pod/app"}}
		mount := &procfs.MountInfo{FSType: c.kind, Root: c.root, MountPoint: dir, SuperOptions: map[string]string{"cpu": ""}}
		if got := quota(groups, []*procfs.MountInfo{mount}); got != c.want {
			t.Errorf("%s: %v cores, and not %v", name, got, c.want)
		}
	}
}

func TestTheTimesAreOfThisProcessesCores(t *testing.T) {
	if times := ReadTimes(); times.Cores != runtime.NumCPU() || times.All <= 0 {
		t.Errorf("this process has %d cores, and shows %+v", runtime.NumCPU(), times)
	}
}
