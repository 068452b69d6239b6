package holder

import (
	"errors"
	"slices"
	"testing"

	"baton.example/baton/internal/check/known"
)

// The inventory lags by a second, so it says nothing of the last write.
func TestADiskThatGoesBackByUnderASecondIsAFault(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	r.wait(aWhile)
	r.kill(c)
	home := slices.Index(a.disks, r.diskOf(a))
	old := a.disks[home].Synced(r.Rand)
	r.put(a, b)
	r.kill(b)
	r.kill(a)
	a.disks[home] = old
	r.boot(a)
	r.wait(aWhile)
	var broken error
	if len(r.group().Faults()) == 0 {
		broken = errors.New("a holder has lost an acknowledged blob, and counts as whole")
	}
	known.Bug(t, broken)
}

func TestADrainLongAfterASalvageWaitsForNoReleasedBlob(t *testing.T) {
	r, a, b, c := newRig(t)
	r.salvagedWithout(a, b, c)
	released := r.put(r.servers[3:6]...)
	r.wait(aWhile)
	leaver := r.giveUp(1)[0]
	wideRig{rig: r}.release(released, slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s == leaver })...)
	released.undecided = true
	r.boot(leaver)
	r.wait(aWhile)
	var broken error
	if leaver.holder.HasStrays() {
		broken = errors.New("a drain would wait until the next renewal")
	}
	known.Bug(t, broken)
}
