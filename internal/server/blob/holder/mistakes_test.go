package holder

import (
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
)

// Each of these scripts loses a copy if one rule is broken. The simulator's table of scripted mutants breaks them.

func TestACopyThatIsSyncedAfterItsEpochIsNotAcknowledged(t *testing.T) {
	r, a, b, _ := newRig(t)
	r.setSyncTime(slowSync, a, b)
	r.send(r.newBlob(1, 100), r.group().Epoch, a, b)
	r.wait(10 * ms)
	r.move(r.servers[3:6]...)
	r.within(slowSync/4, "completing during the sync", func() bool { return r.group().IsComplete() })
	r.cutOff(a, b)
	r.wait(3 * slowSync)
	r.finish()
}

// cutOff keeps servers from handing anything back. Nobody may count on that from one that is no member, and so may be destroyed.
func (r *rig) cutOff(servers ...*server) {
	for _, s := range servers {
		r.block(from(s, everything))
	}
}

func TestAMemberThatIsBehindAnswersNoComparison(t *testing.T) {
	r, a, b, _ := newRig(t)
	old := r.group().Epoch
	a.stale, b.stale = true, true
	r.move(r.servers[3:6]...)
	r.wait(aWhile)
	late := r.newBlob(1, 100)
	r.send(late, old, a, b)
	r.within(aWhile, "a put under the old epoch", late.acknowledged)
	a.stale, b.stale = false, false
	r.finish()
}

// The writer has one acknowledgement when that disk goes. The second must not count with it.
func TestALostDiskBeginsAnEpoch(t *testing.T) {
	for name, lose := range map[string]func(r *rig, a *server){
		"while its server is down": func(r *rig, a *server) {
			r.wipe(a)
			r.boot(a)
		},
		"while its server runs": (*rig).failDisk,
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, _ := newRig(t)
			r.block(announcements)
			epoch, staged := r.group().Epoch, r.put(a)
			lose(r, a)
			r.wait(aWhile)
			r.awaitComplete()
			r.send(staged, epoch, b)
			r.wait(aWhile)
			r.checkCopies(2)
		})
	}
}

// failDisk fails the disk on which a member of group 1 has it.
func (r *rig) failDisk(s *server) {
	r.t.Helper()
	r.diskOf(s).FailSync()
	r.expect(wire.NotReady, s, r.newBlob(1, 100).under(r.group().Epoch))
}

// The new holders lose power as soon as the epoch is complete, and the old ones are gone by then.
func TestOnlySyncedCopiesFinishAnEpoch(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	heirs := r.servers[3:6]
	r.setSyncTime(slowSync, heirs...)
	r.move(heirs...)
	r.awaitComplete()
	r.destroyOthers()
	r.setSyncTime(ms, heirs...)
	for _, s := range heirs {
		r.kill(s)
		s.disks = []*disk.Mem{s.disks[0].Synced(r.Rand), s.disks[1].Synced(r.Rand)}
	}
	for _, s := range heirs {
		r.boot(s)
	}
	r.finish()
}

func TestAMemberShowsACopyOnlyOnceItIsSynced(t *testing.T) {
	r, a, _, _ := newRig(t)
	r.setSyncTime(slowSync, a)
	syncing := r.newBlob(1, 100)
	r.send(syncing, r.group().Epoch, a)
	r.wait(slowSync / 4)
	compare := wire.Request{Compare: &wire.Compare{Group: 1, Epoch: r.group().Epoch}}
	if shown := r.expect(wire.OK, a, compare).Arrivals.Blobs; len(shown) > 0 || len(syncing.acks) > 0 {
		t.Fatalf("unsynced: it shows %d pieces and has acknowledged %d", len(shown), len(syncing.acks))
	}
	r.wait(slowSync)
	if shown := r.expect(wire.OK, a, compare).Arrivals.Blobs; len(shown) != 1 {
		t.Fatalf("it shows %d pieces after the sync", len(shown))
	}
}

func TestTheOnlyCopiesMayBeTwoEpochsBack(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	lift := r.block(fetches)
	r.move(r.servers[3:6]...)
	r.cutOff(a, b, c)
	r.wait(time.Second)
	r.move(r.servers[6:9]...)
	r.wait(aWhile)
	lift()
	r.finish()
}

func TestTheOnlyCopyMayBeOnTheMemberThatDoesNotAnswer(t *testing.T) {
	r, a, b, _ := newRig(t)
	r.block(announcements)
	r.put(a, b)
	lift := r.block(to(a, everything))
	r.replace(b, r.servers[3])
	r.move(r.servers[4])
	r.cutOff(a)
	r.wait(aWhile)
	lift()
	r.finish()
}

func TestAFailedFetchIsNeverSkipped(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3*smallPage, a, b, c)
	lift := r.block(fetches)
	r.move(r.servers[3:6]...)
	r.cutOff(a, b, c)
	r.wait(aWhile)
	lift()
	r.finish()
}

// D has read C to its end, and C has told D that it lacks the blob. The blob then goes from A to C, and A's copy turns
// out to be damaged, all before D's question reaches A.
func TestAPieceThatMovesBetweenAnswersIsFound(t *testing.T) {
	r, a, b, c := newRig(t)
	d := r.servers[3]
	r.block(announcements)
	moving := r.put(a, b)
	liftC := r.block(from(c, comparisons))
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		if p.Reply == nil && from(d, to(a, shows))(p) {
			p.Delay += compareTimeout - 100*ms
		}
	}
	r.replace(b, d)
	r.within(aWhile, "D's question", func() bool { return r.count(from(d, shows)) > 0 })
	r.wait(100 * ms)
	liftC()
	r.within(time.Second, "C's fetch", func() bool { return c.holder.Stats().FetchedPieces == 1 })
	liftA := r.block(from(a, fetches))
	r.rot(a, moving)
	r.expect(wire.Absent, a, getCopy(moving))
	r.wait(aWhile)
	liftA()
	r.finish()
}

// A goes back to an old disk, on which new pieces get the places in the order of arrival that C has read past.
func TestACursorIsVoidOnceItsMemberHasGoneBack(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(2, a, b, c)
	backup, inventory := []*disk.Mem{a.disks[0].Synced(r.Rand), a.disks[1].Synced(r.Rand)}, a.inventory
	r.fill(smallPage, a, b, c)
	r.wait(aWhile)
	lift := r.block(from(c, everything))
	liftA := r.block(from(a, fetches))
	r.cutPower(a)
	a.disks, a.inventory = backup, inventory // so nobody notices
	r.boot(a)
	late := r.put(a, b)
	d := r.servers[3]
	liftD := r.block(from(d, fetches))
	r.replace(b, d)
	lift()
	r.within(aWhile, "finishing", func() bool { return c.reports[1].Finished == r.group().Epoch })
	if !r.has(c, late) {
		t.Fatal("copies: a holder has finished without a blob")
	}
	liftA()
	liftD()
	r.finish()
}

func TestAFormerHolderKeepsItsPiecesUntilTheEpochIsComplete(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3, a, b, c)
	r.move(r.servers[3:6]...)
	r.finish()
}

// The slot comes back at once, while the drop is still on its way to the disk.
func TestASlotThatComesBackStartsAfterTheDrop(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3*smallPage, a, b, c)
	r.wait(2 * saveEvery)
	r.move(r.servers[3])
	r.setSyncTime(100*ms, a)
	r.awaitComplete()
	r.within(time.Minute, "the drop", func() bool { return strings.Contains(a.logged.String(), "dropping a group") })
	r.move(a)
	r.finish()
}

func TestADrainedServerHoldsNothing(t *testing.T) {
	r, a, b, c := newRig(t)
	stored := r.put(a, b, c)
	r.move(r.servers[3:6]...)
	r.awaitComplete()
	r.wait(time.Second)
	for _, s := range []*server{a, b, c} {
		r.expect(wire.Absent, s, wire.Request{GetCopy: &wire.GetCopy{Blob: stored.ID, To: 1}})
		r.boot(s)
		if groups := s.holder.Pieces.Groups(); len(groups) > 0 {
			t.Errorf("%s keeps the groups %v", s.name, groups)
		}
	}
	r.finish()
}
