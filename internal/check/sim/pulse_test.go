package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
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

// One owner alone has heard of a ballot from a clock that was ahead. The copy's look asks that owner, and the delete
// does not. So the delete's ballot is below the copy's ceiling, as if it had been announced before the look.
func TestAnAbandonedLongCopyUndoesNoDeleteBelowAStrayBallot(t *testing.T) {
	s := newSlowWriter(t)
	owners := s.config.Route(1).Last().Owners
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

	end := s.copyK()
	s.Run(2 * coord.Prompt)
	s.do(t, deleter, putOf("b", "k", -1))
	s.Run(coord.Prompt)
	known.Bug(t, s.undoneBy(end))
}

// The swaps push the plain save out of the lineage between two queries of the pulse.
func TestAnAbandonedLongCopyUndoesNoSaveBeneathManySwaps(t *testing.T) {
	s := newSlowWriter(t)
	end := s.copyK()
	s.Run(2 * coord.Prompt)
	held := true
	s.net.Meddle = func(p *world.Packet) { p.Reset = held && p.Reply == nil && queries().from(s.n)(p) }
	s.do(t, s.nonOwners()[1], func(c *session) error {
		err := saveK("plain", nil)(c)
		for i := range 16 {
			err = errors.Join(err, saveK(fmt.Sprint(i), ifAnything)(c))
		}
		return err
	})
	held = false
	s.Run(coord.Prompt)
	known.Bug(t, s.undoneBy(end))
}
