package owner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestAFenceOutlivesAPowerCut(t *testing.T) {
	r := newRig(t)
	first := r.under("")
	second := r.fix(config.Owners{2, 3, 4})
	r.want(r.commit(first, "a", 1), wire.OK) // a window that is only fixed fences nothing
	r.wantCounter(second, "a", 1)
	r.wantCounter(second, "b", 0)
	r.reboot(r.disk)
	if fence := r.want(r.commit(first, "a", 2), wire.Redirect).Fence; fence != second.Window {
		t.Fatalf("redirected to window %d", fence)
	}
}

func TestAFenceWaitsForTheCommitsAdmittedBeforeIt(t *testing.T) {
	r := newRig(t)
	first := r.under("")
	second := r.fix(config.Owners{2, 3, 4})
	var late *wire.Reply
	r.process.Go(func() { late = r.Commit(commitOf(first, "a", 1)) })
	r.world.RunUntil(1e9, func() bool { return r.Milestones(1).Fence == first.Window })
	if late != nil {
		t.Fatal("the commit was to be still on its way to the disk")
	}
	if names, _ := r.scanAll(second, wire.Cursor{}); !slices.Equal(names, []string{"a"}) {
		t.Fatalf("the pull saw %v", names)
	}
}

// The simulator cannot reach this race: nothing blocks between the admission and the read.
func TestAReadIsWithdrawnIfItsAdmissionLapses(t *testing.T) {
	for want, lapse := range map[wire.Status]func(*rig, wire.Under){
		wire.Redirect:  func(r *rig, next wire.Under) { r.Prepare(next, true) },
		wire.BelowMark: (*rig).complete,
	} {
		r := newRig(t)
		first := r.under("")
		second := r.fix(config.Owners{1, 2, 4})
		var reply *wire.Reply
		r.do(func() {
			a, err := r.enter(first, key("a"), nil)
			reply = r.read(first, a, err, func(reply *wire.Reply) error {
				lapse(r, second)
				reply.Entries = []record.Entry{{}}
				return nil
			})
		})
		if r.want(reply, want).Entries != nil {
			t.Fatal("a refusal carries entries")
		}
	}
}

func TestOnlyAFinisherKeepsItsRecordsWhenTheFloorRises(t *testing.T) {
	for _, finished := range []bool{true, false} {
		r := newRig(t)
		r.want(r.commit(r.under(""), "a", 1), wire.OK)
		begunEarly := r.fix(config.Owners{1, 2, 3})
		if finished {
			r.do(func() { r.Finished(begunEarly) })
		}
		r.complete(begunEarly)
		if !finished {
			r.want(r.query(begunEarly, "a"), wire.BelowMark)
			r.wantCounter(r.under(""), "a", 0)
			continue
		}
		r.wantCounter(begunEarly, "a", 1)
		r.do(func() {
			if err := r.RaiseMark(key("a"), begunEarly.Window); err != nil {
				t.Error(err)
			}
		})
		r.reboot(r.disk)
		r.want(r.query(begunEarly, "a"), wire.BelowMark)
	}
}

func TestARestartedOwnerCountsOnlyForLaterWindowsAndPullsFirst(t *testing.T) {
	r := newRig(t)
	first := r.under("")
	r.reboot(r.disk)
	if since := r.commit(first, "a", 1).Since; r.config.Route(1).Last().Counts(self, since) {
		t.Fatal("it counts for a window fixed before its boot")
	}
	renewal := r.fix(config.Owners{1, 2, 3})
	r.want(r.query(renewal, "a"), wire.NotReady)
	r.scanAll(renewal, wire.Cursor{})
	r.Pulled(renewal)
	r.wantCounter(renewal, "a", 0)
}

func TestACursorSurvivesARestartButNotARollback(t *testing.T) {
	r := newRig(t)
	u := r.under("")
	for _, name := range []string{"a", "b", "c"} {
		r.commit(u, name, 1)
	}
	old := r.disk.Clone(rand.New(rand.NewPCG(2, 2)))
	r.commit(u, "d", 1)
	names, cursor := r.scanAll(u, wire.Cursor{})
	r.commit(u, "e", 1)
	r.reboot(r.disk)
	afterRestart, _ := r.scanAll(u, cursor)
	r.reboot(old)
	afterRollback, _ := r.scanAll(u, cursor)
	if got := [][]string{names, afterRestart, afterRollback}; !slices.EqualFunc(got, [][]string{{"a", "b", "c", "d"}, {"e"}, {"a", "b", "c"}}, slices.Equal) {
		t.Fatalf("the scans showed %v", got)
	}
}

func TestALateAnswerIsNotMerged(t *testing.T) {
	r := newRig(t)
	first := r.under("")
	r.commit(first, "a", 1)
	second := r.fix(config.Owners{1, 2, 4})
	r.query(second, "a")
	if r.Merge(first, []record.Entry{{Key: key("b"), Record: commitOf(first, "b", 1).Record}}) != nil || r.Advance(first, 2, wire.Cursor{Partial: true}) {
		t.Fatal("an answer from below the fence was taken")
	}
}

func TestChildrenInheritTheFenceAndCursorsThroughSeveralSplits(t *testing.T) {
	r := newRig(t)
	first := r.under("")
	r.commit(first, "a", 1)
	second := r.fix(config.Owners{1, 2, 4})
	r.query(second, "a")
	cursor := wire.Cursor{Log: record.Position{Run: 7, Seq: 9}}
	r.Advance(second, 2, cursor)
	for range 2 {
		r.change(config.Delta{Split: []config.RouteID{r.under("a").Route}})
	}
	child := r.config.RouteOf(key("a"))
	r.want(r.commit(wire.NewUnder(child, child.Window(first.Window)), "a", 2), wire.Redirect)
	r.want(r.commit(second, "a", 2), wire.NoRoute)
	r.wantCounter(r.under("a"), "a", 1)
	r.reboot(r.disk)
	if got := r.Cursor(child.ID, 2); got != cursor || len(r.Held()) != 3 {
		t.Fatalf("cursor %v, routes %v", got, r.Held())
	}
}

// Both rigs play a planned owner of a route that 2, 3 and 4 own.
func TestAPlannedOwnerBehindOnTheFloorShowsNothing(t *testing.T) {
	v := func(w record.WindowNum, n uint64) record.Ballot { return record.Ballot{Window: w, Counter: n} }
	live := record.Entry{Key: key("a"), Record: record.Record{Ballot: v(2, 1), Origin: v(2, 1), Stamp: 2, Live: true}}
	dead := record.Entry{Key: key("a"), Record: record.Record{Ballot: v(2, 2), Origin: v(2, 2), Stamp: 2}}
	merge := func(r *rig, u wire.Under, e ...record.Entry) {
		r.do(func() { _ = r.Prepare(u, false).Wait(); _ = r.Merge(u, e).Wait() })
	}
	source, reader := newRig(t), newRig(t)
	for _, r := range []*rig{source, reader} {
		r.complete(r.fix(config.Owners{2, 3, 4}))
		merge(r, r.under(""), live)   // pre-copy, before the delete
		r.fix(config.Owners{2, 3, 4}) // a renewal
	}
	reader.complete(reader.under("")) // the source has not applied this yet
	u := reader.under("")
	var scan, collect *wire.Reply
	source.do(func() {
		scan = source.Scan(&wire.Scan{Routes: []wire.ScanRoute{{Under: u}}})
		collect = source.Collect(&wire.Collect{Routes: []wire.Under{u}, Keys: []record.Key{key("a")}})
	})
	if scan.Scan.Routes[0].Status == wire.OK && len(scan.Scan.Digests) > 0 && collect.Scan.Routes[0].Status == wire.OK {
		merge(reader, u, collect.Entries...)
	}
	merge(reader, u, dead) // from a real owner, which has not even swept it yet
	if e := reader.want(reader.query(reader.fix(config.Owners{1, 2, 3}), "a"), wire.OK).Entries[0]; e.Record.Live {
		t.Fatalf("the deleted file is back, at version %v", e.Record.Ballot)
	}
}

func TestStartsThatNeverRegisterKeepTheDiskIntact(t *testing.T) {
	r := newRig(t)
	r.commit(r.under(""), "a", 1)
	registered := r.Store.Head()
	for i := 1; i <= 100; i++ {
		r.process.Kill()
		r.disk.PowerLoss()
		r.open()
		if !r.Store.Continues(registered) {
			t.Fatalf("the disk check fails after %d starts", i)
		}
	}
}
