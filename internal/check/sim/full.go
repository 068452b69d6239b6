package sim

import (
	"fmt"
	"io"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/coord"
)

// The marks of RunFull.
const (
	fullAndDown Mark = "a full server and one that is down"
	twoFull     Mark = "two full servers"
)

// ExpectedOfFull returns the marks that a hundred seeds of RunFull must reach between them.
func ExpectedOfFull() []Mark { return []Mark{fullAndDown, twoFull} }

// RunFull simulates one seed of a full disk together with one other fault. If trace is not nil, every event is written to it.
func RunFull(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawFullProfile, func(s *sim) []func() { return []func(){s.begin, s.fullDrill, s.recover} })
}

func drawFullProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	p.isDrill, p.files, p.scratchFiles, p.pBlob = true, world.Pick(w, 3, 8), 0, world.Pick(w, 0, 0, 0.5)
	return p.varied(w)
}

// fullDrill has a full server miss writes. Close to a boundary, a second server then fills up or goes down.
// Every read and listing must be served throughout, every window must settle, and writes must find new owners.
func (s *sim) fullDrill() {
	p := &prober{sim: s, limit: refusalLimit}
	room := func() int64 { return world.Pick(s.World, s.tuning.Reserve*9/10, s.tuning.Reserve*7/10) }
	first := s.victim()
	s.fill(first, room())
	s.Run(3 * time.Second) // until the store has noticed
	p.everyKey(p.put)
	p.everyKey(p.change)
	if s.Chance(0.7) {
		s.move(s.UpTo(time.Second))
	}
	s.Run(s.UpTo(time.Second))

	second := s.victim()
	for second == first {
		second = s.victim()
	}
	if s.Chance(0.5) {
		s.fill(second, room())
		s.reach(twoFull)
	} else {
		p.faulty = second
		s.disable(second)
		s.reach(fullAndDown)
	}
	for _, k := range s.keys { // these may be refused, or reach only one owner
		s.write(s.coordinator(p.faulty), s.newWrite(k, false, s.Chance(s.pConditional)), func(bool) {})
	}
	for end := s.Elapsed() + 2*drillLength; s.Elapsed() < end && s.Err() == nil; s.Run(s.UpTo(time.Second)) {
		p.listAll()
		p.everyKey(p.read)
	}
	p.awaitSettled()
	p.limit = restartLimit
	p.everyKey(p.put)
}

// listAll lists every bucket, in one page.
func (p *prober) listAll() {
	for _, bucket := range p.buckets() {
		p.insist(fmt.Sprint("a listing of ", bucket), func(n *node, done then) {
			p.on(n, func(co *session) {
				which, began := coord.Selection{Limit: 100}, p.clock()
				page, err := co.List(bucket, which)
				if err == nil {
					p.listed(bucket, which, page, began)
				}
				done(err == nil)
			})
		}, func() {})
	}
}
