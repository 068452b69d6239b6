// Package cores says how much CPU the process has and how busy that is, and runs its goroutines on no more threads
// than they need.
//
// Threads changes GOMAXPROCS many times a second. So whatever is sized by the machine asks Count or Limit, and never the runtime.
package cores

import (
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

var atStart = runtime.GOMAXPROCS(0)

// Count returns how many goroutines can run at once: what GOMAXPROCS was when the process started.
func Count() int { return atStart }

// Limit returns how many cores' worth of time the process may use. Under a container's CPU limit that can be less than Count,
// since Go rounds such a limit up, and to at least 2. It reads several files.
func Limit() float64 {
	self, err := procfs.Self()
	if err != nil {
		return float64(Count())
	}
	groups, _ := self.Cgroups() // a kernel that has none sets no quota
	mounts, _ := self.MountInfo()
	return min(float64(Count()), quota(groups, mounts))
}

// quota returns the least CPU limit of the process's control groups and of those above them.
func quota(groups []procfs.Cgroup, mounts []*procfs.MountInfo) float64 {
	least := math.Inf(1)
	for _, mount := range mounts {
		_, hasCPU := mount.SuperOptions["cpu"]
		for _, group := range groups {
			isV1 := mount.FSType == "cgroup" && hasCPU && slices.Contains(group.Controllers, "cpu")
			isV2 := mount.FSType == "cgroup2" && group.HierarchyID == 0
			below, isMounted := strings.CutPrefix(group.Path, mount.Root)
			if !isMounted || !isV1 && !isV2 {
				continue
			}
			for dir := path.Join(mount.MountPoint, below); len(dir) >= len(mount.MountPoint) && dir != "/"; dir = path.Dir(dir) {
				least = min(least, quotaIn(dir))
			}
		}
	}
	return least
}

// quotaIn reads one group. Version 2 has the quota and its period in one file, and version 1 in two. No quota is "max" or -1.
func quotaIn(dir string) float64 {
	var numbers []float64
	for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
		text, _ := os.ReadFile(path.Join(dir, name))
		for word := range strings.FieldsSeq(string(text)) {
			if n, _ := strconv.ParseFloat(word, 64); n > 0 {
				numbers = append(numbers, n)
			}
		}
	}
	if len(numbers) != 2 {
		return math.Inf(1)
	}
	return numbers[0] / numbers[1]
}
