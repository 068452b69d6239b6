package sim

import (
	"fmt"
	"testing"

	"github.com/cespare/xxhash/v2"

	"baton.example/baton/internal/server/coord"
)

// twinOf returns another name that has the same set in an owner's changeTimes.
func twinOf(name string) string {
	const slots = 1 << 17
	for i := 0; ; i++ {
		if twin := fmt.Sprint(name, i); xxhash.Sum64String(twin)%slots == xxhash.Sum64String(name)%slots {
			return twin
		}
	}
}

// A server whose cores are full holds up all its uploads.
func TestAnUploadThatWasHeldUpIsNotRefusedForTheSaveOfAnotherKey(t *testing.T) {
	heldUpBeside := func(other string) error {
		s := newSlowWriter(t)
		s.do(t, s.n, saveK("first", nil))
		caller := s.arrive(s.n, nil)
		s.Run(3 * coord.Lenient)
		s.do(t, s.n, putOf("b", other, 1))
		return s.tryFor(s.n, caller, saveK("late", nil))
	}
	succeeds(t, heldUpBeside("another"))
	succeeds(t, heldUpBeside(twinOf("k")))
}
