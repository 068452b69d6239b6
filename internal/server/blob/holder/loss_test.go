package holder

import (
	"encoding/json"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
)

// unplug restarts a server without the disk on which it has group 1. The function that it returns restarts it with that disk back.
func (r *rig) unplug(s *server) (plugIn func()) {
	d := r.diskOf(s)
	s.absent[d] = true
	r.boot(s)
	return func() {
		delete(s.absent, d)
		r.boot(s)
	}
}

func (r *rig) expectFaults(want ...*server) {
	r.t.Helper()
	r.wait(aWhile)
	var ids []config.ServerID
	for _, s := range want {
		ids = append(ids, s.id)
	}
	if got := r.group().Faults(); !slices.Equal(slices.Sorted(slices.Values(got)), ids) {
		r.t.Fatalf("faults: the group counts %v, want %v", got, ids)
	}
}

// Both servers stop at the instant of their first acknowledgement.
func TestADiskThatGoesWhileItsServerIsDownIsAFaultUntilItReturns(t *testing.T) {
	r, a, b, _ := newRig(t)
	r.put(a, b)
	r.kill(r.servers[2])
	first, second := r.unplug(a), r.unplug(b)
	r.boot(r.servers[2])
	r.expectFaults(a, b)
	meanwhile := r.put(a, b)
	r.boot(a)
	r.expectFaults(a, b)
	first()
	r.expectFaults()
	second()
	r.finish()
	if !r.has(a, meanwhile) {
		t.Error("copies: what was written meanwhile has gone")
	}
}

func TestADiskThatComesBackOlderOrWithoutItsStandInIsStillAFault(t *testing.T) {
	for name, comeBack := range map[string]func(r *rig, a *server, home int, old *disk.Mem){
		"older": func(_ *rig, a *server, home int, old *disk.Mem) { a.disks[home] = old },
		"older, after a power cut": func(r *rig, a *server, home int, old *disk.Mem) {
			r.cutPower(a)
			a.disks[home] = old
		},
		"alone": func(r *rig, a *server, home int, _ *disk.Mem) {
			r.put(a, r.servers[1])
			clear(a.absent)
			a.absent[a.disks[1-home]] = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c := newRig(t)
			r.put(a, b, c)
			home, old := slices.Index(a.disks, r.diskOf(a)), r.diskOf(a).Synced(r.Rand)
			r.put(a, b, c)
			r.wait(aWhile)
			r.unplug(a)
			r.unplug(b)
			r.expectFaults(a, b)
			comeBack(r, a, home, old)
			r.boot(a)
			r.expectFaults(a, b)
		})
	}
}

// A former holder's boot begins no epoch, and its report is late. Its empty answer must not let the holders finish.
func TestAMemberAnswersNothingUntilTheConfigShowsItsLoss(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	lift := r.block(comparisons)
	r.move(r.servers[3])
	r.wait(aWhile)
	r.controlling = false
	r.unplug(a)
	lift()
	r.boot(b) // an epoch that says nothing of the loss
	r.wait(aWhile)
	if reply := r.call(a, wire.Request{Compare: &wire.Compare{Group: 1, Epoch: r.group().Epoch}}); reply.Status != wire.NotReady {
		t.Fatalf("silence: it answered %v", reply.Status)
	}
	r.controlling = true
	r.finish()
}

func TestDisksThatAreLostOneAfterAnotherBlockNothing(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	lift := r.block(from(c, comparisons)) // so no epoch completes
	r.wipe(a)
	r.boot(a)
	r.expectFaults()
	r.unplug(b)
	r.expectFaults()
	lift()
	r.finish()
}

func TestLostRecordsAreNotHealedByADiskThatReturns(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	r.wipe(a)
	r.unplug(b)
	r.boot(a)
	r.expectFaults(a, b)
	plugIn := r.unplug(a)
	r.wait(aWhile)
	plugIn()
	r.expectFaults(a, b)
}

// The program that ran before kept no inventory.
func TestADiskThatIsLateAtTheFirstStartOfThisProgramIsAFault(t *testing.T) {
	r, a, b, _ := newRig(t)
	r.put(a, b)
	r.kill(r.servers[2])
	a.inventory, b.inventory = keeper{}, keeper{}
	plugIn := r.unplug(a)
	r.unplug(b)
	r.boot(r.servers[2])
	r.expectFaults(a, b)
	plugIn()
	r.finish()
}

// salvagedWithout has the group complete without the only disks that have a blob, on servers that never had it.
// The function that it returns brings one of those disks back.
func (r *rig) salvagedWithout(a, b, c *server) (only *blob, plugIn func()) {
	r.kill(c)
	only = r.put(a, b)
	plugIn = r.unplug(a)
	r.unplug(b)
	r.boot(c)
	r.move(r.servers[3:6]...)
	r.expectFaults(a, b)
	r.change(config.Delta{SalvageGroups: []record.GroupID{1}})
	r.awaitComplete()
	return only, plugIn
}

func TestAPieceOfASalvagedGroupStaysUntilEveryHolderHasIt(t *testing.T) {
	r, a, b, c := newRig(t)
	only, plugIn := r.salvagedWithout(a, b, c)
	lift := r.block(to(r.servers[5], everything))
	plugIn()
	r.wait(aWhile)
	if !r.has(a, only) {
		t.Fatal("copies: it was dropped before the last holder had it")
	}
	lift()
	r.wait(aWhile)
	r.checkCopies(config.Copies)
	if groups := a.holder.Pieces.Groups(); len(groups) > 0 {
		t.Errorf("it still has %v", groups)
	}
}

// The slot comes back, and its holder finishes on the strength of the piece, while the last answer to the offer is on its way.
func TestAnOfferedPieceIsNotDroppedOnceItsSlotHasComeBack(t *testing.T) {
	r, a, b, c := newRig(t)
	only, plugIn := r.salvagedWithout(a, b, c)
	last := r.servers[5]
	lift := r.block(from(a, to(last, everything)))
	plugIn()
	r.within(aWhile, "repair", func() bool { return r.has(last, only) })
	r.late = func(reply *wire.Reply) bool { return reply.From.Server == last.id && reply.Shown != nil }
	lift()
	r.within(aWhile, "the offer", func() bool { return r.delayed > 0 })
	r.wait(100 * ms) // until the other holders have answered
	r.move(a)
	r.finish()
}

// The inventory has the group on the disk that it has since left, as after a run that never got as far as booting.
func TestAGroupThatMovedToTheMissingDiskUnseenIsAFault(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	r.wait(aWhile)
	var stale inventory
	r.must(json.Unmarshal(a.inventory.value, &stale))
	stale.Shelves[0].Groups, stale.Shelves[1].Groups = stale.Shelves[1].Groups, stale.Shelves[0].Groups
	a.inventory.value, _ = json.Marshal(stale)
	plugIn := r.unplug(a)
	r.unplug(b)
	r.expectFaults(a, b)
	plugIn()
	r.finish()
}

// A has made good a disk that died long ago. The group then overflows onto another, which is late at the next start.
func TestAGroupThatIsSpreadOverALateDiskDoesNotAwaitADeadOne(t *testing.T) {
	r, a, b, c := newRig(t)
	dead := disk.NewMem(r.Rand)
	a.disks = append(a.disks, dead)
	for _, absent := range []bool{false, true} {
		a.absent[dead] = absent
		r.boot(a)
		r.wait(aWhile)
	}
	r.put(a, b, c)
	first := r.diskOf(a)
	first.SetCapacity(0)
	r.put(a, b, c)
	if r.diskOf(a) == first {
		t.Fatal("the group has not overflowed")
	}
	first.SetCapacity(1 << 30)
	plugIn := r.unplug(a)
	r.unplug(b)
	r.expectFaults(a, b)
	plugIn()
	r.expectFaults()
}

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
	if len(r.group().Faults()) == 0 {
		t.Fatal("faults: a holder has lost an acknowledged blob, and counts as whole")
	}
}

// The group is on both of A's disks. While one is away, A drops the group from the other, and then gets it again.
// The disk that returns names the part that was dropped.
func TestADiskThatNamesADroppedPartIsNoFault(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	first := r.diskOf(a)
	first.SetCapacity(0)
	r.put(a, b, c)
	first.SetCapacity(1 << 30)
	plugIn := r.unplug(a)
	for _, heir := range []*server{r.servers[3], a} {
		r.move(heir)
		r.awaitComplete()
		r.wait(aWhile)
	}
	r.kill(a)
	r.unplug(b)
	plugIn()
	if len(a.holder.stock.Losses) == 0 {
		t.Fatal("the store has missed no part")
	}
	r.expectFaults()
	r.finish()
}

func TestDisksThatFailInServiceStayFaults(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	r.wait(aWhile)
	lift := r.block(comparisons) // so that A has not made its loss good by the time of B's
	r.failDisk(a)
	r.failDisk(b)
	r.wait(aWhile)
	lift()
	r.expectFaults(a, b)
}
