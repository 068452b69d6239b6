//go:build faults

package test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/inject"
)

const (
	// The fleet begins with zones of 10, 9 and 8 servers, and each gets one more. The smallest has under a third of all.
	oldServers   = 27
	smallZone    = "z3"
	oldDiskSize  = 224 << 20
	oldFileSize  = 1 << 20
	oldReplacing = 8 * time.Second
	newServers   = 3
	// slowDiskRate is the MB a second that the last new server can write, which makes the rebalance slow.
	// Its records wait behind its pieces, so a second such server would be a second fault on their routes.
	slowDiskRate = "15"
)

// oldFleet is a coded cluster on small disks in memory.
type oldFleet struct {
	*cluster
	files *bench.Bench // has written what fills the disks
}

func startOldFleet(t *testing.T) oldFleet {
	cappable, joined := variant(t, "-tags", "inject"), 0
	c := startCluster(t, local.Options{
		Servers: oldServers, Settings: []string{"code-after=1s", "grace=8s", "replace-after=" + oldReplacing.String()},
		Adjust: func(p *local.Process) {
			if p.Endpoint == "" {
				return
			}
			disk, err := storm.MountTmpfs(p.Dir, oldDiskSize)
			must(t, err)
			t.Cleanup(disk.Unmount)
			p.Dir = filepath.Join(disk.Path, "baton")
			p.Command[slices.Index(p.Command, "--dir")+1] = p.Dir
			joined++
			switch joined {
			case oldServers:
				p.Zone, p.Command[slices.Index(p.Command, "--zone")+1] = "z1", "z1"
			case oldServers + newServers:
				p.Command = append([]string{"env", inject.DiskRate + "=" + slowDiskRate, cappable}, p.Command[1:]...)
			}
		},
	})
	w := bench.DefaultWorkload()
	w.Buckets, w.Preload, w.Size, w.Tail = loadBuckets, 0, oldFileSize, 0.5
	files, err := bench.New(storm.Target(c.Running, bench.Plain), w)
	must(t, err)
	t.Cleanup(files.Close)
	must(t, files.Prepare(t.Context(), nil))
	return oldFleet{c, files}
}

// space returns what pieces take on all disks together, and what they could take.
func (f oldFleet) space() (used, usable int64) {
	for _, s := range f.status().Servers {
		for _, d := range s.Disks {
			used, usable = used+d.Used, usable+d.Used+d.Room
		}
	}
	return used, usable
}

// awaitMostlyCoded first lets the last files fall due, and their holders report them.
func (f oldFleet) awaitMostlyCoded() {
	time.Sleep(2 * time.Second)
	f.prints("wait --until coded --timeout "+patience.String(), "Stored:")
	f.eventually(func() error {
		if s := f.status().Storage; s.FileBytes > oldFileSize && s.CodedBytes < s.FileBytes*95/100 {
			return fmt.Errorf("too little is coded: %+v", s)
		}
		return nil
	})
}

// fill writes files until their shards take about three quarters of the space. Each step's copies must fit until they are coded.
func (f oldFleet) fill() {
	for {
		f.awaitMostlyCoded()
		used, usable := f.space()
		lacking := int64(storm.Fullness*float64(usable)) - used
		f.logf("the fleet is %d%% full", 100*used/max(usable, 1))
		if usable > 0 && lacking < usable/100 {
			return
		}
		must(f.t, f.files.Grow(f.t.Context(), int(min(lacking/2, (usable-used)/5)/oldFileSize)))
	}
}

// loseAZone keeps the smallest zone down for longer than replace-after, and starts one of its servers first.
func (f oldFleet) loseAZone() {
	slots := map[string]int{}
	var zone []string
	for _, s := range f.status().Servers {
		if s.Zone == smallZone {
			zone, slots[s.Name] = append(zone, s.Name), s.Slots
		}
	}
	f.kill(zone...)
	time.Sleep(oldReplacing + outage)
	status := f.status()
	for _, s := range status.Servers {
		if s.Slots < slots[s.Name] || !status.MassOutage {
			f.t.Fatalf("%s has %d of its %d slots, and the outage is noticed: %v", s.Name, s.Slots, slots[s.Name], status.MassOutage)
		}
	}
	f.restart(zone[:1]...)
	f.restart(zone[1:]...)
	f.awaitComplete()
}

// orderRebalance tries again, since a rebalance is refused until the new servers have reported.
func (f oldFleet) orderRebalance(o api.Order) (plan *api.Moved) {
	f.eventually(func() (err error) {
		plan, err = f.operator.Rebalance(api.Rebalance{Order: o})
		return err
	})
	return plan
}

// redeployDuringARebalance adds a server to each zone, and restarts every server while those are being filled.
func (f oldFleet) redeployDuringARebalance() {
	var slow string
	for range newServers {
		var err error
		slow, err = f.AddServer(f.t.Context())
		must(f.t, err)
	}
	f.orderRebalance(api.Order{DryRun: true})
	// However fast repair is, no rebalance ends while a server that it fills can sync nothing.
	must(f.t, f.Signal(slow, inject.FrozenDisk))
	plan := f.orderRebalance(api.Order{})
	f.logf("ordered a rebalance of %d slots and %d MB", plan.Slots, plan.Bytes/1e6)
	rebalancing := func() bool {
		status, err := f.operator.Status()
		return err == nil && slices.ContainsFunc(status.Plans, func(p api.Plan) bool { return p.Plan == plan.Plan && !p.Complete })
	}
	begun := sync.OnceFunc(func() {
		if !rebalancing() {
			f.t.Error("the rebalance has ended before the redeploy")
		}
		if err := f.Signal(slow, inject.FrozenDisk); err != nil {
			f.t.Error(err)
		}
	})
	done, err := f.operator.Redeploy(f.t.Context(), admin.Redeploy{
		Timeout: patience, Batch: 10, Progress: func(*api.RedeployState) { begun() },
		Restart: func(turn api.Turn) error {
			f.logf("restarting %s; the rebalance still runs: %v", turn.Name, rebalancing())
			return errors.Join(f.Terminate(turn.Name), f.Restart(turn.Name))
		},
	})
	must(f.t, err)
	if len(done.Restarted) != len(f.Servers) {
		f.t.Errorf("the redeploy restarted only %v", done.Restarted)
	}
	f.follow(plan, nil)
}

// No other test runs beside this one, since filling a fleet takes all the CPU that it can get.
func TestAnOldFleet(t *testing.T) {
	f := startOldFleet(t)
	f.fill()
	w := bench.DefaultWorkload()
	w.Buckets, w.Keys, w.Preload, w.Zipf = loadBuckets, 30, 20, 1
	w.Size, w.Tail, w.Puts, w.NewKeys = 100<<10, 0.5, 0.08, 0.05
	l := f.startWorkload(w)
	l.serverFails = true
	f.loseAZone()
	f.redeployDuringARebalance()
	l.verifyUnharmed()
	_, err := f.files.Verify(t.Context(), history.PromisedRefusal, nil)
	must(t, err)
}
