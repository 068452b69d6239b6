package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// doWithoutStandIns is for a script in which a silent server must go on owning its routes.
func (s *sim) doWithoutStandIns(t *testing.T) {
	s.overrides = config.Overrides{"stand-in-after": int64(time.Hour)}
	s.members[0].process.Kill()
	s.startMember(s.members[0])
	s.awaitOrFail(t, "the new setting", func() bool { return s.config.Settings.StandInAfter == time.Hour })
}

// standInFor kills an owner, and returns its stand-in once no request consults the owner.
func (s *script) standInFor(owner *node) *node {
	s.t.Helper()
	s.kill(owner)
	return s.awaitStandIn(owner)
}

func (s *script) awaitStandIn(owner *node) *node {
	s.t.Helper()
	s.until("standing in", func() bool {
		return !slices.Contains(config.OwnersOf(s.chain().Consulted(s.chain().Last().Num)), owner.id)
	})
	s.wait(100 * ms) // for every server to hear of it
	home := s.chain().Home()
	n := s.node(s.chain().Last().Owners[slices.Index(home[:], owner.id)])
	s.engaged[n] = true
	return n
}

// newStandInScript has a file that only a and b have acknowledged. a is dead, and its stand-in has no record.
func newStandInScript(t *testing.T) (s *script, put *call, standIn, b, c *node) {
	s = newScript(t)
	s.keepInline()
	a, b, c := s.owners()
	s.block(repairs())
	missed := s.block(commits().to(c))
	put = s.put()
	missed()
	standIn = s.standInFor(a)
	if s.shows(standIn).Live {
		t.Fatalf("%s has copied an old record", standIn.name)
	}
	return s, put, standIn, b, c
}

// Both servers that acknowledged the file are dead, and the controller can do nothing about the second.
func TestAStandInThatHasNotPulledServesOldKeysWithOneOwner(t *testing.T) {
	s, put, _, b, _ := newStandInScript(t)
	s.stopLedger()
	s.kill(b)
	s.mustRead(put)
	next := s.beginPut(s.outsider(), true)
	s.awaitOK("a conditional put", next)
	s.wait(ms)
	s.mustRead(next)
}

// A stand-in that has no record of a key says nothing about it.
func TestAStandInAloneAnswersNothing(t *testing.T) {
	s, _, _, b, c := newStandInScript(t)
	get := s.beginGet(s.outsider(), b, c)
	s.wait(aWhile)
	if get.Outcome == history.OK {
		t.Errorf("%v: a read has found %v on the word of a stand-in", Value, get.Value)
	}
}

// If a read took the stand-in's silence for agreement, it would return a record that the next read cannot find.
func TestAStandInConfirmsOnlyWhatItHas(t *testing.T) {
	s, _, _, b, c := newStandInScript(t)
	lone := s.putLone(b, false)
	s.mustRead(lone, c)
	s.read(b)
}

func TestReadsOfOldKeysLeaveTheStandInAlone(t *testing.T) {
	s, put, standIn, _, _ := newStandInScript(t)
	s.onAnswer = func(p *world.Packet) {
		if p.Request.Query != nil && p.Reply.From.Server == standIn.id {
			t.Error("a read has asked the stand-in, and so needs a second round trip")
		}
	}
	for range 4 {
		s.mustRead(put)
	}
}

// The dead owner has been shut out, so the others have every write, whatever has become of the rebooted disk.
func TestAServerRebootsBesideADeadOwnersStandIn(t *testing.T) {
	s, put, _, b, c := newStandInScript(t)
	s.cutPower(b)
	s.boot(b)
	s.until("the boot", b.serving)
	s.mustRead(put)
	s.wait(time.Second)
	s.mustRead(put, c)
}

// With two owners gone, the old records have one copy, and the window cannot settle on that.
func TestTwoStandInsCopyTheRoute(t *testing.T) {
	s, put, first, b, c := newStandInScript(t)
	second := s.standInFor(b)
	s.until("copying", func() bool { return s.shows(first).Live && s.shows(second).Live })
	s.kill(c)
	s.mustRead(put)
}

// The owner reports, and answers others' scans, but its own get nowhere.
func TestAStandInPullsIfAnOwnerCannot(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	a, b, c := s.owners()
	s.block(scans().from(c))
	missed := s.block(commits().to(c))
	put := s.put()
	missed()
	s.standInFor(a)
	s.mustRead(put, b)
}

// Neither owner gets anywhere, as in a storm. The simulator's checks fail the test if the stand-in scans.
func TestAStandInCopiesNothingThoughItsWindowIsSlowToSettle(t *testing.T) {
	s := newScript(t)
	a, _, _ := s.owners()
	s.put()
	slow := s.block(pulls())
	s.kill(a)
	s.wait(time.Minute)
	slow()
	if standIn := s.awaitStandIn(a); s.shows(standIn).Live || len(s.chain().Windows) != 2 {
		t.Errorf("%v: %s has copied the route\n%s", Untidy, standIn.name, s.describeRoutes())
	}
}

func TestARouteIsHandedBackOnlyOnceItsOwnerHasCaughtUp(t *testing.T) {
	for name, leave := range map[string]func(*script, *node) (comeBack func()){
		"restarted": func(s *script, n *node) func() { s.kill(n); return func() { s.boot(n) } },
		"paused":    func(s *script, n *node) func() { return s.pause(n.process) },
		"cut off":   func(s *script, n *node) func() { return s.isolate(n.name, true, true) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(t)
			s.keepInline()
			a, _, _ := s.owners()
			s.put()
			comeBack := leave(s, a)
			standIn := s.awaitStandIn(a)
			put := s.put()
			s.wait(30 * time.Second)
			behind := s.block(scans().from(a))
			comeBack()
			s.wait(2 * aWhile)
			if !s.chain().IsLent() {
				t.Fatalf("%s has its route back before it has caught up", a.name)
			}
			behind()
			s.awaitComplete()
			s.wait(time.Second)
			if s.valueOf(s.shows(a)) != put.Value || s.shows(standIn).Live {
				t.Errorf("%s shows %+v, and its stand-in %+v", a.name, s.shows(a), s.shows(standIn))
			}
		})
	}
}

// The server still serves its routes, so a stand-in would only take a whole copy out of service.
func TestNobodyStandsInForAServerThatOnlyTheControllerCannotHear(t *testing.T) {
	s := newScript(t)
	a, _, _ := s.owners()
	s.net.Cut(a.name, s.controller().name)
	s.wait(time.Minute)
	if len(s.chain().Windows) > 1 {
		t.Errorf("the route was lent out\n%s", s.describeRoutes())
	}
}

// The stand-in's own count has only the files that were written since it came.
func TestAQuotaHoldsWithAStandInAndOneOwner(t *testing.T) {
	const quota = 10
	s := splitWithQuota(t, 0, quota, 0)
	home := s.config.Route(1).Home()
	through := s.node(home[2])
	for i := range quota - 2 {
		succeeds(t, s.try(through, putOf("b", fmt.Sprint("old", i), 10)))
	}
	s.kill(s.node(home[0]))
	s.Run(standInLimit)
	succeeds(t, s.try(through, putOf("b", "beside a stand-in", 10)))
	s.stopLedger()
	s.kill(s.node(home[1]))
	succeeds(t, s.try(through, putOf("b", "the last that fits", 10)))
	succeeds(t, s.try(through, putOf("b", "old0", 10)))
	if s.try(through, putOf("b", "one too many", 10)) == nil {
		t.Errorf("%v: a file has passed the quota", Quota)
	}
	if u := s.usageThrough(t, through); u.Files != quota {
		t.Errorf("%v: the bucket has %d files, and counts %d", Usage, quota, u.Files)
	}
}

// The borrower would sit out an operator's brief loan, but one of the two owners that stay reports and cannot pull.
func TestABorrowerPullsIfAnOwnerCannot(t *testing.T) {
	s := newScript(t)
	s.put()
	borrower := s.plan(api.Move{Replace: 1, For: 50 * time.Second})[0]
	owners := s.chain().Planned[0].Owners
	s.block(scans().from(s.node(slices.DeleteFunc(owners[:], func(id config.ServerID) bool { return id == borrower.id })[0])))
	s.wait(s.chain().Planned[0].Start.Std().Sub(s.Now()) + 20*time.Second)
	if r := s.chain(); r.Settled < r.Last().Num || !r.Last().Owners.Has(borrower.id) {
		t.Errorf("stuck: the loan has not settled\n%s", s.describeRoutes())
	}
}
