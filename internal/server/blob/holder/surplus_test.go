package holder

import (
	"slices"
	"testing"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// giveUp has the group do without the holders of some slots, which are down and keep their disks.
func (r *rig) giveUp(slots ...int) (away []*server) {
	var d config.Delta
	heirs := slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return r.group().HasMember(s.id) })
	for i, slot := range slots {
		s := r.server(r.group().Holders[slot])
		r.kill(s)
		away = append(away, s)
		d.MoveSlots = append(d.MoveSlots, config.SlotMove{Group: 1, Slot: slot, To: heirs[i].id})
		d.GiveUpMembers = append(d.GiveUpMembers, config.GroupMember{Group: 1, Server: s.id})
	}
	r.change(d)
	r.awaitComplete()
	return away
}

func (r *rig) expectNoGroups(s *server) {
	r.t.Helper()
	if groups := s.holder.Pieces.Groups(); len(groups) > 0 {
		r.t.Errorf("tidy: %s still has %v", s.name, groups)
	}
}

// A blob is on A and B alone. The group completes without B, and nobody knows that A has no use of its copy.
func TestAGivenUpMemberHandsBackTheLastCopy(t *testing.T) {
	for name, ruin := range map[string]func(r *rig, a *server, write func() *blob){
		"a flipped bit": func(r *rig, a *server, write func() *blob) { r.rot(a, write()) },
		"a disk that goes back unseen": func(r *rig, a *server, write func() *blob) {
			home := slices.Index(a.disks, r.diskOf(a))
			old, inventory := a.disks[home].Synced(r.Rand), a.inventory
			write()
			r.cutPower(a)
			a.disks[home], a.inventory = old, inventory
			r.boot(a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c := newRig(t)
			r.put(a, b, c)
			r.wait(aWhile)
			r.kill(c)
			ruin(r, a, func() *blob {
				defer r.kill(b)
				return r.put(a, b)
			})
			r.boot(c)
			r.giveUp(1)
			r.boot(b)
			r.wait(aWhile)
			r.checkCopies(config.Copies)
			r.expectNoGroups(b)
		})
	}
}

func TestGivenUpMembersHandBackTheShardsThatAStripeNeeds(t *testing.T) {
	r := newWideRig(t, 3, 3)
	x := r.saveCoded(1)
	if !r.diskOf(r.holder(0)).RotIn(r.shards(x)[0].Data.Bytes()[:32]) {
		t.Fatal("there is no shard to damage")
	}
	away := r.giveUp(3, 4, 5)
	for _, s := range away {
		r.boot(s)
	}
	r.wait(2 * ample)
	r.checkTidy(true)
}

func TestAReturningMemberBringsBackNoDeadBlobAndKeepsWhatNobodyCanJudge(t *testing.T) {
	r := newWideRig(t, 3, 3)
	dead, open, coded := r.save(1), r.save(1), r.save(1)
	b := r.giveUp(1)[0]
	others := slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s == b })
	r.release(dead, others...)
	r.release(open, others...)
	open.undecided = true
	r.saveCoded(1)
	r.forgetSent()
	r.boot(b)
	r.wait(aWhile)
	if r.has(b, dead) || r.has(b, coded) || !r.has(b, open) {
		t.Errorf("copies: it has the dead blob: %v, the coded one: %v, the open one: %v", r.has(b, dead), r.has(b, coded), r.has(b, open))
	}
	if b.holder.HasStrays() {
		t.Error("a drain would wait for the proof that a released blob is dead")
	}
	open.ownersDown = true
	r.wait(aWhile)
	if !b.holder.HasStrays() {
		t.Error("a drain would let go of a piece that no holder has, and of which no owner has said a word")
	}
	open.undecided, open.ownersDown = false, false
	r.wait(aWhile)
	r.expectNoGroups(b)
	if n := r.count(func(p *world.Packet) bool { return p.Request.PutCopy != nil }); n > 0 {
		t.Errorf("it has sent %d copies that nobody needs", n)
	}
}

// B is restored from a backup, and so are the records that name its blobs.
func TestALivePieceOfADeletedGroupIsKeptAndReported(t *testing.T) {
	r, a, b, c := newRig(t)
	x, first := r.put(a, b, c), []record.GroupID{1}
	r.giveUp(1)
	r.change(config.Delta{SealGroups: first})
	r.awaitComplete()
	r.change(config.Delta{DeleteGroups: first})
	r.boot(b)
	r.wait(aWhile)
	if got := b.holder.Stranded(); !r.has(b, x) || !slices.Equal(got, []wire.GroupCode{{Group: 1}}) {
		t.Fatalf("copies: it has the blob: %v, and reports %v", r.has(b, x), got)
	}
	if !b.holder.HasStrays() {
		t.Error("a drain would let it go")
	}
	r.change(config.Delta{CreateGroups: []config.NewGroup{{Revives: 1, Holders: []config.ServerID{7, 8, 9}}}})
	r.wait(aWhile)
	r.checkCopies(config.Copies)
	r.expectNoGroups(b)
	if got := b.holder.Stranded(); len(got) > 0 {
		t.Errorf("it still reports %v", got)
	}
}

// A had a slot for copies, and now has only one for shards. It loses its disk, and finishes an epoch, though nobody has fetched its copies.
func TestAHolderIsNotHealedForASlotThatHasLeftIt(t *testing.T) {
	r := newWideRig(t, 3, 3)
	a, b := r.holder(0), r.holder(1)
	lift := r.block(fetches)
	r.put(a, b)
	r.change(config.Delta{MoveSlots: []config.SlotMove{{Group: 1, Slot: 0, To: r.spare(0).id}, {Group: 1, Slot: 3, To: a.id}}})
	r.wait(aWhile)
	r.wipe(a)
	r.boot(a)
	r.expectFaults(a)
	lift()
	r.settle()
	r.expectFaults()
}

func TestADrainLongAfterASalvageWaitsForNoReleasedBlob(t *testing.T) {
	for _, onceLost := range []bool{false, true} {
		r, a, b, c := newRig(t)
		r.salvagedWithout(a, b, c)
		if onceLost {
			r.wipe(r.servers[4])
			r.boot(r.servers[4])
			r.awaitComplete()
		}
		released := r.put(r.servers[3:6]...)
		r.wait(aWhile)
		leaver := r.giveUp(1)[0]
		wideRig{rig: r}.release(released, slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s == leaver })...)
		released.undecided = true
		r.boot(leaver)
		r.wait(aWhile)
		if leaver.holder.HasStrays() {
			t.Error("a drain would wait until the next renewal")
		}
		leaver.wiped = true
		r.boot(leaver)
		r.wait(aWhile)
		if !leaver.holder.HasStrays() {
			t.Error("a drain would let go of a backup's piece, whose record may yet come back")
		}
	}
}
