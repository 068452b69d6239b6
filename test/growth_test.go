//go:build faults

package test

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// gauge is something that a process uses, and must not use ever more of.
type gauge struct {
	name  string
	slack int64 // for each process: what may come and go without being a leak
	read  func(name string, p procfs.Proc) (int64, error)
}

func (c *cluster) gauges() []gauge {
	ours := sync.OnceValue(c.farEndsOfOurConnections)
	return []gauge{
		{"MiB of memory", 16, func(_ string, p procfs.Proc) (int64, error) {
			status, err := p.NewStatus()
			return int64(status.RssAnon >> 20), err
		}},
		// The load keeps the connections that it opened during a stall. One that it has closed counts until the server closes it too.
		{"descriptors", 10, func(_ string, p procfs.Proc) (int64, error) {
			all, err := p.FileDescriptorTargets()
			return int64(len(slices.DeleteFunc(all, func(target string) bool { return ours()[target] }))), err
		}},
		{"MiB of disk", 8, func(name string, _ procfs.Proc) (int64, error) { return c.diskUse(name) >> 20, nil }},
	}
}

// farEndsOfOurConnections has the targets of the descriptors at the other end of this process's open connections.
func (c *cluster) farEndsOfOurConnections() map[string]bool {
	system, err := procfs.NewDefaultFS()
	must(c.t, err)
	self, err := system.Self()
	must(c.t, err)
	own, err := self.FileDescriptorTargets()
	must(c.t, err)
	slices.Sort(own)
	sockets, err := system.NetTCP()
	must(c.t, err)
	target := func(inode uint64) string { return fmt.Sprintf("socket:[%d]", inode) }
	byPorts := map[[2]uint64]string{}
	for _, s := range sockets {
		byPorts[[2]uint64{s.LocalPort, s.RemPort}] = target(s.Inode)
	}
	ends := map[string]bool{}
	for _, s := range sockets {
		_, isOwn := slices.BinarySearch(own, target(s.Inode))
		if end, found := byPorts[[2]uint64{s.RemPort, s.LocalPort}]; isOwn && found {
			ends[end] = true
		}
	}
	return ends
}

// expectLevel watches processes for a while. For servers and for control members, the median of each gauge over the
// last quarter of that time may exceed that of the first by a fifth and the slack. Moves shift data between servers,
// so only their sum can stay level.
func (c *cluster) expectLevel(span time.Duration, groups map[string][]string) {
	c.t.Helper()
	const samples = 40
	type series struct{ group, gauge string }
	sums := map[series][]int64{}
	for range samples {
		for group, names := range groups {
			for _, g := range c.gauges() {
				var sum int64
				for _, name := range names {
					process, err := procfs.NewProc(c.PID(name))
					must(c.t, err)
					value, err := g.read(name, process)
					must(c.t, err)
					sum += value
				}
				sums[series{group, g.name}] = append(sums[series{group, g.name}], sum)
			}
		}
		time.Sleep(span / samples)
	}
	for group, names := range groups {
		for _, g := range c.gauges() {
			var medians []int64
			for quarter := range slices.Chunk(sums[series{group, g.name}], samples/4) {
				medians = append(medians, slices.Sorted(slices.Values(quarter))[len(quarter)/2])
			}
			c.logf("%d %s, %s in each quarter of %v: %v", len(names), group, g.name, span.Round(time.Second), medians)
			if medians[3] > medians[0]+medians[0]/5+g.slack*int64(len(names)) {
				c.t.Errorf("the %s of the %s keep growing", g.name, group)
			}
		}
	}
}
