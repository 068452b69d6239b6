package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// newSmallFileScript stores a small file, and returns its owners and a function that damages some of their copies.
func newSmallFileScript(t *testing.T) (_ *script, owners []*node, damage func(...*node)) {
	s := newScript(t)
	put := s.newWrite(s.key, false, false)
	put.size = 100
	s.write(s.outsider(), put, func(bool) {})
	s.awaitOK("a put", put)
	s.wait(aWhile)
	a, b, c := s.owners()
	e, err := a.store.Get(s.storedKey(), true)
	if err != nil || len(e.Record.Inline) < 8 {
		t.Fatalf("the script needs an inline body, and has %q, %v", e.Record.Inline, err)
	}
	s.keys = nil
	return s, []*node{a, b, c}, func(nodes ...*node) {
		for _, n := range nodes {
			n.rotten = true
			if !n.disk.RotIn(e.Record.Inline) {
				t.Fatalf("%s lacks the body", n.name)
			}
		}
	}
}

func (s *script) expectLostAtOnce(within time.Duration) {
	s.t.Helper()
	began := s.Elapsed()
	if err := s.beginWholeRead(func(env.Runtime) {})(); !errors.Is(err, object.ErrLost) || s.Elapsed()-began > within {
		s.t.Fatalf("after %v the read gave %v", s.Elapsed()-began, err)
	}
}

func TestASmallFileWithNoSoundCopyIsNamedAndFailsAtOnce(t *testing.T) {
	s, owners, damage := newSmallFileScript(t)
	damage(owners...)
	var found *api.Audited
	s.beginAudit(admin.Audit{Read: true}, func(a *api.Audited, err error) {
		found = a
		if err != nil {
			s.Fail(err)
		}
	})
	s.until("the audit", func() bool { return found != nil })
	if len(found.Lost) != 1 || len(s.audit().Lost) != 1 || s.lostByStatus() != 1 {
		t.Fatalf("the audit found %+v, and status counts %d", found, s.lostByStatus())
	}
	s.expectLostAtOnce(100 * ms)
}

// Nothing has read the file before its new owners ask for it.
func TestASmallFileWithNoSoundCopyHoldsUpNoMove(t *testing.T) {
	s, owners, damage := newSmallFileScript(t)
	damage(owners...)
	lift := s.block(scans())
	s.plan(api.Move{Replace: 3})
	s.until("fixing the window", func() bool { return len(s.chain().Planned) == 0 })
	s.wait(aWhile)
	lift()
	s.awaitComplete()
	s.expectLostAtOnce(100 * ms)
}

func TestASmallFileIsNotCalledLostWhileAnOwnerIsSilent(t *testing.T) {
	s, owners, damage := newSmallFileScript(t)
	damage(owners[:2]...)
	s.kill(owners[2])
	if err := s.beginWholeRead(func(env.Runtime) {})(); err == nil || errors.Is(err, object.ErrLost) {
		t.Fatalf("the read gave %v", err)
	}
	s.boot(owners[2])
	s.wait(aWhile)
	if err := s.beginWholeRead(func(env.Runtime) {})(); err != nil {
		t.Fatalf("once the last copy is back, the read gives %v", err)
	}
}

// failReadsOfSmallFile has some owners' devices fail to read the body, until mend is called.
func (s *script) failReadsOfSmallFile(owners ...*node) (mend func()) {
	e, err := owners[0].store.Get(s.storedKey(), true)
	if err != nil {
		s.t.Fatal(err)
	}
	var mends []func()
	for _, n := range owners {
		mends = append(mends, n.disk.FailReadsOf(e.Record.Inline))
	}
	return func() {
		for _, f := range mends {
			f()
		}
	}
}

func TestASmallFileThatItsOwnersCannotReadForAWhileIsKept(t *testing.T) {
	for name, rotten := range map[string]int{"three sound copies": 0, "the last sound copy": 2} {
		t.Run(name, func(t *testing.T) {
			s, owners, damage := newSmallFileScript(t)
			mend := s.failReadsOfSmallFile(owners[rotten:]...)
			damage(owners[:rotten]...)
			if err := s.beginWholeRead(func(env.Runtime) {})(); err == nil || errors.Is(err, object.ErrLost) {
				t.Fatalf("while the devices fail, the read gives %v", err)
			}
			s.wait(aWhile)
			mend()
			s.wait(aWhile)
			if err := s.beginWholeRead(func(env.Runtime) {})(); err != nil {
				t.Fatalf("once the devices work, the read gives %v", err)
			}
		})
	}
}

func TestASmallFileOnBadSectorsIsReadAndReplaced(t *testing.T) {
	s, owners, _ := newSmallFileScript(t)
	s.failReadsOfSmallFile(owners[:2]...)
	if err := s.beginWholeRead(func(env.Runtime) {})(); err != nil {
		t.Fatalf("with one readable copy, the read gives %v", err)
	}
	for _, n := range owners {
		_, _ = n.store.Get(s.storedKey(), true) // as its scrubber would
	}
	s.wait(aWhile)
	for _, n := range owners {
		if _, err := n.store.Get(s.storedKey(), true); err != nil {
			t.Errorf("%s has not replaced its copy: %v", n.name, err)
		}
	}
}

// putSmallOn leaves a small file on some owners alone. Its coordinator dies.
func (s *script) putSmallOn(owners ...*node) *call {
	n, put := s.outsider(), s.newWrite(s.key, false, false)
	s.block(commits().from(n).notTo(owners...))
	put.size = 100
	s.write(n, put, func(bool) {})
	for _, owner := range owners {
		s.until("the write", func() bool { return s.valueOf(s.shows(owner)) == put.Value })
	}
	s.wait(100 * ms) // for its answer, if it gets one
	s.kill(n)
	return put
}

func (s *script) rotSmallFile(n *node) {
	e, err := n.store.Get(s.storedKey(), true)
	n.rotten = n.disk.RotIn(e.Record.Inline)
	if err != nil || !n.rotten {
		s.t.Fatalf("the body was not damaged: %v", err)
	}
}

// Nothing can displace the record until the two have pulled.
func TestALoneDamagedWriteHoldsUpNoOwnersThatRestart(t *testing.T) {
	s, owners, _ := newSmallFileScript(t)
	acknowledged := s.valueOf(s.shows(owners[0]))
	repair := s.block(scans())
	s.putSmallOn(owners[0])
	s.rotSmallFile(owners[0])
	for _, n := range owners[1:] {
		s.cutPower(n)
		s.boot(n)
	}
	repair()
	s.wait(aWhile)
	if err := s.try(s.outsider(), putOf(filesBucket, "another", 1)); err != nil {
		t.Fatalf("the route refuses a write: %v", err)
	}
	s.awaitComplete()
	if got := s.read(); got != acknowledged {
		t.Fatalf("a read finds value %v, want %v", got, acknowledged)
	}
}

// A and B are a quorum, and neither can show the acknowledged value.
func TestAPullFindsWhatALoneDamagedWriteHasReplaced(t *testing.T) {
	s, owners, _ := newSmallFileScript(t)
	a, c := owners[0], owners[2]
	repair, hearC := s.block(scans()), s.block(scans().to(c))
	displace := s.block(queries().from(a))
	s.plan(api.Move{Replace: 3})
	acknowledged := s.putSmallOn(a, c)
	s.putSmallOn(a)
	s.rotSmallFile(a)
	repair()
	s.until("fixing the window", func() bool { return len(s.chain().Planned) == 0 })
	moved := s.chain().Last()
	s.Run(moved.Start.Std().Sub(s.Now()) + aWhile)
	if s.chain().Settled >= moved.Num {
		t.Fatal("the window has settled without the acknowledged value")
	}
	hearC()
	s.awaitSettled()
	displace()
	s.mustRead(acknowledged)
}

func TestAPullPassesOverNothingThatALostDiskMayHaveHad(t *testing.T) {
	s, owners, _ := newSmallFileScript(t)
	a, b := owners[0], owners[1]
	repair := s.block(scans())
	s.putSmallOn(a, b)
	s.kill(b)
	s.replaceDisk(b, nil)
	s.rotSmallFile(a)
	s.boot(b)
	repair()
	s.wait(aWhile)
	get := s.beginGet(s.outsider())
	s.Run(aWhile)
	if get.Outcome == history.OK {
		t.Fatal("a read finds an older value")
	}
}

// The body can be read again once the others have pulled, so nothing displaces its record.
func TestOwnersAgreeOnARecordThatTheirPullsPassedOver(t *testing.T) {
	s, owners, _ := newSmallFileScript(t)
	lone := owners[0]
	repair := s.block(scans())
	s.block(queries().from(lone))
	s.putSmallOn(lone)
	mend := s.failReadsOfSmallFile(lone)
	for _, n := range owners[1:] {
		s.cutPower(n)
		s.boot(n)
	}
	repair()
	s.Run(aWhile)
	mend()
	s.await("completing", settleLimit, func() bool { return s.chain().Floor() == s.chain().Last().Num })
	for _, n := range owners[1:] {
		if s.shows(n).Ballot != s.shows(lone).Ballot {
			t.Fatalf("%s and %s disagree", n.name, lone.name)
		}
	}
	s.failOnBreach()
}
