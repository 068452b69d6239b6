package sim

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// Clients race to swap and to delete one key while its route keeps moving. Messages are late, as on a busy machine,
// but nothing stalls. So every conditional write must learn its outcome.
func TestWithNoStallAConditionalWriteLearnsItsOutcome(t *testing.T) {
	t.Parallel()
	raceSwapsAndDeletes(t, false)
}

func TestWithNoStallAConditionalWriteThatBidsLearnsItsOutcome(t *testing.T) {
	t.Parallel()
	raceSwapsAndDeletes(t, true)
}

func raceSwapsAndDeletes(t *testing.T, bid bool) {
	s := scripted(t, 6, 3*time.Second, "b")
	s.net.Meddle = func(p *world.Packet) { p.Delay += s.Between(0, world.Pick(s.World, 0, 0, 2*ms, 15*ms)) }
	outcomes := map[string]int{}
	for _, n := range s.nodes[:4] {
		s.on(n, func(service *session) {
			for {
				env.Sleep(n.process, s.Between(0, 20*ms))
				outcomes[s.swapOrDelete(service, world.Pick(s.World, 100, record.InlineLimit+1), s.Chance(0.5), bid)]++
			}
		})
	}
	s.outside.Go(func() {
		for {
			env.Sleep(s.outside, 15*time.Second)
			if _, err := s.operator().Move(api.Move{Bucket: "b", Replace: 1 + s.IntN(3), In: 4 * time.Second}); err != nil {
				s.Fail(err)
			}
		}
	})
	length := 15 * time.Minute
	if isPlainRun() {
		length /= 10
	}
	s.Run(length)
	t.Log(outcomes)
	if s.Err() != nil || outcomes["won"] == 0 || outcomes["lost"] == 0 || outcomes["deleted"] == 0 || len(outcomes) != 3 {
		t.Errorf("want only deletes, and writes that won or lost; %v", s.Err())
	}
}

// A window opens while a conditional write's record is on its way, and a plain write is the first to commit under it.
func TestAConditionalWriteKeepsItsBallotAtABoundary(t *testing.T) {
	s := newScript(t)
	s.put()
	s.read()
	s.plan(api.Move{Replace: 3})
	writer, start := s.outsider(), s.chain().Planned[0].Start.Std()
	s.wait(start.Sub(s.Now()) - time.Second)
	letCommit := s.block(commits().from(writer))
	swap := s.beginPut(writer, true)
	s.wait(500 * ms)
	letQuery := s.block(queries().from(writer))
	s.wait(time.Second)
	plain := s.put()
	letCommit()
	letQuery()
	s.awaitOK("the conditional write", swap)
	s.mustRead(plain)
}

// A window opens after the owners have got a conditional write's record, and before two have acknowledged it.
// A plain write replaces the record, and a rival's round must then wait for the second commit.
func TestAConditionalWriteKeepsItsTurnAtABoundary(t *testing.T) {
	s := newScript(t)
	s.put()
	s.read()
	a, _, _ := s.owners()
	s.plan(api.Move{Replace: 1})
	writer, start := s.outsider(), s.chain().Planned[0].Start.Std()
	s.wait(start.Sub(s.Now()) - 700*ms)
	letCommit := s.block(commits().from(writer).notTo(a))
	swap := s.beginPut(writer, true)
	s.wait(100 * ms)
	s.read()
	s.wait(start.Sub(s.Now()) + 70*ms)
	s.put()
	s.read()
	rival := s.beginPut(a, true)
	s.wait(50 * ms)
	letCommit()
	s.awaitOK("the conditional write", swap)
	s.awaitOK("its rival", rival)
	s.mustRead(rival)
}

// swapOrDelete reads the key, replaces what it found or deletes it, and returns the outcome.
func (s *sim) swapOrDelete(service *session, size int, reserve, bid bool) string {
	found, err := service.Records.Get(coord.Named("b", "k"), false)
	if err != nil {
		return err.Error()
	}
	var meta record.Meta
	w, outcome := object.Write{Bucket: "b", Key: "k"}, "deleted"
	if !s.Chance(0.25) {
		w.Body, w.Size, outcome = blob.From(bytes.NewReader(make([]byte, size))), int64(size), "won"
		meta.ETag = fmt.Sprint(s.Steps())
		if bid {
			w.Expects = coord.Expectation{Absent: !found.Record.Live, ETag: found.Record.Meta.ETag}
		}
		w.If = func(present *record.Record) error {
			if present.Meta.ETag != found.Record.Meta.ETag {
				return object.ErrPrecondition
			}
			return nil
		}
	}
	if reserve {
		w.Reserved = new(coord.Reservation)
		if w.If == nil {
			*w.Reserved, err = service.Reserve("b", "k")
		} else {
			*w.Reserved, err = service.ReserveSwap("b", "k", w.If)
		}
	}
	if err == nil {
		_, err = s3test.Write(service.Stage, w, meta)
	}
	switch {
	case err == nil:
		return outcome
	case errors.Is(err, coord.ErrIndeterminate):
		return outcome + ": " + err.Error()
	case errors.Is(err, object.ErrPrecondition), errors.Is(err, coord.ErrConflict), errors.Is(err, coord.ErrReservationExpired):
		return "lost"
	}
	return err.Error()
}
