package sim

import (
	"errors"
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

func TestAKeyThatMayNotDestroyEndsOnlyItsOwnUploads(t *testing.T) {
	s := newUnversionedScene(t)
	key := s.makeKey(t, api.CreateKey{Name: "app", Write: []string{"b"}, NoDestroy: true})
	var u record.Upload
	begin := func(c *session) (err error) { u, err = sendK(c); return err }
	abort := func(c *session) error { return c.Abort("b", u) }
	complete := func(c *session) error { return completeK(c, u, "x") }
	resume := func(c *session) error { _, err := c.Resume("b", u); return err }
	asKey := func(what string, call func(*session) error, want error) {
		t.Helper()
		if err := s.try(s.n, func(c *session) error { return call(c.As(key)) }); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", what, err, want)
		}
	}
	asKey("an upload without versions", begin, access.ErrNoDestroy)
	s.do(t, s.n, begin)
	asKey("a part without versions", resume, access.ErrNoDestroy)
	s.enable()
	asKey("another's Abort", abort, access.ErrNoDestroy)
	asKey("another's Complete", complete, access.ErrNoDestroy)
	s.do(t, s.n, complete)
	for _, end := range []func(*session) error{abort, complete} {
		asKey("its upload", begin, nil)
		asKey("the end of its upload", end, nil)
	}
	s.expect("x x")
}
