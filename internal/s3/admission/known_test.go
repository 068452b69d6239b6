package admission

import (
	"fmt"
	"slices"
	"testing"

	"baton.example/baton/internal/check/known"
)

func TestAFloodHarmsNoOtherBucketInItsFirstSecond(t *testing.T) {
	noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.1)
	m := newModel(noisy, quiet)
	p98 := func() float64 {
		slices.Sort(quiet.waits)
		return quiet.waits[len(quiet.waits)*98/100].Seconds()
	}
	m.run(3 * second)
	alone := p98()
	noisy.clients = 3000
	m.run(second)
	var broken error
	if rise := p98() / alone; rise > harm {
		broken = fmt.Errorf("the others' p98 has risen %.1f times", rise)
	}
	known.Bug(t, broken)
}
