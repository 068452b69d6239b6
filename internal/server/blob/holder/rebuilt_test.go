package holder

import (
	"testing"
	"time"
)

// bootWithDamagedIndex restarts a server as after a run that found the index of group 1's disk damaged.
func (r *rig) bootWithDamagedIndex(s *server) {
	r.t.Helper()
	d := r.diskOf(s)
	r.kill(s)
	r.outside.Do(time.Minute, func() {
		dir, _ := d.Mount(r.outside)
		if _, err := dir.Create("rebuild"); err != nil {
			r.Fail(err)
		}
	})
	r.boot(s)
}

func TestAGroupCompletesAfterTwoHoldersHaveRebuiltTheirIndexes(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	r.wait(aWhile)
	r.controlling = false
	r.bootWithDamagedIndex(a)
	r.bootWithDamagedIndex(b)
	r.checkCopies(3)
	r.controlling = true
	r.wait(time.Minute)
	r.checkCopies(3)
	if g := r.group(); !g.IsComplete() {
		t.Fatalf("faults: every holder has every blob, and the group waits for a salvage, with the faults %v", g.Faults())
	}
}
