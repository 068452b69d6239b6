package sim

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// bidForK replaces the file "k" if that has an ETag, and tells the owners to expect one.
func bidForK(from, expected, to string, size int) func(*session) error {
	return func(c *session) error {
		w := object.Write{Bucket: "b", Key: "k", Body: blob.From(bytes.NewReader(make([]byte, size))), Size: int64(size)}
		w.Expects.ETag = expected
		w.If = func(present *record.Record) error {
			if present.Meta.ETag != from {
				return object.ErrPrecondition
			}
			return nil
		}
		_, err := s3test.Write(c.Stage, w, record.Meta{ETag: to})
		return err
	}
}

// contested reports whether some owner of "k" has a promise that no commit has followed.
func (s slowWriter) contested() bool {
	key := record.Key{Bucket: s.config.Route(1).Span.Bucket, Name: "k"}
	return slices.ContainsFunc(s.nodes, func(n *node) bool {
		e, err := n.store.Get(key, false)
		return err != nil || e.Promise.Above(e.Record.Ballot)
	})
}

// trips counts a call's round trips in a row, by making each of them long.
func (s slowWriter) trips(call func(*session) error) (n int, err error) {
	const trip = 20 * ms
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply == nil && p.From == s.n.name {
			p.Delay += trip
		}
	}
	err = s.try(s.n, func(c *session) error {
		began := s.Elapsed()
		defer func() { n = int((s.Elapsed() - began) / trip) }()
		return call(c)
	})
	s.Run(5 * trip)
	return n, err
}

func TestASwapWithNoRivalTakesAsManyTripsAsASave(t *testing.T) {
	for name, test := range map[string]struct {
		call  func(*session) error
		trips int
		err   error
	}{
		"a save":               {saveK("new", nil), 2, nil},
		"a small swap":         {bidForK("old", "old", "new", 1), 2, nil},
		"a swap with a blob":   {bidForK("old", "old", "new", record.InlineLimit+1), 2, nil},
		"a swap that fails":    {bidForK("older", "older", "new", 1), 1, object.ErrPrecondition},
		"no expectation":       {bidForK("old", "", "new", 1), 4, nil},
		"a wrong expectation":  {bidForK("old", "older", "new", 1), 4, nil},
		"one that is too wide": {bidForK("older", "old", "new", 1), 4, object.ErrPrecondition},
	} {
		s := newSlowWriter(t)
		s.do(t, s.n, saveK("old", nil))
		s.Run(coord.Prompt)
		if trips, err := s.trips(test.call); trips != test.trips || !errors.Is(err, test.err) || s.contested() {
			t.Errorf("%s: %d round trips and %v, want %d; a promise is left: %v", name, trips, err, test.trips, s.contested())
		}
	}
}

// A bid gets a promise from the one owner that has not heard of a lower round. Repair must not carry that to the
// other two before the round's commit.
func TestALostBidRefusesNoCommitAndLeavesNoPromise(t *testing.T) {
	for phase := 0 * ms; phase < time.Second; phase += 100 * ms {
		s := newSlowWriter(t)
		s.do(t, s.n, saveK("old", nil))
		s.Run(phase + 100*ms)
		rival, third, sent := s.nonOwners()[1], s.node(s.config.Route(1).Last().Owners[2]), 0
		s.net.Meddle = func(p *world.Packet) {
			p.Reset = queries().from(s.n).to(third)(p)
			if p.Reply == nil && commits().from(s.n)(p) {
				p.Delay, sent = p.Delay+200*ms, sent+1
			}
		}
		outcome := errors.New("the swap has not ended")
		s.on(s.n, func(c *session) { outcome = bidForK("old", "old", "first", 1)(c) })
		s.awaitOrFail(t, "the commit", func() bool { return sent > 0 })
		if err := s.try(rival, bidForK("old", "old", "second", 1)); !errors.Is(err, object.ErrPrecondition) {
			t.Errorf("the rival ends with %v", err)
		}
		s.Run(10 * ms)
		if outcome != nil || sent > 3 || s.contested() {
			t.Fatalf("the swap ends with %v after %d commits; a promise is left: %v", outcome, sent, s.contested())
		}
	}
}

// One owner has missed the last save, and turns the bid down. The second grants it, and the third is not heard.
func TestABidNeedsThePromisesOfAQuorum(t *testing.T) {
	s := newSlowWriter(t)
	owners := s.config.Route(1).Last().Owners
	behind, unheard, promises := s.node(owners[0]), s.node(owners[2]), 0
	s.net.Meddle = func(p *world.Packet) { p.Reset = commits().to(behind)(p) || repairs()(p) }
	s.do(t, s.n, saveK("old", nil))
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = queries().to(unheard)(p) || repairs()(p)
		if q := p.Request.Query; q != nil && p.Reply != nil && (p.Reply.Promised || q.Intent == wire.Promise) {
			promises++
		}
		if c := p.Request.Commit; c != nil && c.Record.Meta.ETag == "new" && promises < config.Quorum {
			t.Errorf("a commit follows %d promises", promises)
		}
	}
	s.do(t, s.n, bidForK("old", "old", "new", 1))
}

// A save is announced from a clock that is ahead, and its commit is held up until a later swap has succeeded.
func TestABidCountsPastAnEarlierAnnouncement(t *testing.T) {
	s := newSlowWriter(t)
	s.do(t, s.n, saveK("old", nil))
	ahead := s.nonOwners()[1]
	ahead.coord.Records.Now = func() time.Time { return s.Now().Add(time.Minute) }
	s.net.Meddle = func(p *world.Packet) {
		if p.Reply == nil && commits().from(ahead)(p) {
			p.Delay += coord.Prompt
		}
	}
	s.on(ahead, func(c *session) { _ = saveK("abandoned", nil)(c) }) // its client has gone
	s.Run(100 * ms)
	s.pause(ahead.process)
	s.do(t, s.n, bidForK("old", "old", "new", 1))
	s.Run(2 * coord.Prompt)
	if got := s.metaOfK().ETag; got != "new" {
		t.Errorf("a read finds %q", got)
	}
}

func TestAKeyWithRivalsTakesNoBidsForAWhile(t *testing.T) {
	s := newSlowWriter(t)
	for _, n := range slices.Concat(s.nodes, s.nodes) {
		s.on(n, func(c *session) { succeeds(t, saveK("old", nil)(c)) })
	}
	s.Run(100 * ms)
	for _, want := range []int{4, 2} {
		if trips, err := s.trips(bidForK("old", "old", "old", 1)); trips != want || err != nil {
			t.Errorf("%d round trips and %v, want %d", trips, err, want)
		}
		s.Run(time.Second)
	}
}

func TestABidThatOnlyAnOwnerBehindGrantsLeavesNoPromise(t *testing.T) {
	s := newSlowWriter(t)
	owners := s.config.Route(1).Last().Owners
	behind, slow := s.node(owners[0]), s.node(owners[2])
	s.do(t, s.n, saveK("older", nil))
	s.Run(100 * ms)
	s.net.Meddle = func(p *world.Packet) { p.Reset = p.To == behind.name || repairs()(p) }
	s.do(t, s.n, saveK("old", nil))
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = repairs()(p)
		if queries().to(slow)(p) {
			p.Delay += 2 * ms
		}
	}
	if err := s.try(behind, bidForK("older", "older", "new", 1)); !errors.Is(err, object.ErrPrecondition) {
		t.Errorf("the swap ends with %v", err)
	}
	s.Run(100 * ms)
	if left := s.contested(); left {
		t.Errorf("a promise is left: %v", left)
	}
}

func TestAWonBidFreesThePartsOfTheFileThatItReplaces(t *testing.T) {
	settings := config.Settings{RenewEvery: time.Hour, Grace: time.Hour, ReplaceAfter: time.Hour}
	s := scriptedWith(t, 3, settings, filesBucket)
	n := s.nodes[0]
	s.do(t, n, putInParts("k"))
	s.Run(time.Second)
	s.do(t, n, func(c *session) error {
		file, err := c.Read(object.Read{Bucket: filesBucket, Key: "k"})
		if err != nil {
			return err
		}
		w := object.Write{Bucket: filesBucket, Key: "k", If: ifAnything}
		w.Expects.ETag = file.Meta.ETag
		_, err = s3test.Write(c.Stage, w, record.Meta{})
		return err
	})
	s.Run(time.Second)
	if s.keepsStrayPart(n) {
		t.Error("a part is still live a second after its file was deleted")
	}
}
