package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// The two see just what they would if all other machines had died. They must then serve their route.
func TestSalvagedServersThatAreLeftRunningServeNoDeletedFile(t *testing.T) {
	s := newRestorable(t, 6)
	owners := s.config.Route(1).Last().Owners
	a, b, survivor := s.node(owners[0]), s.node(owners[1]), s.node(owners[2])
	s.do(t, survivor, putOf("b", "small", 10))
	s.cutApart(a, b)
	s.Run(time.Minute)
	s.order(func(c *admin.Client) error {
		_, err := c.Salvage(api.Salvage{Servers: []string{a.name, b.name}, Confirm: true})
		return err
	})
	s.Run(time.Minute)
	s.do(t, survivor, putOf("b", "small", -1))
	var broken error
	switch err := s.try(a, getOf("b", "small")); {
	case err == nil:
		broken = errors.New("a salvaged server serves the root's key a file that has been deleted")
	case !errors.Is(err, coord.ErrUnavailable) && !errors.Is(err, object.ErrNoSuchKey):
		t.Fatal(err)
	}
	known.Bug(t, broken)
}
