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
