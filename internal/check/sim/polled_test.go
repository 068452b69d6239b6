package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
)

func TestADeletedNameIsForgottenWhileItIsPolled(t *testing.T) {
	const within = 80 * time.Second
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Hour, ReplaceAfter: time.Hour, EraseWithin: within}, "b")
	for _, n := range s.nodes[1:] { // so that each owner forgets at another time
		s.Run(1700 * ms)
		s.kill(n)
		s.boot(n)
		s.Run(10 * time.Second)
	}
	s.do(t, s.nodes[0], putOf("b", "k", 10))
	s.do(t, s.nodes[0], putOf("b", "k", -1))
	keeps := func(n *node) bool { return !s.recordOf(n.store, record.Key{Bucket: 1, Name: "k"}).Ballot.IsZero() }
	for deadline := s.Now().Add(within / 2); s.Now().Before(deadline); s.Run(50 * ms) {
		for _, n := range s.nodes {
			if err := s.try(n, getOf("b", "k")); !errors.Is(err, object.ErrNoSuchKey) {
				t.Fatalf("GET of the deleted file: error %v", err)
			}
		}
	}
	if slices.ContainsFunc(s.nodes, keeps) {
		t.Error("an owner still has the tombstone")
	}
}
