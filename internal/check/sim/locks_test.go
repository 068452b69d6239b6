package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func locking(d config.DefaultRetention) func(*session) error {
	return func(c *session) error { return c.EnableLocks(access.Caller{}, "b", d) }
}

func newLockScene(t *testing.T) *versionScene {
	s := newVersionScene(t)
	s.do(t, s.other, locking(config.DefaultRetention{}))
	return s
}

func versionOfK(v record.VersionRef) object.Read {
	return object.Read{Bucket: "b", Key: "k", Version: v}
}

func settingHold(v record.VersionRef, hold record.LegalHold) func(*session) error {
	return func(c *session) error {
		_, err := c.SetLegalHold(access.Caller{}, versionOfK(v), hold)
		return err
	}
}

// retainingFor goes by the server's clock, as a client does whose own is as wrong.
func retainingFor(v record.VersionRef, span time.Duration) func(*session) error {
	return func(c *session) error {
		r := record.Retention{Mode: record.Compliance, Until: c.Records.Now().Add(span).UnixMilli()}
		_, err := c.SetRetention(access.Caller{}, versionOfK(v), r)
		return err
	}
}

func (s *versionScene) expectLocked(outcome error) {
	s.t.Helper()
	if !errors.Is(outcome, record.ErrLocked) {
		s.t.Errorf("the lock has refused nothing: the call ends with %v", outcome)
	}
}

func (s *versionScene) lockOf(v record.VersionRef) (l record.Lock) {
	s.do(s.t, s.other, func(c *session) error {
		file, err := c.Read(versionOfK(v))
		if err == nil {
			l = file.Meta.Lock()
		}
		return err
	})
	return l
}

// inTime is a caller that no rule for late writes refuses, so that only the lock can.
func inTime() access.Caller { return access.Caller{Waited: func() time.Duration { return 0 }} }

func removingInTime(v record.VersionRef) func(*session) error {
	return func(c *session) error {
		_, err := c.RemoveVersion(inTime(), object.Removal{Bucket: "b", Key: "k", Version: v})
		return err
	}
}

// Each removal has read its version, and waits for its round while the hold is placed.
func TestAHoldThatOvertakesARemovalWins(t *testing.T) {
	for name, meanwhile := range map[string]func(*versionScene){
		"at once": func(*versionScene) {},
		"after a handover": func(s *versionScene) {
			s.commandAndRun(s.t, aWhile, func(c *admin.Client) error {
				_, err := c.Move(api.Move{Bucket: "b", Replace: 3, In: 2 * time.Second})
				return err
			})
			if s.config.Route(1).Last().Owners.Has(s.a.id) {
				s.t.Fatal("the route has not moved")
			}
		},
	} {
		for i, which := range []string{"a noncurrent version", "the current one"} {
			t.Run(which+" "+name, func(t *testing.T) {
				s := newLockScene(t)
				v := s.save("1", "2")[i]
				s.block(roundsBeginning().from(s.n))
				end := s.begin(removingInTime(v))
				meanwhile(s)
				s.do(t, s.other, settingHold(v, record.HoldOn))
				s.expectLocked(end())
				s.expect("2 1")
			})
		}
	}
}

func TestARemovalOfManyLeavesOnlyTheVersionThatIsLockedMeanwhile(t *testing.T) {
	s := newLockScene(t)
	v := s.save("1", "2", "3")
	s.block(roundsBeginning().from(s.n))
	end := s.begin(func(c *session) error {
		_, err := c.RemoveNoncurrent(inTime(), object.Removals{Bucket: "b", Key: "k", IDs: []record.Ballot{v[0].ID, v[1].ID}})
		return err
	})
	s.do(t, s.other, settingHold(v[0], record.HoldOn))
	succeeds(t, end())
	s.expect("3 1")
}

// The hold has read the current version, which a save then replaces and a client removes.
func TestAHoldOnAVersionThatHasGoneFails(t *testing.T) {
	s := newLockScene(t)
	first := s.save("1")[0]
	s.block(roundsBeginning().from(s.n))
	end := s.begin(func(c *session) error {
		_, err := c.SetLegalHold(inTime(), versionOfK(record.VersionRef{}), record.HoldOn)
		return err
	})
	s.save("2")
	s.block(requests(func(p *world.Packet) bool { return queries()(p) && record.IsRow(p.Request.Query.Key.Name) }).from(s.n))
	s.Run(time.Second) // until it has turned to the row
	s.do(t, s.other, removing(first))
	if err := end(); err == nil && s.lockOf(record.VersionRef{}).Hold != record.HoldOn {
		t.Error("a hold was acknowledged, and holds nothing")
	}
}

// The hold's head reaches one owner, and loses to a change of tags that was in time.
func TestAHoldHidesBeneathNoChangeOfTags(t *testing.T) {
	s := newLockScene(t)
	v := s.save("1")[0]
	s.block(scans(), commits().from(s.n).notTo(s.a))
	end := s.begin(settingHold(v, record.HoldOn))
	s.block(scans(), func(p *world.Packet) bool { return p.From == s.n.name }, queries().to(s.a))
	s.do(t, s.other, func(c *session) error { _, err := c.SetTags(inTime(), versionOfK(v), "a=b"); return err })
	if err := end(); err == nil && s.lockOf(v).Hold != record.HoldOn {
		t.Error("a hold was acknowledged, and holds nothing")
	}
}

func TestAnAbandonedLiftingUndoesNoLaterHold(t *testing.T) {
	for i := range 2 {
		s := newLockScene(t)
		v := s.save("1", "2")[i]
		s.do(t, s.other, settingHold(v, record.HoldOn))
		s.block(roundsBeginning().from(s.n))
		end := s.begin(settingHold(v, record.HoldOff))
		s.Run(2 * coord.Prompt)
		s.do(t, s.other, settingHold(v, record.HoldOn))
		if err := end(); !errors.Is(err, coord.ErrLate) {
			t.Errorf("the abandoned call ends with %v", err)
		}
		s.expectLocked(s.try(s.other, removing(v)))
	}
}

// deafen keeps new configs from the server n, for as long as anything is blocked.
func (s *versionScene) deafen() (watches requests) {
	s.net.Meddle = func(p *world.Packet) {
		isNews := p.Reply != nil && p.Reply.Watch != nil && p.To == s.n.name
		p.Reset = slices.ContainsFunc(s.blocked, func(r requests) bool { return isNews || r(p) })
	}
	return requests(func(p *world.Packet) bool { return p.Request.Watch != nil }).from(s.n)
}

func TestAServerWithAnOldConfigRemovesNoLockedVersion(t *testing.T) {
	s := newVersionScene(t)
	v, watches := s.save("1", "2")[0], s.deafen()
	s.Run(aWhile)
	s.block(roundsBeginning().from(s.n), watches)
	end := s.begin(removingInTime(v))
	s.do(t, s.other, locking(config.DefaultRetention{}))
	s.do(t, s.other, settingHold(v, record.HoldOn))
	s.block(watches)
	s.Run(2 * time.Second)
	s.expectLocked(end())
	s.expect("2 1")
}

func TestAServerWithAnOldConfigSkipsNoDefault(t *testing.T) {
	s := newLockScene(t)
	var made record.VersionRef
	s.Run(aWhile)
	s.block(s.deafen())
	s.do(t, s.other, locking(config.DefaultRetention{Mode: record.Governance, Days: 1}))
	end := s.begin(func(c *session) error {
		_, err := store(c, inTime(), object.Write{Bucket: "b", Key: "k", Body: blob.From(strings.NewReader("")), Made: &made}, record.Meta{})
		return err
	})
	s.Run(2 * time.Second)
	succeeds(t, end())
	if l := s.lockOf(made); l.Mode != record.Governance {
		t.Errorf("the version has no default retention: %+v", l)
	}
}

// Only a config that has gone back leaves a lock in a bucket whose versioning can be suspended.
func TestNoSaveReplacesALockedNullVersion(t *testing.T) {
	s := newUnversionedScene(t)
	s.save("null")
	s.enable()
	s.do(t, s.other, settingHold(record.VersionRef{Null: true}, record.HoldOn))
	s.setMode(record.Suspended)
	s.expectLocked(s.try(s.other, saving("k", "other", 1, nil)))
	s.expect("null")
}

func TestAJumpEndsNoRetention(t *testing.T) {
	s := newLockScene(t)
	day := s.config.Settings.DayLength()
	v := s.save("1", "2", "3")
	s.do(t, s.other, retainingFor(v[0], 12*day))
	s.do(t, s.other, retainingFor(v[1], 12*day))
	s.setRules(config.LifecycleRule{NoncurrentDays: 1})
	s.setAllClocks(1000 * day)
	s.Run(aWhile)
	s.do(t, s.other, retainingFor(v[1], time.Second)) // by its date, this extends it
	s.Run(10 * day)
	s.expectLocked(s.try(s.other, removing(v[0])))
	s.expectLocked(s.try(s.other, removing(v[1])))
	s.expect("3 2 1")
	s.Run(3 * day)
	s.expect("3")
}

// The calendar takes its next step in ten minutes.
func TestARetentionEndsOnTime(t *testing.T) {
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}, "b")
	var v record.VersionRef
	n := s.nodes[0]
	for _, call := range []func(*session) error{enabling, locking(config.DefaultRetention{}), saving("k", "1", 1, &v)} {
		s.do(t, n, call)
	}
	s.do(t, n, retainingFor(v, 10*time.Second))
	s.Run(9 * time.Second)
	if err := s.try(n, removing(v)); !errors.Is(err, record.ErrLocked) {
		t.Errorf("a second early, a removal ends with %v", err)
	}
	s.Run(1100 * ms)
	s.do(t, n, removing(v))
}

// The server that sets the retention has not seen the calendar's last step arrive.
func TestAJumpBackShortensNoRetentionAtARestartedServer(t *testing.T) {
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}, "b")
	var v record.VersionRef
	n, other := s.nodes[0], s.nodes[1]
	for _, call := range []func(*session) error{enabling, locking(config.DefaultRetention{}), saving("k", "1", 1, &v)} {
		s.do(t, n, call)
	}
	s.Run(2 * time.Minute)
	s.kill(n)
	s.boot(n)
	s.Run(aWhile)
	s.setAllClocks(-time.Minute)
	s.Run(aWhile)
	s.do(t, n, retainingFor(v, 40*time.Second))
	s.setAllClocks(0)
	s.Run(38 * time.Second)
	if err := s.try(other, removing(v)); !errors.Is(err, record.ErrLocked) {
		t.Errorf("the lock has refused nothing: the call ends with %v", err)
	}
	s.Run(3 * time.Second)
	s.do(t, other, removing(v))
}

// The controller moves the cluster's time back, and cannot write that down. The other servers have counted since the last step.
func TestAnUnnotedJumpBackShortensNoRetentionAtARestartedServer(t *testing.T) {
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}, "b")
	var v record.VersionRef
	n, other := s.nodes[0], s.nodes[1]
	for _, call := range []func(*session) error{enabling, locking(config.DefaultRetention{}), saving("k", "1", 1, &v)} {
		s.do(t, n, call)
	}
	s.Run(2 * time.Minute)
	s.kill(n)
	s.boot(n)
	s.Run(aWhile)
	s.stopLedger()
	s.setAllClocks(-time.Minute)
	s.Run(aWhile)
	s.do(t, n, retainingFor(v, 40*time.Second))
	s.setAllClocks(0)
	s.Run(2 * aWhile)
	var broken error
	if only(t, record.ErrLocked, s.try(other, removing(v))) == nil {
		broken = errors.New("a version was removed 10 s into a retention of 40 s")
	}
	known.Bug(t, broken)
}

func TestARuleRemovesTheVersionsAroundALockedOne(t *testing.T) {
	s := newLockScene(t)
	day, v := s.config.Settings.DayLength(), s.save("1", "2", "3", "4")
	s.do(t, s.other, settingHold(v[1], record.HoldOn))
	s.setRules(config.LifecycleRule{Days: 1, NoncurrentDays: 1})
	s.Run(5 * day)
	s.expect("- 2")
	s.do(t, s.other, settingHold(v[1], record.HoldOff))
	s.Run(3 * day)
	s.expect("")
}

func TestARuleRemovesNoVersionThatIsLockedAfterItsChoice(t *testing.T) {
	s := newLockScene(t)
	v, inCharge := s.save("1", "2")[0], s.node(s.config.InCharge(s.key()))
	s.block(func(p *world.Packet) bool { return queries().from(inCharge)(p) && p.Request.Query.Intent != wire.Look })
	s.setRules(config.LifecycleRule{NoncurrentDays: 1})
	s.Run(s.config.Settings.DayLength() + aWhile)
	s.do(t, s.other, settingHold(v, record.HoldOn))
	s.block()
	s.Run(aWhile)
	s.expect("2 1")
}

func TestLocksWaitForFormatSeven(t *testing.T) {
	s := scriptedAt(t, format.Six, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Second, ReplaceAfter: time.Hour}, "b")
	s.do(t, s.nodes[0], enabling)
	create := func(c *session) error { return c.Service.CreateBucket(access.Caller{Locks: true}, "locked") }
	for _, call := range []func(*session) error{locking(config.DefaultRetention{}), create} {
		if err := s.try(s.nodes[0], call); !errors.Is(err, config.ErrLockNeedsSeven) {
			t.Errorf("in format 6, a call ends with %v", err)
		}
	}
}

func (s twoSites) hold(v object.Read, hold record.LegalHold) {
	_, err := at(s.from, func(n *node) (record.VersionRef, error) { return n.coord.SetLegalHold(access.Caller{}, v, hold) })
	s.must(err)
}

func (s twoSites) mustHold(versions int) {
	has := s.view(s.to)
	if n := strings.Count(strings.Join(has, "\n"), "hold ON"); n != versions {
		s.to.failf(Standby, "the standby holds %d versions, and not %d: %q", n, versions, has)
	}
}

func TestAStandbyFollowsTheLiftingOfALockThatItHasNotSeen(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		old, current := s.put(), s.put()
		s.must(s.copyNow())
		s.hold(old, record.HoldOn)
		s.hold(current, record.HoldOn)
		s.must(s.copyNow())
		s.mustHold(2)
		s.hold(old, record.HoldOff)
		s.hold(current, record.HoldOff)
		s.must(errors.Join(s.removeVersion(s.from, old), s.copyNow()))
		s.mustAgree()
	})
}

// The source lacks two holds and a whole version that was held. It then changes the key in every way.
func TestASourceThatWentBackLiftsNoLock(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		first, second := s.put(), s.put()
		s.must(s.copyNow())
		for _, v := range []object.Read{first, second, s.put()} {
			s.hold(v, record.HoldOn)
		}
		s.turnRound()
		s.released, s.lastBreak, s.acceptedAt = true, s.to.config.Version, s.to.config.Version
		for _, change := range []func(){
			func() {},
			func() { s.put() },
			func() { s.must(s.retag(s.from, first)) },
			func() { s.must(s.removeVersion(s.from, second)) },
		} {
			change()
			s.must(s.copyNow())
			s.mustHold(3)
		}
	})
}

func TestAStandbyFollowsALockAgainOnceItsSourceHasIt(t *testing.T) {
	scriptTwoSites(t, true, func(s twoSites) {
		v := s.put()
		s.must(s.copyNow())
		s.hold(v, record.HoldOn)
		s.turnRound()
		s.released, s.lastBreak, s.acceptedAt = true, s.to.config.Version, s.to.config.Version
		for _, hold := range []record.LegalHold{record.HoldOn, record.HoldOff} {
			s.must(s.copyNow())
			s.mustHold(1)
			s.hold(v, hold)
		}
		s.must(s.copyNow())
		s.mustAgree()
	})
}
