package holder

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// Nothing shows that the blank disks, which are now away, have acknowledged no blob.
func TestAGroupCompletesOnceItsHoldersHaveLeftTheirBlankDisks(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	r.wait(aWhile)
	own := []server{{disks: a.disks, inventory: a.inventory}, {disks: b.disks, inventory: b.inventory}, {disks: c.disks, inventory: c.inventory}}
	for _, s := range r.servers[:3] {
		r.wipe(s)
		r.boot(s)
	}
	r.wait(aWhile)
	for i, s := range r.servers[:3] {
		s.disks, s.inventory, s.wiped = own[i].disks, own[i].inventory, true
		r.boot(s)
	}
	r.wait(time.Minute)
	r.checkCopies(3)
	var broken error
	if g := r.group(); !g.IsComplete() {
		broken = fmt.Errorf("every holder has every blob, and the group waits for a salvage, with the faults %v", g.Faults())
	}
	known.Bug(t, broken)
}

// A coder's cursor passes a page only once every copy on it has been coded.
func TestABlobThatNoHolderCanReadHoldsUpNoCoding(t *testing.T) {
	r := newWideRig(t, 3, 3)
	unreadable := r.save(1)
	for slot := range config.Copies {
		r.diskOf(r.holder(slot)).FailReadsOf(unreadable.Data.Bytes()[:32])
	}
	r.save(2 * smallPage)
	r.codeAfter(time.Second)
	r.wait(ample) // the shards of those blobs now fill the page
	last := r.save(1)
	r.wait(ample + 3*codersPatience)
	var broken error
	if r.has(r.coder(), last) {
		broken = errors.New("a later blob, which every holder can read, is still in copies")
	}
	known.Bug(t, broken)
}

// A's stored inventory still shows a group that A has dropped. With a disk missing, A takes the group to have moved there.
// Nobody awaits a retired disk, so the disk's return does not end that loss.
func TestARetiredDiskThatIsLateLeavesNoFaultOnceItIsBack(t *testing.T) {
	faultsAfter := func(inventoryLags bool) []config.ServerID {
		r, a := newRigWithAGroupOnEachDisk(t)
		b, heir := r.servers[1], r.servers[3]
		r.expect(wire.OK, a, wire.Request{Retire: &wire.Retire{Dir: "1", Begin: true}})
		r.within(time.Minute, "retiring", func() bool { return len(a.holder.Disks()) == 1 })
		r.wait(aWhile)
		if inventoryLags {
			a.holder.stock.nextSave = a.process.Elapsed() + time.Hour // no periodic save happens to come in time
		}
		r.move(heir)
		r.within(time.Minute, "dropping", func() bool { return !slices.Contains(a.holder.Pieces.Groups(), 1) })
		r.wait(aWhile)
		r.kill(a)
		r.move(a)
		r.wipe(b)
		a.absent[a.disks[1]] = true
		r.boot(a)
		r.boot(b)
		r.wait(aWhile)
		clear(a.absent)
		r.boot(a)
		r.wait(time.Minute)
		r.checkCopies(config.Copies)
		return r.group().Faults()
	}
	if faults := faultsAfter(false); len(faults) > 0 {
		t.Fatalf("with a current inventory, the group keeps the faults %v", faults)
	}
	var broken error
	if faults := faultsAfter(true); len(faults) > 0 {
		broken = fmt.Errorf("every holder has every blob, and the group waits for a salvage, with the faults %v", faults)
	}
	known.Bug(t, broken)
}
