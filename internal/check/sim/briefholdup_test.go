package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// undoneAfter holds a put up at its server for a time, saves its key, and returns an error if that save is undone.
func undoneAfter(t *testing.T, held time.Duration) error {
	s := newScript(t)
	n := s.outsider()
	heal := s.block(queries().from(n))
	old := s.beginPut(n, false)
	s.wait(held)
	want := s.put().Value
	heal()
	s.until("the old put's end", func() bool { return old.Outcome != history.Unknown })
	if s.read() != want {
		return errors.New("the abandoned put has undone a later one")
	}
	return nil
}

// The client gives up unseen while its call is still in time.
func TestAWriteThatWasHeldUpForAMomentUndoesNoLaterOne(t *testing.T) {
	t.Run("at a server", func(t *testing.T) { known.Bug(t, undoneAfter(t, 100*ms)) })
	t.Run("at a gateway", func(t *testing.T) {
		s := newVersionScene(t)
		g := &modelGateway{s, s.n}
		s.block(queries().from(s.n))
		s.outside.Go(func() { _ = g.write(reservedSave) }) // its client has gone
		s.Run(500 * ms)
		s.do(t, s.other, saveK("later", nil))
		s.block()
		s.Run(aWhile)
		var undone error
		if s.metaOfK().ETag != "later" {
			undone = errors.New("the abandoned put has undone a later one")
		}
		known.Bug(t, undone)
	})
}

func TestAWriteThatWasHeldUpBrieflyUndoesNoLaterOne(t *testing.T) {
	for _, held := range []time.Duration{300 * ms, 400 * ms, 800 * ms} {
		t.Run(held.String(), func(t *testing.T) { succeeds(t, undoneAfter(t, held)) })
	}
	t.Run("in its turn", func(t *testing.T) { succeeds(t, afterSlowCommits(t).createBesideADelete(800*ms, turns)) })
}

// The delete's look meets a save that has been announced. If its own announcement is slow, another save comes first.
func TestALateDeleteReplacesOnlyTheSaveThatWasUnderWayAtItsLook(t *testing.T) {
	announcements := func(p *world.Packet) bool { return queries()(p) && !p.Request.Query.Ballot.IsZero() }
	for _, slow := range []bool{false, true} {
		s := newUnversionedScene(t)
		s.block(commits().from(s.other))
		s.on(s.other, func(c *session) { _ = saveK("under way", nil)(c) }) // the later save may pass it
		s.Run(50 * ms)
		s.block(commits().from(s.other), func(p *world.Packet) bool { return slow && requests(announcements).from(s.n)(p) })
		caller, w := s.arrive(s.n, nil), object.Write{Bucket: "b", Key: "k"}
		looked := s.begin(func(c *session) (err error) {
			records := *c.Records
			records.Now = func() time.Time { return s.Now().Add(time.Minute) }
			w.Place = coord.NewPlace("k", caller.Waited)
			err = records.TakePlace(coord.Named("b", "k"), w.Place, coord.PassRivals)
			return err
		})
		s.Run(coord.Prompt)
		want, refusal := "", error(nil)
		if slow {
			want, refusal = "later", coord.ErrLate
			s.do(t, s.nonOwners()[2], saveK("later", ifAnything))
		}
		succeeds(t, looked())
		s.Run(aWhile)
		err := s.try(s.n, func(c *session) error { _, err := c.Service.Write(caller, w); return err })
		if got := s.metaOfK().ETag; got != want || !errors.Is(err, refusal) {
			t.Errorf("the delete ends with %v, and a read finds %q", err, got)
		}
	}
}

func TestADatedWriteIsInTimeForAsLongAsAtItsGateway(t *testing.T) {
	for held, want := range map[time.Duration]string{coord.Lenient - 100*ms: "dated", coord.Lenient + 100*ms: "rival"} {
		s := newUnversionedScene(t)
		caller := s.arrive(s.n, nil)
		caller.Dated = true
		s.Run(held)
		s.do(t, s.other, saveK("rival", ifAnything))
		err := s.tryFor(s.n, caller, saveK("dated", nil))
		if got := s.metaOfK().ETag; got != want {
			t.Errorf("after %v the write ends with %v, and a read finds %q", held, err, got)
		}
	}
}
