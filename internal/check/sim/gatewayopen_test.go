package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
)

// The body takes over a second from the gateway to the server, each time. It goes with a reservation, and then with a date.
func TestAnUploadOverASlowLinkOutlastsChangesOfTags(t *testing.T) {
	s := newSlowWriter(t)
	caller := s.arrive(s.n, nil)
	caller.Dated = true
	reserved := s.reserveLongAgo(false)
	s.do(t, s.nonOwners()[1], tagging(record.VersionRef{}, "a=b"))
	err := only(t, coord.ErrReservationExpired, s.try(s.n, writeK(reserved)))
	if err != nil {
		err = only(t, coord.ErrLate, s.tryFor(s.n, caller, writeK(object.Write{})))
	}
	known.Bug(t, err)
}

// It has looked at its keys in time, and is late when it gets to this one.
func TestASlowDeleteObjectsDeletesAKeyThatIsSavedMeanwhile(t *testing.T) {
	s := newVersionScene(t)
	s.save("first")
	caller := s.arrive(s.n, nil)
	caller.Dated = true // as through a gateway
	w := object.Write{Bucket: "b", Key: "k"}
	s.do(t, s.n, func(c *session) (err error) {
		w.Place, err = c.Service.TakePlace(caller, "b", "k", coord.PassRivals)
		return err
	})
	deleteAfter := func(wait time.Duration) error {
		s.Run(wait)
		s.save("meanwhile")
		return s.tryFor(s.n, caller, func(c *session) error { _, err := c.Write(w); return err })
	}
	succeeds(t, deleteAfter(coord.Prompt))
	known.Bug(t, only(t, coord.ErrLate, deleteAfter(coord.Lenient)))
}

// Its server pauses between the claim and the write. Nothing shows afterwards whether the save has replaced its file.
func TestAConditionalCompleteThatPausesBesideASaveLearnsItsOutcome(t *testing.T) {
	s := newLateScene(t)
	held, ended := false, false
	lift := s.block(func(p *world.Packet) bool {
		q := p.Request.Query
		writes := p.From == s.late.name && q != nil && q.Key.Name == s.u.File && q.Intent != wire.Look && q.Intent != wire.Propose
		held = held || writes
		return writes
	})
	var outcome error
	s.on(s.late, func(c *session) {
		_, outcome = c.Complete(upload.Completion{Bucket: filesBucket, Upload: s.u.Upload, ETag: "file", If: ifAnything,
			Assemble: func(_ []record.Header, stored []upload.Part) ([]record.Part, record.Meta, error) {
				return []record.Part{stored[0].Part}, record.Meta{ETag: "file"}, nil
			}})
		ended = true
	})
	s.until("the Complete's write", func() bool { return held })
	s.wait(2 * time.Second)
	s.do(t, s.nodes[0], putOf(filesBucket, s.u.File, 1))
	s.wait(aWhile)
	_ = s.try(s.nodes[0], sendPartOf(s.u, "more", nil)) // which settles the claim, unless an owner has
	lift()
	s.until("the Complete's answer", func() bool { return ended })
	known.Bug(t, only(t, coord.ErrIndeterminate, outcome))
}

// The first save has got no reservation in time, so it takes a ballot by a round, above the one that the second has reserved.
func TestASaveInAGatewaysBacklogOutlastsTheLateOneBeforeIt(t *testing.T) {
	s := newSlowWriter(t)
	first := s.arrive(s.n, nil)
	s.Run(2 * time.Second)
	second := s.arrive(s.n, nil)
	first.Dated, second.Dated = true, true
	var reserved coord.Reservation
	s.do(t, s.n, func(c *session) (err error) {
		reserved, err = c.Reserve("b", "k")
		return err
	})
	s.Run(2 * time.Second)
	succeeds(t, s.tryFor(s.n, first, writeK(object.Write{})))
	err := only(t, coord.ErrReservationExpired, s.try(s.n, writeK(object.Write{Reserved: &reserved})))
	if err != nil {
		err = only(t, coord.ErrLate, s.tryFor(s.n, second, writeK(object.Write{})))
	}
	known.Bug(t, err)
}
