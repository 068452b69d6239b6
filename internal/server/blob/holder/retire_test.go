package holder

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/pieces"
)

func newRigWithAGroupOnEachDisk(t *testing.T) (*rig, *server) {
	r, a, b, c := newRig(t)
	second := r.createGroup(a, b, c)
	for range 3 {
		r.put(a, b, c)
		r.putIn(second, a, b, c)
	}
	r.wait(aWhile)
	if a.holder.Pieces.Disks()[1].Used == 0 {
		t.Fatal("the further disk has no pieces")
	}
	return r, a
}

func expectWhole(t *testing.T, h *Holder) {
	t.Helper()
	for _, p := range h.Progress(true) {
		if !p.Whole || p.Pieces != 3 {
			t.Errorf("faults: it reports %+v", p)
		}
	}
}

// The store empties a disk from when it opens. So it may be done before the holder next looks, as when a boot waits for the controller.
func TestADiskThatIsRetiredBetweenTwoLooksIsNoLoss(t *testing.T) {
	r, a := newRigWithAGroupOnEachDisk(t)
	earlier := a.holder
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
	expectWhole(t, later)
}

func TestARetiredDiskMayBeDestroyedAtOnce(t *testing.T) {
	r, a := newRigWithAGroupOnEachDisk(t)
	a.holder.stock.nextSave = a.process.Elapsed() + time.Hour // no periodic save happens to come in time
	for i := 0; r.expect(wire.OK, a, wire.Request{Retire: &wire.Retire{Dir: "1", Begin: true}}).Disk != nil; i++ {
		if i == 100 {
			t.Fatal("stuck: the disk is not retired")
		}
		r.wait(100 * ms)
	}
	r.cutPower(a)
	a.disks[1] = disk.NewMem(r.Rand)
	r.boot(a)
	expectWhole(t, a.holder)
	if away := a.holder.stock.Away; len(away) > 0 {
		t.Errorf("faults: a later loss would wait for the retired disk to return: %v", away)
	}
}
