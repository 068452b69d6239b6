package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/server/coord"
)

// Each write would make room for the next, but they want more at once than the room and the garbage.
func TestABurstOfOverwritesOnCrowdedDisksIsTakenInTurn(t *testing.T) {
	const writers, spare = 20, 4
	s := smallDisks(t)
	for files := 0; s.try(s.nodes[0], putOf("b", fmt.Sprint(files), roomFile)) == nil; {
		files++
	}
	for i := range spare {
		s.do(t, s.nodes[0], putOf("b", fmt.Sprint(writers+i), -1))
	}
	s.Run(10 * time.Second)
	var refusal error
	running := writers
	for w := range writers {
		s.on(s.nodes[w%len(s.nodes)], func(co *session) {
			err := putOf("b", fmt.Sprint(w), roomFile)(co)
			refusal = cmp.Or(refusal, err)
			running--
		})
	}
	s.awaitOrFail(t, "the writes", func() bool { return running == 0 })
	known.Bug(t, only(t, coord.ErrFull, refusal))
}
