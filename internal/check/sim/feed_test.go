package sim

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// feedScript runs a consumer's passes one at a time. The history's check judges each resolved time.
type feedScript struct {
	*script
	via *node // runs the passes
}

func hints() requests { return func(p *world.Packet) bool { return p.Request.Hints != nil } }

func reads() requests {
	return func(p *world.Packet) bool { return p.Request.Query != nil || p.Request.List != nil }
}

func newFeedScript(t *testing.T) *feedScript {
	s := newScript(t)
	s.keepInline()
	s.newConsumer(false)
	return &feedScript{s, s.outsider()}
}

// beginPass starts a pass that cannot read some servers' logs.
func (s *feedScript) beginPass(unheard ...*node) (finish func() *api.Passed) {
	lift, ended := s.block(hints().to(unheard...)), false
	var passed *api.Passed
	s.consumer.pass(s.via, func(p *api.Passed) { passed, ended = p, true })
	return func() *api.Passed {
		s.t.Helper()
		s.until("a pass", func() bool { return ended })
		lift()
		if passed == nil {
			s.t.Fatal("a pass has failed")
		}
		s.consumer.apply(passed)
		return passed
	}
}

func (s *feedScript) pass(unheard ...*node) *api.Passed {
	s.t.Helper()
	if slices.Contains(unheard, s.via) { // a server always hears itself
		s.via = s.coordinator(unheard...)
	}
	return s.beginPass(unheard...)()
}

// mustResolve runs a pass that has to resolve the route, with the consumer holding a write.
func (s *feedScript) mustResolve(want *call, unheard ...*node) *api.Passed {
	s.t.Helper()
	passed := s.pass(unheard...)
	if got := s.consumer.has[s.storedKey()]; passed.Behind > 0 || got != want.Value {
		s.t.Errorf("%d routes are behind, and the consumer has value %v, want %v", passed.Behind, got, want.Value)
	}
	return passed
}

// renew fixes a window with the same owners.
func (s *feedScript) renew() {
	s.t.Helper()
	floor := s.chain().Floor()
	change := &wire.BucketChange{Action: wire.RenewRoutes, Floors: []config.Progress{{Route: 1, Window: floor}}}
	control := wire.NewControlPlane(s.outside, s.net.From(s.outside), s.memberNames())
	s.wait(11 * time.Second)
	s.outside.Go(func() { _, _ = control.Call(&wire.Request{Bucket: change}, aWhile, aWhile) })
	s.until("a renewal", func() bool { return s.chain().Last().Num > floor })
}

func (s *feedScript) moveForGood() {
	s.t.Helper()
	s.plan(api.Move{Replace: 3})
	s.awaitComplete()
}

// keepShortLogs restarts servers with a change log of two seconds.
func (s *feedScript) keepShortLogs(nodes ...*node) {
	s.tuning.Retention, s.tuning.Checkpoint = 2*time.Second, time.Second
	for _, n := range nodes {
		s.kill(n)
		s.boot(n)
		s.until("booting", n.serving)
		s.wait(time.Second)
		s.awaitComplete()
	}
}

// trim waits until servers with short logs have trimmed all that those have so far.
func (s *feedScript) trim(nodes ...*node) {
	s.t.Helper()
	s.wait(time.Second)
	var untrimmed []func() bool
	for _, n := range nodes {
		head := n.store.Head().Seq
		untrimmed = append(untrimmed, func() bool { return n.store.Trimmed() < head })
	}
	s.createBucket(scratchBucket) // a log keeps its newest lines, so it needs some more
	s.until("trimming", func() bool {
		return !slices.ContainsFunc(untrimmed, func(is func() bool) bool { return is() })
	})
}

// confirmLone has a client read a record that a has alone, so that b takes it and a logs nothing new.
func (s *feedScript) confirmLone(lone *call, c *node) {
	s.t.Helper()
	s.block(scans().from(c)) // or its log would get a hint by repair
	lift := s.block(commits().to(c))
	s.mustRead(lone, c)
	s.wait(aWhile)
	lift()
}

func TestAHintStaysOpenUntilItsRecordIsDecided(t *testing.T) {
	for _, between := range []string{"a read", "a resync", "a settled window"} {
		t.Run(between, func(t *testing.T) {
			s := newFeedScript(t)
			a, b, c := s.owners()
			if between != "a resync" {
				s.pass()
			}
			s.block(scans().to(a))
			lone := s.putLone(a, false)
			if between == "a settled window" {
				s.renew()
				s.awaitSettled()
			}
			lift := s.block(reads().from(s.via).to(a))
			s.pass()
			lift()
			s.confirmLone(lone, c)
			s.mustResolve(lone, b)
		})
	}
}

func TestTheFeedHasARecordThatMergesAloneConfirm(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.pass()
	lone := s.putLone(a, false)
	s.until("repair", func() bool { return s.shows(b).Live && s.shows(c).Live })
	s.mustRead(lone, a)
	s.mustResolve(lone, a)
}

func TestTheFeedHasAWriteThatNewOwnersCopiedAhead(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.pass()
	put := s.put()
	s.plan(api.Move{Replace: 3, For: time.Hour})
	s.until("the loan", func() bool { return s.chain().Settled == 2 })
	s.mustResolve(put, a, b, c)
}

func TestALateConsumerNeedsNoResyncAndAMoveRepeatsNoOldFile(t *testing.T) {
	s := newFeedScript(t)
	s.pass()
	put := s.put()
	for range 2 {
		s.renew()
		s.awaitComplete()
	}
	if passed := s.mustResolve(put); len(passed.Resync) > 0 {
		t.Error("renewals have cost a resync")
	}
	s.moveForGood()
	if passed := s.mustResolve(put); len(passed.Changes)+len(passed.Resync) > 0 {
		t.Errorf("a move has yielded %v, and resyncs of %v", passed.Changes, passed.Resync)
	}
}

func TestALogThatWentBackToAfterItsCursorResolvesNothing(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.pass()
	old := a.disk.Clone(s.Rand)
	resume, lift := s.block(scans()), s.block(commits().to(c))
	put := s.put()
	s.kill(a)
	s.replaceDisk(a, old.Synced(s.Rand))
	s.boot(a)
	s.until("booting", a.serving)
	s.wait(time.Second)
	s.pass(b)
	lift()
	resume()
	s.awaitComplete()
	s.mustResolve(put)
}

func TestAPassWithAnOldConfigResolvesNothing(t *testing.T) {
	s := newFeedScript(t)
	s.pass()
	joining := s.plan(api.Move{Replace: 3})
	s.via = s.outsider()
	lift := s.block(requests(func(p *world.Packet) bool {
		return p.Request.Watch != nil || p.Request.Latest != nil
	}).from(s.via))
	s.onAnswer = func(p *world.Packet) { p.Reset = p.Reset || p.Request.Watch != nil && p.To == s.via.name }
	s.awaitSettled()
	put := s.put()
	s.pass(joining...)
	s.onAnswer = nil
	lift()
	s.wait(aWhile)
	s.mustResolve(put)
}

func TestAPassJudgesByTheConfigFromBeforeItReadTheLogs(t *testing.T) {
	for i := range 8 { // a pass that went by the later config would miss the write in only some schedules
		s := newFeedScript(t)
		s.wait(time.Duration(i) * 70 * ms)
		settleALoanDuringAPass(s)
	}
}

func settleALoanDuringAPass(s *feedScript) {
	a, b, c := s.owners()
	s.pass()
	put := s.put()
	resume := s.block(scans())
	s.plan(api.Move{Replace: 3, For: time.Hour})
	s.via = s.outsider()
	s.until("the loan", func() bool { return s.chain().Last().Num == 2 })
	finish, answers := s.beginPass(a, b, c), 0
	s.onAnswer = func(p *world.Packet) {
		if p.Reply.Hints != nil {
			answers++
		}
	}
	s.until("reading the logs", func() bool { return answers == scriptServers-4 })
	wake := s.pause(s.via.process)
	resume()
	s.until("settling", func() bool { return s.chain().Settled == 2 })
	wake()
	finish()
	s.wait(aWhile)
	s.mustResolve(put)
}

func TestARouteThatHasBeenAwayIsResynced(t *testing.T) {
	s := newFeedScript(t)
	s.pass()
	s.moveForGood()
	a, b, c := s.owners()
	put := s.put()
	s.renew()
	s.awaitComplete()
	s.moveForGood()
	s.mustResolve(put, a, b, c)
}

func TestAGapOutlastsAResync(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.keepShortLogs(a)
	s.block(scans().to(a))
	lone := s.putLone(a, false)
	s.trim(a)
	lift := s.block(reads().from(s.via).to(a))
	s.pass()
	lift()
	s.confirmLone(lone, c)
	s.pass(b)
	s.mustResolve(lone)
}

func TestARouteThatGapsHoldUpIsRenewedEarlyAndResynced(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.keepShortLogs(a, b, c)
	s.consumer.fromNow = true // so that it has a baseline before the gaps
	s.pass()
	put := s.put()
	s.trim(a, b, c)
	for range 4 {
		s.pass()
		s.wait(aWhile)
	}
	s.mustResolve(put)
}

func TestARouteWhoseKeyCannotBeReadIsBehind(t *testing.T) {
	s := newFeedScript(t)
	s.pass()
	put := s.put()
	lift := s.block(reads().from(s.via))
	s.pass()
	lift()
	s.wait(aWhile)
	s.mustResolve(put)
}

func TestAForgottenDeleteHasAHigherSequencerThanItsFile(t *testing.T) {
	s := newFeedScript(t)
	a, b, c := s.owners()
	s.pass()
	stored := s.mustResolve(s.put()).Changes[0]
	deletion := s.newWrite(s.key, true, false)
	s.write(s.outsider(), deletion, func(bool) {})
	s.awaitOK("a delete", deletion)
	s.renew()
	s.until("forgetting", func() bool {
		return s.shows(a).Ballot.IsZero() && s.shows(b).Ballot.IsZero() && s.shows(c).Ballot.IsZero()
	})
	if got := s.mustResolve(deletion).Changes; len(got) != 1 || got[0].Sequencer <= stored.Sequencer {
		t.Errorf("the delete comes as %v, after %v", got, stored)
	}
}
