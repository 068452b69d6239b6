package assert_test

import (
	"testing"

	"baton.example/baton/internal/sys/assert"
)

func TestBrokenInvariantPanicsWithItsValues(t *testing.T) {
	defer func() {
		if got, want := recover(), "broken invariant: mark 7 <= floor 5"; got != want {
			t.Errorf("got %v, want %q", got, want)
		}
	}()
	assert.That(false, "mark %d <= floor %d", 7, 5)
}

func TestInvariantThatHoldsAllocatesNothing(t *testing.T) {
	n := uint64(1 << 40)
	allocations := testing.AllocsPerRun(100, func() {
		n++
		assert.That(n > 0, "%d follows %d", n, n-1)
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}
