package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestACallWaitsOutAShortCutFromTwoOwners(t *testing.T) {
	s, a, b, c := trio(t)
	until, pair := s.Elapsed()+8*time.Second, []*node{a, b}
	s.net.Meddle = func(p *world.Packet) {
		cut := p.From == c.name && named(pair, p.To) || p.To == c.name && named(pair, p.From)
		p.Lost = p.Lost || cut && s.Elapsed() < until
	}
	s.wait(4 * time.Second)
	err := s.try(c, getOf(filesBucket, "absent"))
	if errors.Is(err, object.ErrNoSuchKey) {
		err = nil
	}
	known.Bug(t, only(t, coord.ErrUnavailable, err))
}

func TestALateCallOnABucketWithNoRivalSucceeds(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	s.Run(aWhile)
	n := s.nodes[0]
	caller := s.arrive(n, nil)
	s.Run(3 * time.Second)
	known.Bug(t, only(t, coord.ErrLate, s.tryFor(n, caller, setCORSOfB("https://app.test"))))
}
