package sim

import (
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
)

// The marks that only RunTeams reaches.
const (
	keyServed        Mark = "request served under a key"
	strangerDenied   Mark = "key refused another's bucket"
	heirDenied       Mark = "key refused a new bucket of an old name"
	revokedDenied    Mark = "revoked key refused"
	uploadCutShort   Mark = "key revoked during an upload"
	staleServerAsked Mark = "revoked key sent to a server that had not heard"
	refusedInStorm   Mark = "write over quota in a storm"
	refusedWhenCalm  Mark = "write over quota when calm"
	lostTheRoom      Mark = "write lost a race for room between servers"
	withinMargin     Mark = "quota passed within its margin"
	shrunkOverQuota  Mark = "write taken by a bucket over its quota"
	splitCounted     Mark = "split bucket counted"
	partsCounted     Mark = "file of parts counted"
)

// ExpectedOfTeams is Expected for RunTeams.
func ExpectedOfTeams() []Mark {
	return []Mark{
		keyServed, strangerDenied, heirDenied, revokedDenied, uploadCutShort, staleServerAsked,
		refusedInStorm, refusedWhenCalm, lostTheRoom, withinMargin, shrunkOverQuota, splitCounted, partsCounted,
		disjointOwners, routeSplit, bucketRemade, powerLoss, emptyDisk, oldDisk,
	}
}

// RunTeams is Run with access keys and quotas in the storm. Then it holds usage and quotas to exact figures.
func RunTeams(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawTeamsProfile, func(s *sim) []func() {
		return []func(){s.begin, s.admitTeams, s.storm, s.calmDown, s.fillQuota, s.reshape, s.fillQuota}
	})
}

func drawTeamsProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	p.isDrill, p.length, p.ahead = false, max(p.length, 6*time.Second), 0
	p.files, p.scratchFiles, p.writes = world.Pick(w, 3, 6), world.Pick(w, 0, 1, 1), 60
	p.pSlowUpload, p.pSplit = world.Pick(w, 0.1, 0.4), world.Pick(w, 0, 0.3)
	// Rot may be found at any time, so a cluster that has it is never calm.
	p.faults = slices.DeleteFunc(p.faults, func(f fault) bool { return f == rot })
	return p.varied(w)
}

// admitTeams gives out the first keys, and sets the teams and their operator going once the storm has begun.
func (s *sim) admitTeams() {
	for range 3 {
		s.createKey()
	}
	s.await("creating keys", refusalLimit, func() bool { return s.orders == 0 })
	s.watchRevocations()
	s.repeat(200*ms, s.teamRequest)
	s.repeat(2*time.Second, s.createKey)
	s.repeat(3*time.Second, s.revokeKey)
	if s.scratchFiles > 0 {
		s.repeat(s.length/2, s.recycleBucket)
	}
	if s.Chance(0.6) {
		s.repeat(s.length/2, func() { s.setQuota(s.drawQuota()) })
	}
}

// command runs one of the operator's commands. It counts in s.orders until it has returned.
func (s *sim) command(run func()) {
	s.orders++
	s.outside.Go(func() {
		run()
		s.orders--
	})
}

// calmDown ends the faults, and outwaits the commands, requests and messages that they held up.
func (s *sim) calmDown() {
	s.mendAll()
	s.await("the operator's commands", settleLimit, func() bool { return s.orders == 0 })
	s.Run(2 * s.long)
	s.recover()
}

// reshape hands the bucket over or splits it, with its quota in force.
func (s *sim) reshape() {
	s.pSplit, s.pHasty, s.pLoan, s.pDrain = 0.5, 1, 0, 0
	s.operate()
	s.Run(s.UpTo(3 * time.Second))
	if s.Chance(0.3) {
		s.restartEverything()
		s.Run(time.Second)
	}
	s.recover()
}
