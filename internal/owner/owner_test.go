package owner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

func TestAFenceOutlivesAPowerCut(t *testing.T) {
	r := newRig(t)
	first := r.under("")
	second := r.fix(config.Owners{2, 3, 4})
	r.want(r.commit(first, "a", 1), wire.OK) // a window that is only fixed fences nothing
	r.wantCounter(second, "a", 1)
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
	r.world.RunUntil(1e9, func() bool { return r.Standing(1).Fence == first.Window })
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
			a, err := r.enter(first, nil)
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
	cursor := wire.Cursor{Log: record.Position{Epoch: 7, Seq: 9}}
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
