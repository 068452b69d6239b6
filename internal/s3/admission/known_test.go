package admission_test

import (
	"fmt"
	"testing"

	"baton.example/baton/internal/check/known"
)

// A download's size is not known at its turn, so a whole crowd of them starts before it is seen to be a surge.
func TestAFloodHarmsNoOtherBucketInItsFirstSecond(t *testing.T) {
	s, others, flood := newServer(t), reads(0, 100), reads(1000, 1)
	flood.more = 9
	s.offer(others, 0.1)
	s.run(10 * second)
	calm := others.wait(0.99)
	s.crowd(flood, 32)
	s.measure(second, others)
	var broken error
	if others.wait(0.99) > 2*calm {
		broken = fmt.Errorf("the others' p99 has risen from %v to %v", calm, others.wait(0.99))
	}
	known.Bug(t, broken)
}
