package sim

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// Between a gateway's two attempts at a call, another client reverses it.
func TestASecondAttemptAtACallOnABucketUndoesNothing(t *testing.T) {
	s := newSlowWriter(t)
	twice := func(name string, call, reversal func(*session) error) error {
		caller := access.Caller{Call: object.NameBucketCall(name, s.n.coord.Config())}
		succeeds(t, s.tryFor(s.n, caller, call))
		s.do(t, s.n, reversal)
		return s.tryFor(s.n, caller, call)
	}
	succeeds(t, twice("set", setCORSOfB("first"), setCORSOfB("later")))
	if rules := s.n.coord.Config().BucketNamed("b").CORS; rules[0].Origins[0] != "later" {
		t.Errorf("a setting has taken effect twice: %v", rules)
	}
	if err := twice("delete", deleteB, createB); !errors.Is(err, coord.ErrNoSuchBucket) {
		t.Fatalf("a deletion has taken effect twice: %v", err)
	}
	s.do(t, s.n, deleteB)
	succeeds(t, twice("create", createB, deleteB))
	if s.n.coord.Config().BucketNamed("b") != nil {
		t.Error("a creation has taken effect twice")
	}
}

// A gateway starts a Complete again when a swap has ended its reservation. An attempt that it has forgotten then goes
// on as far as it can before its write of the file, and a plain write comes.
func TestAForgottenAttemptAtACompleteDoesNotEndItsUpload(t *testing.T) {
	for name, early := range map[string]bool{"it arrives after the swap": false, "it reads the key before the swap": true} {
		t.Run(name, func(t *testing.T) {
			s := newLateScene(t)
			other, _, _ := s.owners()
			remove := func(condition func(*record.Record) error) {
				s.do(t, other, func(c *session) error {
					_, err := c.Write(object.Write{Bucket: filesBucket, Key: s.u.File, If: condition})
					return err
				})
			}
			mayClaim, stuck := false, false
			s.block(func(p *world.Packet) bool {
				q := p.Request.Query
				writes := p.From == s.late.name && q != nil && q.Intent != wire.Look && (!q.Ballot.IsZero() || s.isClaimed())
				held := writes && (!mayClaim || q.Key.Name == s.u.File)
				stuck = stuck || held
				return held
			})
			first := s.reserve(s.u.File, true)
			begin := func() {
				s.on(s.late, func(c *session) { _, stuck = s.completeFirst(1, first)(c), true })
				s.until("the first attempt's first write", func() bool { return stuck })
			}
			if early {
				begin()
			}
			remove(ifAnything)
			if err := s.try(other, s.completeFirst(1, first)); !errors.Is(err, coord.ErrNoAttempt) {
				t.Fatalf("the second attempt ends with %v", err)
			}
			if !early {
				begin()
			}
			mayClaim, stuck = true, false
			s.until("the first attempt's last step", func() bool { return stuck })
			remove(nil)
			if err := s.try(other, s.completeFirst(1, s.reserve(s.u.File, true))); err != nil {
				t.Errorf("the third attempt ends with %v", err)
			}
		})
	}
}

func (s *lateScene) isClaimed() bool {
	a, b, c := s.owners()
	for _, owner := range []*node{a, b, c} {
		stored := s.recordOf(owner.store, record.Key{Bucket: s.storedKey().Bucket, Name: s.u.Name()})
		if state := record.UploadStateOf(&stored); state.Claimed() {
			return true
		}
	}
	return false
}
