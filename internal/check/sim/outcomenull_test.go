package sim

import (
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// A head names only the present null version, so it cannot say that an earlier one was null too.
func TestAnotherAttemptCallsAReplacedNullVersionNull(t *testing.T) {
	s := newVersionScene(t)
	s.do(t, s.other, func(c *session) error { return c.SetVersioning(access.Caller{}, "b", record.Suspended) })
	var r coord.Reservation
	s.do(t, s.other, func(c *session) (err error) {
		r, err = c.Service.Reserve(access.Caller{}, "b", "k")
		return err
	})
	var first, second record.VersionRef
	s.do(t, s.other, writeK(object.Write{Reserved: &r, Made: &first}))
	s.save("next")
	s.do(t, s.n, writeK(object.Write{Reserved: &r, Made: &second}))
	s.expect("next")
	if !first.Null {
		t.Fatalf("the first attempt has made %v", first)
	}
	if second != first {
		t.Fatalf("the second attempt says that it has made %v", second)
	}
}
