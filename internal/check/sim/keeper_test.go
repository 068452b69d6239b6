package sim

import (
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

func ifAnything(*record.Record) error { return nil }

// undoneBy ends a long copy whose client has left. It returns an error if the copy is the key's value then.
func (s slowWriter) undoneBy(end func() error) error {
	if err := end(); !errors.Is(err, coord.ErrLate) {
		succeeds(s.t, err)
	}
	if s.metaOfK().ETag == "copy" {
		return errors.New("a read finds the abandoned copy")
	}
	return nil
}

// deleteBelowAStrayBallot has a delete follow a long copy, which the result ends.
// One owner alone has heard of a ballot from a clock that was ahead. The copy's look asks that owner, and the delete
// does not. So the delete's ballot is below the copy's ceiling, as if it had been announced before the look.
func (s slowWriter) deleteBelowAStrayBallot() (end func() error) {
	t, owners := s.t, s.config.Route(1).Last().Owners
	a, c := s.node(owners[0]), s.node(owners[2])
	deleter, ahead := s.nonOwners()[1], s.nonOwners()[2]
	s.do(t, deleter, saveK("first", nil))
	s.net.Meddle = func(p *world.Packet) {
		cut := queries().from(ahead).notTo(a)(p) || queries().from(s.n).to(c)(p) || queries().from(deleter).to(a)(p)
		p.Reset = p.Reply == nil && cut
	}
	ahead.coord.Records.Now = func() time.Time { return s.Now().Add(time.Minute) }
	s.on(ahead, func(c *session) { _ = saveK("stray", nil)(c) }) // its server dies
	s.Run(100 * ms)
	s.kill(ahead)

	end = s.copyK()
	s.Run(2 * coord.Prompt)
	s.do(t, deleter, putOf("b", "k", -1))
	s.Run(coord.Prompt)
	return end
}

func TestAnAbandonedLongCopyUndoesNoDeleteBelowAStrayBallot(t *testing.T) {
	s := newSlowWriter(t)
	succeeds(t, s.undoneBy(s.deleteBelowAStrayBallot()))
}

// saveBeneathSwaps has a save and some swaps follow an abandoned long copy, between two queries of its keeper.
// It returns an error if the copy undoes them.
func (s slowWriter) saveBeneathSwaps(save func(*session) error, swaps int) error {
	end := s.copyK()
	s.Run(2 * coord.Prompt)
	held := true
	s.net.Meddle = func(p *world.Packet) { p.Reset = held && p.Reply == nil && queries().from(s.n)(p) }
	s.do(s.t, s.nonOwners()[1], func(c *session) error {
		err := save(c)
		for i := range swaps {
			err = errors.Join(err, saveK(fmt.Sprint(i), ifAnything)(c))
		}
		return err
	})
	held = false
	s.Run(coord.Prompt)
	return s.undoneBy(end)
}

// The swaps push the plain save out of the lineage.
func TestAnAbandonedLongCopyUndoesNoSaveBeneathManySwaps(t *testing.T) {
	succeeds(t, newSlowWriter(t).saveBeneathSwaps(saveK("plain", nil), 16))
}

func TestAnAbandonedLongCopyUndoesNoSaveBeneathOneSwap(t *testing.T) {
	succeeds(t, newSlowWriter(t).saveBeneathSwaps(saveK("plain", nil), 1))
}

// A Complete has a lineage, though its client gave no condition.
func TestAnAbandonedLongCopyUndoesNoSaveInPartsBeneathOneSwap(t *testing.T) {
	succeeds(t, newSlowWriter(t).saveBeneathSwaps(saveKInParts("plain"), 1))
}

// The keeper has seen the delete, and could not use it. The key then looks as it did at the copy's look.
func TestAnAbandonedLongCopyUndoesNoForgottenDeleteBelowAStrayBallot(t *testing.T) {
	s := newSlowWriter(t)
	end := s.deleteBelowAStrayBallot()
	s.net.Meddle = s.meddle
	s.handOverAndForget()
	succeeds(t, s.undoneBy(end))
}

// copyBesideSwaps makes a copy that takes some time, while "k" is swapped without pause.
func (s slowWriter) copyBesideSwaps(takes time.Duration) error {
	return s.copyBeside(saveK("swap", ifAnything), takes)
}

// runBusily runs for a span, and demands more swaps than a lineage holds for each quarter of a second.
func (s slowWriter) runBusily(span time.Duration, swaps *int) {
	before := *swaps
	s.Run(span)
	if n := *swaps - before; time.Duration(n)*250*ms <= 16*span {
		s.t.Fatalf("only %d swaps came in %v", n, span)
	}
}

// copyBeside has a rival repeat a swap, which must keep its pace until the copy holds the turn.
func (s slowWriter) copyBeside(swap func(*session) error, takes time.Duration) error {
	const quarter = coord.Prompt / 4
	swaps, swapping, lastAcknowledged := 0, true, time.Duration(0) // when that swap began
	s.on(s.nonOwners()[1], func(c *session) {
		for swapping {
			began := s.Elapsed()
			if swap(c) == nil && swapping {
				swaps, lastAcknowledged = swaps+1, began
			}
		}
	})
	s.runBusily(quarter, &swaps)
	late, end := s.Elapsed()+coord.Prompt, s.copyK()
	s.runBusily(quarter, &swaps)
	s.Run(takes - quarter)
	swapping = false
	err := end()
	if lastAcknowledged == 0 || err == nil && lastAcknowledged > late {
		s.t.Errorf("the copy was late from %v, and has undone a swap from %v", late, lastAcknowledged)
	}
	s.Run(time.Second)
	if got := s.metaOfK().ETag; err == nil && got != "copy" {
		s.t.Errorf("a read finds %q", got)
	}
	return err
}

func TestSwapsWaitForALongCopy(t *testing.T) {
	suspended := newVersionScene(t)
	suspended.setMode(record.Suspended)
	for _, s := range []slowWriter{newSlowWriter(t), newVersionScene(t).slowWriter, suspended.slowWriter} {
		succeeds(t, s.copyBesideSwaps(2*time.Second))
		succeeds(t, s.copyBesideSwaps(9*time.Second))
	}
}

func TestASwapWaitsForALongReservedCopy(t *testing.T) {
	for i, s := range []slowWriter{newSlowWriter(t), newSlowWriter(t), newVersionScene(t).slowWriter} {
		if i > 0 { // without versions, the key's first swap waits too
			s.do(t, s.n, saveK("first", ifAnything))
		}
		s.do(t, s.n, func(c *session) error {
			const size = record.MaxBlobSize + 1
			r, err := c.Reserve("b", "k")
			if err != nil {
				return err
			}
			body := blob.From(bytes.NewReader(make([]byte, size)))
			staged, err := c.Stage(object.Write{Bucket: "b", Key: "k", Body: body, Size: size, Reserved: &r})
			if err != nil {
				return err
			}
			defer staged.Close()
			env.Sleep(s.n.process, 20*ms)
			s.on(s.nonOwners()[1], func(c *session) { _ = saveK("swap", ifAnything)(c) }) // it is late by its turn
			env.Sleep(s.n.process, 2*time.Second)
			_, err = staged.Commit(record.Meta{ETag: "copy"})
			return err
		})
	}
}

func TestAVeryLongCopyOutlastsSwaps(t *testing.T) {
	known.Bug(t, only(t, coord.ErrLate, newSlowWriter(t).copyBesideSwaps(11*time.Second)))
}

func TestAPutThatWaitsForItsClientHoldsNoSwapBack(t *testing.T) {
	s := newSlowWriter(t)
	s.do(t, s.n, saveK("first", ifAnything))
	caller := s.arrive(s.n, nil)
	caller.AwaitsClient = func() bool { return true }
	s.do(t, s.n, func(c *session) error {
		const size = record.MaxBlobSize + 1
		w := object.Write{Bucket: "b", Key: "k", Body: blob.From(bytes.NewReader(make([]byte, size))), Size: size}
		staged, err := c.For(caller).Stage(w)
		if err != nil {
			return err
		}
		defer staged.Close()
		env.Sleep(s.n.process, coord.Prompt)
		err = saveK("swap", ifAnything)(c)
		if took := caller.Waited() - coord.Prompt; took > 200*ms {
			t.Errorf("the swap has waited for %v", took)
		}
		return err
	})
}

// stageK stages a long PUT whose client seems to be sending still. The result makes it late at once, and ends it.
func (s slowWriter) stageK() (end func(late time.Duration) error) {
	var waited time.Duration
	var staged object.Staged
	s.do(s.t, s.n, func(c *session) (err error) {
		const size = record.MaxBlobSize + 1
		w := object.Write{Bucket: "b", Key: "k", Body: blob.From(bytes.NewReader(make([]byte, size))), Size: size}
		staged, err = c.For(access.Caller{Waited: func() time.Duration { return waited }}).Stage(w)
		return err
	})
	return func(late time.Duration) error {
		waited = late
		return s.try(s.n, func(*session) error {
			defer staged.Close()
			_, err := staged.Commit(record.Meta{ETag: "copy"})
			return err
		})
	}
}

// A server learns that it has kept a body waiting only when it reads on. By then it is too late to hold the turn.
func TestALongPutThatTurnsLateAtOnceOutlastsSwapsWithoutPause(t *testing.T) {
	s, swaps := newSlowWriter(t), 0
	s.on(s.nonOwners()[1], func(c *session) {
		for {
			if saveK("swap", ifAnything)(c) == nil {
				swaps++
			}
		}
	})
	s.runBusily(coord.Prompt/4, &swaps)
	end := s.stageK()
	s.runBusily(2*coord.Prompt, &swaps)
	known.Bug(t, only(t, coord.ErrLate, end(coord.Prompt)))
}

func TestALongPutThatTurnsLateAtOnceOutlastsAHandover(t *testing.T) {
	for _, late := range []time.Duration{coord.Prompt, time.Hour} { // the second is longer than the owners have had their floor
		s := newSlowWriter(t)
		end := s.stageK()
		s.do(t, s.nodes[0], putOf("b", "other", -1))
		s.handOverAndForget()
		succeeds(t, end(late))
	}
}

// The keeper sees a swap on one owner. That swap then loses to a plain save with a lower ballot.
func TestAnAbandonedLongCopyUndoesNoSaveBelowASwapThatLost(t *testing.T) {
	s := newSlowWriter(t)
	owners := s.config.Route(1).Last().Owners
	a, b, c := s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
	saver, swapper := s.nonOwners()[1], s.nonOwners()[2]
	await := func(n *node, etag string) {
		key := record.Key{Bucket: s.config.Route(1).Span.Bucket, Name: "k"}
		s.awaitOrFail(t, etag, func() bool { return s.recordOf(n.store, key).Meta.ETag == etag })
	}
	s.do(t, saver, saveK("first", nil))
	end := s.copyK()
	s.Run(2 * coord.Prompt)

	blocked := []requests{repairs(), commits().from(saver).notTo(a), commits().from(swapper).notTo(c),
		queries().from(swapper, s.n).to(a)}
	s.net.Meddle = func(p *world.Packet) {
		p.Reset = slices.ContainsFunc(blocked, func(r requests) bool { return r(p) })
	}
	var saved error
	ended := false
	s.on(saver, func(c *session) { saved, ended = saveK("plain", nil)(c), true })
	await(a, "plain")
	s.on(swapper, func(c *session) { _ = saveK("lost", ifAnything)(c) }) // its server dies
	await(c, "lost")
	s.kill(swapper)
	resume := s.pause(saver.process)
	s.Run(coord.Prompt / 2)

	blocked = []requests{repairs(), queries().from(s.n), queries().from(b).to(c)}
	s.do(t, b, saveK("swap", ifAnything))
	blocked = nil
	resume()
	s.Run(coord.Prompt)
	succeeds(t, s.undoneBy(end))
	s.awaitOrFail(t, "the save's end", func() bool { return ended }) // on some seeds that takes a second
	succeeds(t, saved)
}

// The floor passes a delete, and the owners forget it, between two answers to the keeper.
// How soon they forget depends on where in their round of work the window opens.
func TestAnAbandonedLongCopyUndoesNoDeleteThatIsForgottenAtOnce(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += time.Second / 8 {
		s := newSlowWriterWithGrace(t, time.Millisecond)
		route := func() *config.Route { return s.config.Route(1) }
		deleter, key := s.node(route().Last().Owners[0]), record.Key{Bucket: route().Span.Bucket, Name: "k"}
		s.commandAndRun(t, time.Second, func(c *admin.Client) error {
			_, err := c.Move(api.Move{Bucket: "b", In: 3*time.Second + phase})
			return err
		})
		s.Run(route().Last().Start.Std().Sub(s.Now()) - coord.Prompt - 50*ms)
		end := s.copyK()
		s.Run(coord.Prompt + 20*ms)
		resume := s.pause(s.n.process)
		s.do(t, deleter, putOf("b", "k", -1))
		s.awaitOrFail(t, "forgetting", func() bool {
			return !slices.ContainsFunc(route().Last().Owners[:], func(id config.ServerID) bool {
				return id != s.n.id && !s.recordOf(s.node(id).store, key).Ballot.IsZero()
			})
		})
		resume()
		s.Run(coord.Prompt)
		succeeds(t, s.undoneBy(end))
	}
}
