package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

// No window is renewed, so the sweep can decide nothing.
func TestAVersionThatGoesWhileItIsCurrentFreesItsBytes(t *testing.T) {
	s := newVersionScene(t)
	var kept, older, current record.VersionRef
	for _, made := range []*record.VersionRef{&kept, &older, &current} {
		s.do(t, s.n, saving("k", "blob", record.InlineLimit+1, made))
	}
	s.do(t, s.other, removing(older)) // so that the head's origin is no longer its version's id
	s.do(t, s.other, removing(current))
	s.setMode(record.Suspended)
	for range 3 {
		s.do(t, s.n, saving("k", "null", record.InlineLimit+1, nil))
	}
	s.Run(time.Minute)
	succeeds(t, s.noGarbage())
	s.do(t, s.other, reading(kept))
	s.do(t, s.other, reading(record.VersionRef{Null: true}))
}
