package holder

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/store/pieces"
)

// The store empties a disk from when it opens. So it may be done before the holder next looks, as when a boot waits for the controller.
func TestADiskThatIsRetiredBetweenTwoLooksIsNoLoss(t *testing.T) {
	r, a, b, c := newRig(t)
	second := r.createGroup(a, b, c)
	for range 3 {
		r.put(a, b, c)
		r.putIn(second, a, b, c)
	}
	r.wait(aWhile)
	earlier := a.holder
	if earlier.Pieces.Disks()[1].Used == 0 {
		t.Fatal("the further disk has no pieces")
	}
	a.holder = nil
	var err error
	a.process.Do(time.Minute, func() {
		earlier.Tasks.Stop()
		err = earlier.Pieces.Retire("1", true)
	})
	r.must(err)
	r.within(time.Minute, "retiring", func() bool { return errors.Is(earlier.Pieces.Disks()[1].Err, pieces.ErrRetired) })

	later, err := Open(earlier.Options)
	r.must(err)
	for _, p := range later.Progress(true) {
		if !p.Whole || p.Pieces != 3 {
			t.Errorf("faults: it reports %+v", p)
		}
	}
}
