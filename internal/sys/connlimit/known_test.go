package connlimit

import (
	"errors"
	"fmt"
	"testing"

	"baton.example/baton/internal/check/known"
)

// A caller is a key, and nothing says which keys are one team's.
func TestNoTeamKeepsEveryConnection(t *testing.T) {
	s := newSeats(1600)
	for key := range 4 {
		for s.keep(new(seat), fmt.Sprint("one team's key ", key)) {
		}
	}
	var broken error
	if s.kept.connections >= s.limit.connections {
		broken = errors.New("four keys keep every connection")
	}
	known.Bug(t, broken)
}

// A server refuses a call that is not kept, and a full gateway cuts it. Left in the backlog, it would only have waited.
func TestManyEqualCallersAreAllKept(t *testing.T) {
	const limit, keys = 1024, 40
	s := newSeats(limit)
	var broken error
	for n := range limit {
		if !s.keep(new(seat), fmt.Sprint("key ", n%keys)) {
			broken = fmt.Errorf("a key with one in %d of the connections is over its share", keys)
		}
	}
	known.Bug(t, broken)
}
