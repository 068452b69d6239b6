package main

import (
	"bytes"
	"encoding/gob"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// hungUntil is a network of members that have discarded what a retired secret opens. Each fails until its time.
type hungUntil map[string]time.Time

func (h hungUntil) Send(address string, _ *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	if time.Now().Before(h[address]) {
		done(wire.Fail(errors.New("its disk hangs")), nil)
		return
	}
	var status bytes.Buffer
	err := gob.NewEncoder(&status).Encode(struct{ Stale bool }{})
	done(&wire.Reply{Attachment: status.Bytes()}, err)
}

func TestAMemberThatCannotSayCountsAsOpenedByARetiredSecret(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := hungUntil{"c1": time.Now().Add(time.Hour), "c2": time.Now().Add(3 * time.Second)}
		if got := unrenewed(t.Context(), network, []string{"c1", "c2", "c3"}); !slices.Equal(got, []string{"c1"}) {
			t.Errorf("it names %v", got)
		}
	})
}
