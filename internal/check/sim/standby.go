package sim

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/sys/env"
)

// Standby is the check of rules S1 to S4 and S7, on two clusters.
const Standby Check = "standby"

const (
	sitesSwitched   Mark = "sites switched under load"
	standbyForced   Mark = "standby promoted beside its primary"
	standbyResynced Mark = "standby resynced"
	standbyChecked  Mark = "write found at the standby in a storm"
	lateCopyRefused Mark = "paused worker's write refused"
	copyRemoved     Mark = "version removed at the standby"
	copyFilled      Mark = "version put beneath newer ones at the standby"
	copyRetagged    Mark = "version retagged at the standby"
)

// ExpectedOfStandby returns the marks that a batch of RunStandby must reach.
func ExpectedOfStandby() []Mark {
	return []Mark{sitesSwitched, standbyForced, standbyResynced, standbyChecked, lateCopyRefused, copyRemoved, copyRetagged, copyFilled}
}

// pair is two clusters in one world. Each has its own network, faults and clocks.
type pair struct {
	*world.World
	sites   []*sim
	outside *world.Process // of clients and workers
	reached Reached
	names   []string // of the keys
	// versioned says that the bucket has versions at both sites.
	versioned bool
	storming  bool
	// following is the present direction.
	*following
	clients
	pauses
}

// RunStandby simulates a primary and its standby through some storms. After each, the two must be equal.
func RunStandby(seed uint64, trace io.Writer) Result {
	w := world.New(seed)
	defer w.Close()
	w.Trace = trace
	p := newPair(w, drawSiteProfile(w), drawSiteProfile(w))
	p.names = []string{"a", "b", "c", "d"}[:1+w.IntN(4)]
	if w.Chance(0.6) {
		p.do("writing", func() { p.request(p.sites[0]) }) // perhaps a file from before versioning
		p.enableVersions()
	}
	p.pairUp()
	for round := 0; round < 3 && w.Err() == nil; round++ {
		p.storm()
		p.compare()
	}
	return Result{Err: w.Err(), Reached: p.reached, Steps: w.Steps(), Elapsed: w.Elapsed()}
}

// drawSiteProfile leaves out the simulation's own clients, and the faults that lose a disk's data.
func drawSiteProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	kept := []fault{crash, crashTwo, pause, partition, cutLinks, slowDisk, jumpClock, stopLedger, changeController}
	p.faults = slices.DeleteFunc(p.faults, func(f fault) bool { return !slices.Contains(kept, f) })
	p.servers, p.furtherDisks, p.syncTime, p.ownClocks = 4, 0, min(p.syncTime, healthySync), false
	p.scratchFiles, p.pBoundary, p.pDrain, p.pLoseDisk, p.ahead = 0, 0, 0, 0, 0
	p.settings.RenewEvery, p.settings.ReplaceAfter = world.Pick(w, 3*time.Second, time.Minute), time.Hour
	return p
}

// newPair starts a primary for each profile, with one bucket.
func newPair(w *world.World, profiles ...profile) *pair {
	p := &pair{World: w, outside: w.NewProcess("outside"), reached: Reached{}}
	p.refusing = map[*sim]time.Duration{}
	for _, profile := range profiles {
		s := newSim(w, profile)
		s.net.Meddle, s.outside, s.reached = s.meddle, p.outside, p.reached
		p.sites = append(p.sites, s)
		s.startControlPlane()
		s.startNodes()
		s.createBucket(filesBucket)
		s.await("creating the bucket", refusalLimit, func() bool { return s.config.LastBucket == 1 })
	}
	return p
}

// do runs a task outside the clusters, and the world until that has ended.
func (p *pair) do(what string, task func()) {
	if p.Err() == nil && !p.outside.Do(3*settleLimit, task) {
		p.sites[0].failf(Stuck, "%s does not end\n%s\n%s", what, p.sites[0].describeRoutes(), p.sites[1].describeRoutes())
	}
}

// insist repeats a task's step until it succeeds.
func (p *pair) insist(step func() error) {
	for err := step(); err != nil; err = step() {
		p.Logf("trying again: %v", err)
		env.Sleep(p.outside, 4*retryAfter)
	}
}

func (p *pair) sleepUntil(done func() bool) {
	for !done() {
		env.Sleep(p.outside, retryAfter)
	}
}

var errNoAnswer = errors.New("no server has answered")

// at runs a request on one of a site's servers. It may go on after errNoAnswer.
func at[Answer any](s *sim, request func(*node) (Answer, error)) (Answer, error) {
	var answer Answer
	err, answered := errNoAnswer, s.outside.NewSignal()
	if n := s.coordinator(nil); n != nil {
		n.process.Go(func() {
			answer, err = request(n)
			answered.Notify()
		})
	}
	answered.Wait(refusalLimit)
	return answer, err
}

func setMode(s *sim, mode record.Versioning) error {
	_, err := at(s, func(n *node) (bool, error) { return true, n.coord.SetVersioning(access.Caller{}, filesBucket, mode) })
	return err
}

// enableVersions comes before pairUp, since the simulation carries no teams.
func (p *pair) enableVersions() {
	p.versioned = true
	for _, s := range p.sites {
		p.do("enabling versions", func() { p.insist(func() error { return setMode(s, record.Enabled) }) })
	}
}

// pairUp makes the second site a standby of the first.
func (p *pair) pairUp() {
	p.do("pairing", func() { p.setRole(p.sites[1], p.sites[0]) })
	p.follow(p.sites[0], p.sites[1])
}

// setRole makes a site the standby of a source, or with nil a primary, and waits until that has settled.
func (p *pair) setRole(s, source *sim) {
	operator := s.operator()
	delete(p.refusing, s)
	p.insist(func() error {
		switch {
		case s.config.Site.Standby == (source != nil):
			return nil
		case source == nil:
			return operator.Promote(s.config)
		}
		return operator.Demote(s.config, source.config)
	})
	if _, err := operator.AwaitRole(context.Background()); err == nil && source != nil {
		p.refusing[s] = s.clock()
	}
}

// switchSites is rule S8. With force, both sites take writes for a while, and the old one loses its own (rule S9).
func (p *pair) switchSites(force bool) {
	old := p.following
	if force {
		old.to.reach(standbyForced)
		p.setRole(old.to, nil)
		env.Sleep(p.outside, p.Between(0, 2*time.Second))
		p.setRole(old.from, old.to)
	} else {
		old.to.reach(sitesSwitched)
		p.setRole(old.from, old.to)
		old.awaitResolved()
		p.setRole(old.to, nil)
		for _, w := range p.acknowledged {
			p.insist(func() error { return old.checkHas(w) })
		}
	}
	old.stopped = true
	p.follow(old.to, old.from)
	p.released = true
	p.start()
}

func (p *pair) storm() {
	p.Logf("a storm begins")
	p.start()
	p.storming, p.pPause, p.pForget = true, world.Pick(p.World, 0.05, 0.3), world.Pick(p.World, 0, 0, 0.1)
	for _, s := range p.sites {
		s.storming, s.straggler = p.Chance(0.5), s.victim()
		if s.storming {
			s.repeat(s.churn, s.operate)
		}
		if s.storming && len(s.faults) > 0 {
			s.repeat(s.faultGap, func() { s.inject(world.Pick(p.World, s.faults...)) })
		}
	}
	length, think := p.Between(time.Second, 10*time.Second), world.Pick(p.World, 100*ms, 500*ms)
	switching := p.Chance(0.3)
	if switching {
		p.outside.Go(func() {
			env.Sleep(p.outside, p.Between(0, length/2))
			p.switchSites(p.Chance(0.5))
			switching = false
		})
	}
	for end := p.Elapsed() + length; p.Elapsed() < end && p.Err() == nil; p.Run(p.Between(0, think)) {
		p.outside.Go(func() { p.request(world.Pick(p.World, p.from, p.from, p.to)) })
	}
	p.Logf("the storm ends")
	p.storming = false
	for _, s := range p.sites {
		s.storming = false
		s.mendAll()
	}
	p.Run(refusalLimit) // for every server to register
	p.acceptBreak()
	p.do("the switch", func() { p.sleepUntil(func() bool { return !switching }) })
	p.acceptBreak()
}

// acceptBreak lets go what rule S4 may have kept, after two power cuts or a clock that went back.
func (p *pair) acceptBreak() {
	if source := p.from.config; source.Site.BrokenAt > p.trust.Accepted || slices.Contains(p.from.faults, jumpClock) {
		p.Logf("the operator accepts the source's history")
		p.trust, p.released = api.Trust{Point: source.Point(), Accepted: source.Version}, true
		p.lastBreak = p.to.config.Version
	}
}

// compare lets the standby catch up, wakes every paused worker, and then demands that clients would see no difference.
func (p *pair) compare() {
	p.do("catching up", func() {
		for {
			before := p.view(p.from)
			p.awaitResolved()
			p.wakePaused()
			copied := p.view(p.to)
			// A write in doubt can take effect at any time.
			if !slices.Equal(before, p.view(p.from)) {
				continue
			}
			if !slices.Equal(before, copied) {
				p.to.failf(Standby, "the sites differ:\nsource  %q\nstandby %q", before, copied)
			}
			return
		}
	})
}
