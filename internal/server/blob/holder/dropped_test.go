package holder

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// A's stored inventory still shows a group that A has dropped. It cannot have moved to a disk that was out of use already.
func TestADiskThatWasOutOfUseIsNotAwaitedForADroppedGroup(t *testing.T) {
	for name, takeOut := range map[string]func(*rig, *server){
		"retired": func(r *rig, a *server) {
			r.expect(wire.OK, a, wire.Request{Retire: &wire.Retire{Dir: "1", Begin: true}})
			r.within(time.Minute, "retiring", func() bool { return len(a.holder.Disks()) == 1 })
		},
		"missing": func(r *rig, a *server) {
			a.absent[a.disks[1]] = true
			r.boot(a)
			r.wait(time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a := newRigWithAGroupOnEachDisk(t)
			b, heir := r.servers[1], r.servers[3]
			takeOut(r, a)
			r.wait(aWhile)
			a.holder.stock.nextSave = a.process.Elapsed() + time.Hour // no periodic save happens to come in time
			r.move(heir)
			r.within(time.Minute, "dropping", func() bool { return !slices.Contains(a.holder.Pieces.Groups(), 1) })
			r.wait(aWhile)
			r.kill(a)
			r.move(a)
			r.wipe(b)
			a.absent[a.disks[1]] = true
			r.boot(a)
			r.boot(b)
			for range 2 { // while the disk is away, and once it is back
				r.wait(time.Minute)
				r.checkCopies(config.Copies)
				if faults := r.group().Faults(); len(faults) > 0 {
					t.Errorf("faults: every holder has every blob, and the group waits for a salvage, with the faults %v", faults)
				}
				clear(a.absent)
				r.boot(a)
			}
		})
	}
}
