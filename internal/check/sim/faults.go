package sim

import (
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
)

const (
	// roomy is the capacity of a disk that is not full.
	roomy = 1 << 40
	// healthySync is the longest sync of a disk with no fault.
	healthySync = 10 * ms
)

// fault is a kind of trouble that a storm can bring.
type fault uint8

const (
	crash fault = iota
	crashTwo
	pause
	partition
	cutLinks
	failSync
	rot
	fillDisk
	slowDisk
	jumpClock
	stopLedger
	changeController
	restartEverything
	misconfigure
	wakeOldProcess
	delayDisks
	damageDisk
	numFaults
)

// storm runs clients and the operator under the profile's faults and biases.
func (s *sim) storm() {
	s.Logf("the storm begins")
	s.storming, s.ledger.Unsure, s.ledger.Slow, s.straggler = true, s.pUnsure, s.slowLedger, s.victim()
	for _, u := range s.prepared {
		s.endUpload(u, s.length)
	}
	s.request()
	s.repeat(s.think, s.request)
	s.repeat(s.churn, s.operate)
	if s.scratchFiles > 0 {
		s.repeat(s.length, s.recycleBucket)
	}
	if len(s.faults) > 0 {
		s.repeat(s.faultGap, func() { s.inject(world.Pick(s.World, s.faults...)) })
	}
	if s.pLoseDisk > 0 {
		s.repeat(s.length/8, func() { s.backUp(s.victim()) })
	}
	s.Run(s.length)
	s.Logf("the storm ends")
	s.storming, s.ledger.Unsure, s.ledger.Slow = false, 0, 0
	// On every disk at once, the slowest syncs cannot keep up with a storm's writes. That is a fault, and it ends too.
	s.syncTime = min(s.syncTime, healthySync)
	for _, n := range s.nodes {
		if n.failing || n.hadFailure { // the sync that fails must not come after the storm, and a copy of the disk has no such fault
			s.kill(n)
			s.connect(n, n.disk.Clone(s.Rand))
			for _, b := range n.bays {
				s.load(n, b, b.disk.Clone(s.Rand))
			}
		}
		for _, d := range n.disks() {
			d.SetSyncTime(s.syncTime)
		}
	}
}

// mend returns a function that calls undo once. If nobody else calls it, mendAll does.
func (s *sim) mend(undo func()) func() {
	once := sync.OnceFunc(undo)
	s.mends = append(s.mends, once)
	return once
}

// mendAll ends every fault, and starts every server.
func (s *sim) mendAll() {
	for _, mend := range s.mends {
		mend()
	}
	s.mends = nil
	s.EndStalls()
	for _, n := range s.nodes {
		s.boot(n)
	}
}

// route returns some route, or nil if there is none.
func (s *sim) route() *config.Route {
	if routes := slices.Collect(s.config.Routes()); len(routes) > 0 {
		return world.Pick(s.World, routes...)
	}
	return nil
}

// victim returns a server, most often an owner of a window that requests consult.
func (s *sim) victim() *node {
	if r := s.route(); r != nil && s.Chance(0.8) {
		return s.node(world.Pick(s.World, config.OwnersOf(r.Consulted(r.Last().Num))...))
	}
	return world.Pick(s.World, s.nodes...)
}

func (s *sim) hosts() []string {
	names := s.memberNames()
	for _, n := range s.nodes {
		names = append(names, n.name)
	}
	return names
}

func (s *sim) inject(f fault) {
	n, lasting := s.victim(), s.UpTo(s.long)+s.UpTo(s.long)
	mend := func() {}
	switch f {
	case crash:
		s.restart(n)
	case crashTwo:
		s.restart(n)
		s.during(s.UpTo(s.long), func() { s.restart(s.victim()) })
	case pause:
		mend = s.pause(world.Pick(s.World, n.process, n.process, n.process, s.controller().process))
	case partition:
		out := s.Chance(0.6)
		mend = s.isolate(n.name, out, !out || s.Chance(0.5))
	case cutLinks:
		for range 1 + s.IntN(4) {
			ends := []string{n.name, world.Pick(s.World, s.hosts()...)}
			i := s.IntN(2)
			s.Logf("%s cannot reach %s for %v", ends[i], ends[1-i], lasting)
			s.during(lasting, s.mend(s.net.Cut(ends[i], ends[1-i])))
		}
	case failSync:
		s.Logf("the next sync of %s fails", n.name)
		s.someDisk(n).FailSync()
		n.failing, n.hadFailure = true, len(n.bays) > 0
	case rot:
		s.rot(n)
	case fillDisk:
		mend = s.fill(n, s.someRoom())
		s.during(lasting, s.fill(s.victim(), s.someRoom()))
	case slowDisk:
		mend = s.slowDown(n, s.UpTo(s.long))
	case jumpClock:
		mend = s.jump(world.Pick(s.World, n.process, n.process, s.controller().process))
	case stopLedger:
		mend = s.stopLedger()
	case changeController:
		if s.Chance(0.5) {
			mend = s.killMember(s.controller())
		} else {
			s.elect(true)
			mend = s.mend(func() { s.ledger.Leaders = s.ledger.Leaders[:1] })
		}
	case delayDisks:
		s.delayDisks()
	case damageDisk:
		s.damageDisk(n)
	case misconfigure:
		s.misconfigure(n)
	case wakeOldProcess:
		s.wakeLater(n)
	case restartEverything:
		if s.Chance(0.3) {
			s.restartEverything()
		}
	}
	s.during(lasting, mend)
}

// restart takes a server down and brings it back, perhaps on a lost disk, and perhaps only to go down again.
func (s *sim) restart(n *node) {
	if !n.up() {
		return
	}
	if s.Chance(0.5) {
		s.cutPower(n)
	} else {
		s.kill(n)
	}
	s.during(world.Pick(s.World, ms, s.UpTo(s.long), s.Between(0, s.long)), func() {
		if !n.up() && s.Chance(s.pLoseDisk) && s.mayLose(n) {
			s.loseDisk(n)
		}
		s.boot(n)
		if s.Chance(0.2) {
			s.during(s.UpTo(time.Second), func() { s.restart(world.Pick(s.World, n, s.victim())) })
		}
	})
}

// jolt sometimes restarts a server just as it changes its disk.
func (s *sim) jolt(n *node, chance float64) {
	if s.storming && n.serving() && s.Chance(chance) {
		s.during(s.UpTo(20*s.syncTime), func() { s.restart(n) })
	}
}

// restartEverything cuts all power at once. Each machine is back within a second.
func (s *sim) restartEverything() {
	s.reach(everythingRestarted)
	for _, m := range s.members {
		s.After(s.Between(0, time.Second), s.killMember(m))
	}
	for _, n := range s.nodes {
		s.cutPower(n)
		s.After(s.Between(0, time.Second), s.mend(func() { s.boot(n) }))
	}
}

func (s *sim) pause(p *world.Process) (mend func()) {
	s.Logf("%s is paused", p.Name)
	p.Pause()
	return s.mend(func() {
		s.Logf("%s resumes", p.Name)
		p.Resume()
	})
}

// isolate loses what a host sends, or what it is sent, or both.
func (s *sim) isolate(host string, out, in bool) (mend func()) {
	s.Logf("%s is cut off (out: %v, in: %v)", host, out, in)
	var cuts []func()
	for _, other := range s.hosts() {
		if out {
			cuts = append(cuts, s.net.Cut(host, other))
		}
		if in {
			cuts = append(cuts, s.net.Cut(other, host))
		}
	}
	return s.mend(func() {
		s.Logf("%s is connected again", host)
		for _, mend := range cuts {
			mend()
		}
	})
}

// someRoom is less than the store's reserve: most often some, and sometimes nothing at all.
func (s *sim) someRoom() int64 {
	return world.Pick(s.World, s.tuning.Reserve*9/10, s.tuning.Reserve/2, 0)
}

// fill leaves each disk of a server with so much room.
func (s *sim) fill(n *node, room int64) (mend func()) {
	var used int64
	if n.store != nil {
		used, _ = n.store.Usage()
	}
	capacity := used + n.disk.Folder(piecesFolder).FolderSize() + room
	s.Logf("the disk of %s shrinks to %d bytes", n.name, capacity)
	n.disk.SetCapacity(capacity)
	for _, b := range n.bays {
		b.disk.SetCapacity(b.disk.Folder(piecesFolder).FolderSize() + room)
	}
	return s.mend(func() {
		n.disk.SetCapacity(n.size)
		for _, b := range n.bays {
			b.disk.SetCapacity(b.size)
		}
	})
}

func (s *sim) slowDown(n *node, syncTime time.Duration) (mend func()) {
	s.Logf("a disk of %s takes %v to sync", n.name, syncTime)
	d := s.someDisk(n)
	d.SetSyncTime(syncTime)
	return s.mend(func() { d.SetSyncTime(s.syncTime) })
}

// jump sets a clock wrong by far more than the skew that the design expects.
func (s *sim) jump(p *world.Process) (mend func()) {
	by := s.Between(-8*time.Second, 8*time.Second)
	if s.nodeNamed(p.Name) != nil && s.Chance(0.3) {
		by *= 1000
	}
	s.Logf("the clock of %s jumps by %v", p.Name, by)
	p.Skew += by
	return s.mend(func() { p.Skew -= by })
}

func (s *sim) stopLedger() (mend func()) {
	s.Logf("the ledger stops")
	s.ledger.Down = true
	return s.mend(func() {
		s.Logf("the ledger is back")
		s.ledger.Down = false
	})
}
