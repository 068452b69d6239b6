package sim

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Each test here shows that one clause of rule B5 is needed: mutantreclaim_test.go breaks it, and the test must fail.
// A request that is paused for long is played by its commit, which the script keeps and delivers late.

// sweepTime is enough for each server to sweep what is new, and to drop what it finds dead.
const sweepTime = 90 * time.Second

func sweeps() requests {
	return func(p *world.Packet) bool { return p.Request.Inspect != nil && p.Request.Inspect.Sweep }
}

// newSweepScript loses every release, and holds up the sweep until the function that it returns is called.
func newSweepScript(t *testing.T) (s *script, sweep func()) {
	s = newScript(t)
	s.loseReleases()
	lift := s.block(inspections())
	return s, func() {
		t.Helper()
		lift()
		s.wait(sweepTime)
	}
}

// closeEra raises the floor to a window that was fixed after the era of every blob so far was closed.
func (s *script) closeEra() {
	s.t.Helper()
	for era := s.config.Era(); s.chain().Windows[0].OpenEra <= era; {
		s.plan(api.Move{})
		s.awaitComplete()
	}
	s.wait(100 * ms) // for every server to hear of it
}

// intercept keeps a server's commits from arriving, and restarts it once it has sent one. It returns that commit.
func (s *script) intercept(n *node, begin func()) (commit wire.Commit) {
	s.t.Helper()
	s.block(func(p *world.Packet) bool {
		if p.From != n.name || p.Request.Commit == nil {
			return false
		}
		commit = *p.Request.Commit
		return true
	})
	begin()
	s.until("sending a record", func() bool { return commit.Record.Live })
	s.kill(n)
	s.boot(n) // it may be a holder
	return commit
}

// putUndelivered stages a put's blob, and returns the commit that no owner has got.
func (s *script) putUndelivered() wire.Commit {
	s.t.Helper()
	n := s.outsider()
	return s.intercept(n, func() { s.beginPut(n, false) })
}

// writeBack returns the commit that a reader sends under the last window, if it began under a floor and found a record.
// The first such reader can have found it on an earlier owner that every pull missed.
func (s *script) writeBack(found wire.Commit, floor record.WindowNum) wire.Commit {
	found.Under, found.WriteBack = wire.NewUnder(s.chain(), s.chain().Last()), true
	found.Under.Floor, found.Record.Stamp = floor, found.Under.Window
	return found
}

// deliver reports whether every one of the owners has accepted a commit.
func (s *script) deliver(commit wire.Commit, owners ...*node) (accepted bool) {
	accepted = true
	s.outside.Do(time.Minute, func() {
		for _, n := range owners {
			reply, err := wire.Call(s.outside, s.net.From(s.outside), n.name, &wire.Request{Commit: &commit}, aWhile)
			accepted = accepted && err == nil && reply.Status == wire.OK
		}
	})
	return accepted
}

func (s *script) mustDeliver(commit wire.Commit, owners ...*node) {
	s.t.Helper()
	if !s.deliver(commit, owners...) {
		s.t.Fatal("the script needs the owners to accept a late commit")
	}
}

// holdersOf returns the servers that have a record's first blob.
func (s *script) holdersOf(r *record.Record) (holders []*node) {
	for _, n := range s.nodes {
		if s.hasPiece(n, r.Blobs[0].ID) {
			holders = append(holders, n)
		}
	}
	return holders
}

// mustKeep is for a record that can win.
func (s *script) mustKeep(r *record.Record) {
	s.t.Helper()
	if n := len(s.holdersOf(r)); n < 2 {
		s.t.Fatalf("%v: %v can win, and %d servers have its blob", Bytes, recordText{r}, n)
	}
}

func (s *script) mustBeGone(r *record.Record) {
	s.t.Helper()
	if holders := s.holdersOf(r); len(holders) > 0 {
		s.t.Fatalf("%v: %s keeps the blob of %v", Untidy, holders[0].name, recordText{r})
	}
}

// A round finds the old value and pauses. A lone record spreads to all three owners, and the round commits above it.
func TestTheSweepWaitsForARoundThatHasItsPromise(t *testing.T) {
	s, sweep := newSweepScript(t)
	s.put()
	s.closeEra()
	a, b, c := s.owners()
	repair := s.block(repairs())
	lone := s.putLone(c, false)
	rival := s.outsider()
	s.block(queries().from(rival).to(c))
	round := s.intercept(rival, func() {
		above := s.shows(c).Ballot
		s.on(rival, func(co *session) { _ = co.Records.Displace(s.storedKey(), above, aWhile) })
	})
	repair()
	s.until("repair", func() bool { return s.valueOf(s.shows(a)) == lone.Value && s.valueOf(s.shows(b)) == lone.Value })

	sweep()
	s.mustDeliver(round, a, b)
	s.mustKeep(&round.Record)
}

// The route is lent. The floor's owners copy a lone record from one borrower, while the other two have the old value.
func TestTheSweepObeysTheFence(t *testing.T) {
	s, sweep := newSweepScript(t)
	old := s.put()
	s.closeEra()
	a, b, c := s.owners()
	file := s.shows(a)
	borrowers := s.plan(api.Move{Replace: 3, For: time.Hour})
	d, e, f := borrowers[0], borrowers[1], borrowers[2]
	s.until("the loan", func() bool { return s.chain().Last().Loan && s.chain().Settled == s.chain().Last().Num })
	s.wait(aWhile)
	s.block(repairs().from(d, f))
	lone := s.putLone(e, false)
	for _, lender := range []*node{a, b, c} {
		s.until("the copy", func() bool { return s.valueOf(s.shows(lender)) == lone.Value })
	}

	sweep()
	s.mustKeep(file)
	s.mustRead(old, e)
}

// One owner has a lone record that may never win, and the other two still name the blob.
func TestTheSweepTakesNoBlobForALoneRecord(t *testing.T) {
	s, sweep := newSweepScript(t)
	file := s.put()
	s.closeEra()
	s.owners()
	owners := s.chain().Last().Owners
	first := s.node(slices.Min(owners[:]))
	live := s.shows(first)
	s.block(repairs())
	s.putLone(first, false)

	sweep()
	s.mustKeep(live)
	s.mustRead(file, first)
}

// lateWriteBack returns the write-back of a reader that began before the floor rose, and that of one which begins now.
func (s *script) lateWriteBack() (early, fresh wire.Commit) {
	s.t.Helper()
	found := s.putUndelivered()
	s.closeEra()
	floor := s.chain().Floor()
	return s.writeBack(found, floor-1), s.writeBack(found, floor)
}

// A reader finds a record on one owner and pauses. That owner boots with an empty disk, so all three show nothing.
func TestTheSweepDoesNotCountARestartedOwner(t *testing.T) {
	s, sweep := newSweepScript(t)
	early, fresh := s.lateWriteBack()
	a, b, c := s.owners()
	s.block(repairs())
	s.mustDeliver(early, a)

	s.kill(a)
	s.replaceDisk(a, nil)
	before := s.config.Server(a.id).Boot
	s.boot(a)
	s.RunUntil(aWhile, func() bool { return s.config.Server(a.id).Boot != before })
	renew := s.stopLedger() // or the renewal's fence would refuse the sweep
	sweep()
	s.mustDeliver(fresh, b, c)
	s.mustKeep(&fresh.Record)
	renew()
}

func TestTheSweepsMarkRefusesALateWriteBack(t *testing.T) {
	s, sweep := newSweepScript(t)
	early, _ := s.lateWriteBack()
	sweep()
	s.mustBeGone(&early.Record)

	a, b, c := s.owners()
	for _, n := range []*node{a, b, c} {
		if s.deliver(early, n) {
			s.mustKeep(&early.Record)
		}
	}
}

// The write-back reaches one owner just before the mark does.
func TestTheSweepHearsAllThreeOwners(t *testing.T) {
	s, sweep := newSweepScript(t)
	early, _ := s.lateWriteBack()
	a, _, _ := s.owners()
	s.block(repairs())
	s.mustDeliver(early, a)

	s.block(sweeps().to(a))
	sweep()
	s.mustKeep(&early.Record)
}

// A second reader finds the record there and pauses, and a newer lone record hides it.
func TestTheSweepNeedsTheOwnersToAgree(t *testing.T) {
	s, sweep := newSweepScript(t)
	early, fresh := s.lateWriteBack()
	a, b, c := s.owners()
	s.block(repairs())
	s.mustDeliver(early, a)
	s.putLone(a, false)

	sweep()
	s.mustDeliver(fresh, b, c)
	s.mustKeep(&fresh.Record)
}

// A writer stages and pauses. Its era is closed, but only after its window was fixed.
func TestTheSweepGoesByTheErasThatItsFloorKnew(t *testing.T) {
	s, sweep := newSweepScript(t)
	s.closeEra()
	paused := s.putUndelivered()
	n := s.outsider()
	for _, bucket := range []string{"first", "second", "third"} {
		s.wait(2 * aWhile)
		s.do(t, n, func(co *session) error { return co.CreateBucket(bucket) })
	}
	s.outside.Do(time.Minute, func() {
		if _, err := s.operator().Move(api.Move{Bucket: "first"}); err != nil {
			s.Fail(err)
		}
	})
	s.until("closing the era", func() bool { return s.config.OpenEra > paused.Record.Blobs[0].ID.Era() })

	sweep()
	a, b, _ := s.owners()
	s.mustDeliver(paused, a, b)
	s.mustKeep(&paused.Record)
}

func TestOneHoldersSweepFreesEveryMember(t *testing.T) {
	s, sweep := newSweepScript(t)
	failed := s.putUndelivered()
	s.closeEra()
	holders := s.holdersOf(&failed.Record)
	if len(holders) < 2 {
		t.Fatal("the script needs two holders")
	}
	s.block(sweeps().from(holders[1:]...))
	sweep()
	s.mustBeGone(&failed.Record)
}

// The first pass has found the blob live, so only the slow pass is left to find it.
func TestTheSweepFindsAFileWhoseReleaseWasLost(t *testing.T) {
	takesMinutes(t)
	s, sweep := newSweepScript(t)
	s.put()
	a, _, _ := s.owners()
	old := s.shows(a)
	s.closeEra()
	sweep()
	s.mustKeep(old)

	s.put()
	s.wait(sweepTime)
	s.mustKeep(old)
	s.RunUntil(2*s.config.Settings.RenewalPeriod(), func() bool { return len(s.holdersOf(old)) == 0 })
	s.mustBeGone(old)
}
