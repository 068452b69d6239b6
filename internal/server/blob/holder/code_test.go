package holder

import (
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

func TestOneCoderCodesEachOldBlobOnce(t *testing.T) {
	const count = 5 * smallPage
	r := newWideRig(t, 5, 4)
	r.codeAfter(10 * time.Second)
	r.save(count)
	r.put(r.servers[:3]...) // too small to gain
	r.wait(8 * time.Second)
	r.checkTidy(false)
	if p := r.coder().reports[1]; p.OldestCopy == 0 || p.DueBytes != 0 {
		t.Errorf("before code-after: %+v", p)
	}
	r.forgetSent()
	r.wait(aWhile)
	r.checkTidy(true)
	r.wait(ample)
	if sent := r.count(putShards); sent != 8*count || r.count(from(r.coder(), putShards)) != sent || r.count(fetches)+r.count(shows) > 0 {
		t.Errorf("%d shards were sent for %d blobs, and %d pieces fetched", sent, count, r.count(fetches))
	}
	for _, s := range r.servers[:3] {
		if p := s.reports[1]; p.OldestCopy != 0 || p.Shards != count || p.Pieces != count+1 || p.Bytes-p.ShardBytes != 3000 {
			t.Errorf("%s reports %+v", s.name, p)
		}
	}
	r.forgetSent()
	r.wait(time.Minute)
	if n := r.count(everything); n > 0 {
		t.Errorf("an idle group has sent %d messages", n)
	}
}

func TestARestartNeitherMakesACopyYoungNorListsOldShards(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(3 * smallPage)
	r.codeAfter(time.Minute)
	r.save(1)
	r.wait(50 * time.Second)
	r.forgetSent()
	r.boot(r.coder())
	r.awaitComplete()
	if r.listed > 0 {
		t.Errorf("the restart listed %d pieces", r.listed)
	}
	r.wait(12 * time.Second)
	r.checkTidy(true)
}

func TestCodingWaitsForAHolderThatIsDownAndReportsItsBacklog(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.save(4 * smallPage)
	r.kill(r.holder(5))
	r.codeAfter(time.Second)
	r.wait(time.Minute)
	r.checkWhole()
	p := r.coder().holder.Stats()
	if p.DueBytes < 3*smallPage*codedSize || r.count(to(r.holder(4), putShards)) > config.Copies*smallPage {
		t.Errorf("%+v, after %d shards to one holder", p, r.count(to(r.holder(4), putShards)))
	}
	r.boot(r.holder(5))
	r.wait(ample)
	r.checkTidy(true)
}

func TestAnyMHoldersAreRebuilt(t *testing.T) {
	for set := range uint(1 << 6) {
		if bits.OnesCount(set) == 3 {
			r := newWideRig(t, 3, 3)
			r.saveCoded(2)
			r.destroy(slices.Collect(config.Slots(set).All())...)
			r.settle()
			r.checkTidy(true)
		}
	}
}

func TestARebuildReadsKShardsOnceFromAllTheMembers(t *testing.T) {
	const count = 200
	r := newWideRig(t, 5, 4)
	r.saveCoded(count)
	r.forgetSent()
	r.destroy(4)
	r.settle()
	if n := r.count(fetches); n != 5*count || r.count(shows) > 2*8*count/smallPage {
		t.Errorf("%d fetches and %d comparisons for %d blobs", n, r.count(shows), count)
	}
	for slot := range r.group().Holders {
		if n := r.count(to(r.holder(slot), fetches)); slot != 4 && n < count/2 {
			t.Errorf("slot %d supplied %d", slot, n)
		}
	}
}

func TestAShardThatMovesIsNotRebuilt(t *testing.T) {
	const count = 20
	r := newWideRig(t, 5, 4)
	r.saveCoded(count)
	r.forgetSent()
	r.give(0, r.spare(0))
	r.settle()
	if n := r.count(fetches); n != count {
		t.Errorf("%d fetches for %d shards", n, count)
	}
}

func TestTheWeakestStripeIsRebuiltFirst(t *testing.T) {
	const count = 60
	r := newWideRig(t, 3, 3)
	r.memory = 2 * record.MaxBlobSize
	heir, other := r.spare(0), r.spare(1)
	r.boot(heir)
	// Group 2 shares only the holder of its last slot with those that group 1 loses.
	r.change(config.Delta{CreateGroups: []config.NewGroup{{Holders: []config.ServerID{1, 2, 3, other.id, 9, 6}, Code: r.codec.Code}}})
	r.save(count)
	for range count {
		r.send(r.newBlob(2, codedSize), r.config.Group(2).Epoch, r.servers[:3]...)
	}
	r.codeAfter(time.Second)
	r.wait(aWhile)
	r.kill(r.holder(3))
	r.wipe(r.holder(5))
	r.change(config.Delta{
		MoveSlots:     []config.SlotMove{{Group: 1, Slot: 5, To: heir.id}, {Group: 2, Slot: 5, To: heir.id}},
		GiveUpMembers: []config.GroupMember{{Group: 1, Server: 6}, {Group: 2, Server: 6}},
	})
	held := func(id record.GroupID) int64 { info, _ := heir.holder.Pieces.Group(id); return info.Pieces }
	r.within(time.Minute, "rebuilding with a member down", func() bool { return held(1) == count })
	if held(2) > count/2 {
		t.Errorf("the stripes that had lost one shard got %d of %d first", held(2), count)
	}
}

func TestARottenShardIsMended(t *testing.T) {
	r := newWideRig(t, 5, 4)
	b := r.saveCoded(1)
	if !r.diskOf(r.holder(7)).RotIn(r.shards(b)[7].Data.Bytes()[:32]) {
		t.Fatal("there is no shard to damage")
	}
	r.within(5*time.Minute, "scrubbing and mending", func() bool { return r.fetched() == 1 })
	r.checkTidy(true)
}

func spoiled(data []byte) []byte { return append([]byte{^data[0]}, data[1:]...) }

// A shard with sound checksums and wrong bytes could come from a faulty machine.
func TestAWrongShardDoesNotCountAndIsReplaced(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b := r.save(1)
	r.plantAs(b, 4, spoiled(r.shards(b)[4].Data.Bytes()))
	r.codeAfter(time.Second)
	r.wait(aWhile)
	r.checkTidy(true)
}

// One batch reads only some of the slots, so each has the wrong shards in turn.
func TestARebuildGetsPastAWrongShardAndHasItReplaced(t *testing.T) {
	read := 0
	for slot := range 5 {
		r := newWideRig(t, 3, 3, fullSize)
		r.saveCoded(smallPage)
		for _, b := range r.blobs {
			r.plantAs(b, slot, spoiled(r.shards(b)[slot].Data.Bytes()))
		}
		r.forgetSent()
		r.destroy(5)
		r.awaitComplete()
		wasRead := r.count(to(r.holder(slot), fetches)) > 0
		for _, b := range r.blobs {
			if !r.kinds(r.holder(5), b).Has(record.ShardKind(5)) {
				t.Fatal("whole: a shard was rebuilt wrong")
			}
			if wasRead && !r.kinds(r.holder(slot), b).Has(record.ShardKind(slot)) {
				t.Fatalf("no wrong shard was replaced in slot %d", slot)
			}
		}
		if wasRead {
			read++
		}
	}
	if read < 3 {
		t.Errorf("only %d slots' wrong shards were read", read)
	}
}

func TestBadCodingRequestsAreRefused(t *testing.T) {
	r := newWideRig(t, 3, 3)
	narrow := r.createGroup(r.servers[:3]...)
	b, plain, epoch := r.save(1), r.putIn(narrow, r.servers[:3]...), r.group().Epoch
	shard := r.shards(b)[0]
	putAs := func(id record.BlobID, sums record.Sums) wire.Request {
		return wire.Request{PutShard: &wire.PutShard{Shard: id, Epoch: epoch, Key: b.Key, Sums: sums}, Payload: shard.Data}
	}
	r.plant(b, 0)
	for _, req := range []wire.Request{
		putAs(b.ID.Shard(1), record.SumBlob(b.ID.Shard(1), shard.Data.Bytes())),
		putAs(b.ID.Shard(20), record.SumBlob(b.ID.Shard(20), shard.Data.Bytes())),
		putAs(b.ID, record.SumBlob(b.ID, shard.Data.Bytes())),
		{PutShard: putAs(b.ID.Shard(0), shard.Sums).PutShard, Payload: buffer.Of(spoiled(shard.Data.Bytes()))},
		{PutCopy: &wire.PutCopy{Blob: b.ID.Shard(0), Epoch: epoch, Sums: shard.Sums}, Payload: shard.Data},
		{Drop: &wire.Drop{Blobs: []record.BlobID{b.ID.Shard(0)}}},
		{Coded: &wire.Coded{Group: 1, Epoch: epoch, Blobs: []record.BlobID{b.ID.Shard(0)}}},
		{Coded: &wire.Coded{Group: 1, Epoch: epoch, Blobs: []record.BlobID{plain.ID}}},
		{Coded: &wire.Coded{Group: narrow, Epoch: r.config.Group(narrow).Epoch, Blobs: []record.BlobID{plain.ID}}},
	} {
		r.expect(wire.Failed, r.holder(0), req)
	}
	r.expect(wire.Failed, r.holder(3), b.under(epoch))
	if kinds := r.kinds(r.holder(0), b); kinds.Count() != 2 || !r.has(r.holder(0), plain) {
		t.Errorf("whole: it has %v", slices.Collect(kinds.All()))
	}
}

// The scripts below each break a promise if one rule of coding is broken. The table of scripted mutants breaks them.

func TestCopiesStayUntilEveryHolderHasItsShard(t *testing.T) {
	for _, slot := range []int{0, 5} {
		r := newWideRig(t, 3, 3)
		r.save(2)
		r.block(announcements)
		lift := r.block(to(r.holder(slot), putShards))
		r.codeAfter(time.Second)
		r.wait(ample)
		r.checkWhole()
		lift()
		r.wait(ample)
		r.checkTidy(true)
	}
}

func TestAShardCountsOnlyOnceItIsSynced(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b, slow := r.save(1), r.holder(5)
	r.setSyncTime(slowSync, slow)
	r.codeAfter(time.Second)
	r.wait(slowSync / 2)
	r.kill(slow)
	for i, d := range slow.disks {
		slow.disks[i] = d.Synced(r.Rand)
	}
	r.checkCopies(config.Copies)
	if !r.kinds(r.holder(4), b).Has(record.ShardKind(4)) {
		t.Error("coding had not begun")
	}
}

// The last three slots move, and that epoch completes with copies alone. The coder's shards then reach the old holders.
func TestACoderUnderAnOldEpochDropsNoCopy(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.save(1)
	r.block(announcements)
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		if putShards(p) && p.Reply == nil {
			p.Delay += 900 * ms
		}
	}
	r.setSyncTime(time.Second, r.coder())
	r.codeAfter(100 * ms)
	r.within(aWhile, "the coder's start", func() bool { return r.count(putShards) > 0 })
	r.codeAfter(never)
	for i := range 3 {
		r.give(3+i, r.spare(i))
	}
	r.within(500*ms, "completing before any shard is stored", func() bool { return r.group().IsComplete() })
	r.cutOff(r.servers[3:6]...)
	r.wait(aWhile)
	r.checkWhole()
}

// Slots 2 to 5 finish before coding begins. The new holders of slots 0 and 1 then get their shards, and nobody else does.
func TestAShardIsNoStandInForACopy(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b, g, h := r.save(1), r.spare(0), r.spare(1)
	r.block(announcements)
	liftG, liftH := r.block(from(g, comparisons)), r.block(from(h, comparisons))
	r.move(g, h)
	r.wait(aWhile)
	r.plant(b, 0)
	r.plant(b, 1)
	liftG()
	liftH()
	r.settle()
}

// Every holder has some piece: the new one of slot 0 its shard, the next two a copy alone, and the last three their shards.
func TestACopyIsNoStandInForAShard(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b, heir := r.save(1), r.spare(0)
	r.block(announcements)
	lift := r.block(from(heir, comparisons))
	r.move(heir)
	r.wait(aWhile)
	for _, slot := range []int{0, 3, 4, 5} {
		r.plant(b, slot)
	}
	lift()
	r.settle()
}

// Two holders swap slots, and each then has only the shard of its former one.
func TestTheShardOfAFormerSlotDoesNotCount(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b, heir, d, e := r.save(1), r.spare(0), r.holder(3), r.holder(4)
	r.block(announcements)
	for slot := 1; slot < 6; slot++ {
		r.plant(b, slot)
	}
	liftD, liftE, lift := r.block(from(d, comparisons)), r.block(from(e, comparisons)), r.block(from(heir, comparisons))
	r.move(heir, nil, nil, e, d)
	r.plant(b, 0)
	lift()
	r.wait(aWhile)
	r.checkWhole()
	liftD()
	liftE()
	r.settle()
}

func TestHoldersThatSwapSlotsSwapShards(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(3 * smallPage)
	r.wait(ample)
	r.move(nil, nil, r.holder(4), nil, r.holder(2))
	r.settle()
	r.wait(aWhile)
	r.checkTidy(true)
}

// The only shards left are with servers that have other slots now.
func TestAHolderKeepsTheShardOfAFormerSlotUntilTheEpochIsComplete(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b := r.saveCoded(2)
	lift := r.block(fetches)
	r.controlling = false
	r.move(r.servers[3], r.servers[4], r.servers[5], r.servers[0], r.servers[1], r.servers[2])
	r.wait(aWhile)
	lift()
	r.wait(ample)
	r.checkWhole()
	for slot, s := range r.servers[:6] {
		if !r.kinds(s, b).Has(record.ShardKind(slot)) {
			t.Fatalf("whole: %s has dropped the shard of its former slot before the epoch is complete", s.name)
		}
	}
	r.controlling = true
	r.settle()
}

// A server drops the shards of one of its two slots. It crashes before it has saved any cursor, and the slot comes back from a dead heir.
func TestASlotThatComesBackIsFilledAgain(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(3 * smallPage)
	both, heir := r.holder(3), r.holder(4)
	r.give(4, both)
	r.awaitComplete()
	r.wait(ample)
	r.give(4, heir)
	r.within(saveEvery-time.Second, "dropping the slot's shards", func() bool { return both.holder.Stats().Pieces == 3*smallPage })
	r.kill(both)
	r.wipe(heir)
	r.give(4, both)
	r.change(config.Delta{GiveUpMembers: []config.GroupMember{{Group: 1, Server: heir.id}}})
	r.boot(both)
	r.settle()
}

// The slot comes back while its former holder is listing the shards that it is about to drop.
func TestNoShardIsDroppedOnceItsSlotHasComeBack(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(5 * smallPage)
	both, heir := r.holder(3), r.holder(4)
	r.give(4, both)
	r.awaitComplete()
	r.give(4, heir)
	r.awaitComplete()
	r.late = func(reply *wire.Reply) bool { return reply.From.Server == heir.id && reply.Shown != nil }
	r.within(time.Minute, "the heir's word that it has the shards", func() bool { return r.delayed > 0 })
	r.wait(100 * ms) // until the other holders have answered
	r.give(4, both)
	r.settle()
	r.wait(ample)
	r.checkWhole()
}

func TestAFailedRebuildIsNeverSkipped(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(3 * smallPage)
	r.net.Meddle = func(p *world.Packet) {
		if fetches(p) && p.Reply != nil {
			*p.Reply = wire.Reply{Status: wire.NotReady, Payload: p.Reply.Payload}
		}
	}
	r.destroy(3)
	r.wait(aWhile)
	r.net.Meddle = r.meddle
	r.settle()
}

// stub leaves two shards of a dead blob behind, which is too few to rebuild it.
func (r wideRig) stub() {
	r.release(r.saveCoded(1), r.servers[:4]...)
	r.wait(time.Second)
}

func TestWhatAReleaseLeftBehindHoldsUpNoEpoch(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.stub()
	r.give(0, r.spare(0))
	r.settle()
}

// While some members do not say what they have, a new holder cannot tell a live blob from a dead one.
func TestABlobIsNotPassedOverUntilEveryMemberHasAnswered(t *testing.T) {
	for _, destroyed := range [][]int{{0}, {0, 5}} {
		r := newWideRig(t, 3, 3)
		b := r.saveCoded(1)
		r.block(announcements)
		away := r.servers[1 : 5-len(destroyed)]
		lift := r.block(func(p *world.Packet) bool {
			return shows(p) && slices.ContainsFunc(away, func(s *server) bool { return s.name == p.To })
		})
		r.destroy(destroyed...)
		r.wait(aWhile)
		if r.kinds(r.holder(0), b) != 0 {
			t.Fatal("the shard was rebuilt from two")
		}
		lift()
		r.settle()
	}
}

func TestAStubHoldsUpNoRebuildWhileAMemberIsDown(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.stub()
	last := r.saveCoded(3 * smallPage)
	r.kill(r.holder(1))
	r.kill(r.holder(2))
	r.destroy(0)
	r.wait(aWhile)
	if r.kinds(r.holder(0), last) == 0 {
		t.Error("whole: the rebuild has stopped")
	}
	r.boot(r.holder(1))
	r.boot(r.holder(2))
	r.settle()
}

func TestRepairFinishesWhatACoderBegan(t *testing.T) {
	r := newWideRig(t, 5, 4)
	b := r.save(1)
	r.plant(b, 6)
	r.wait(ample)
	for slot := range r.group().Holders {
		if !r.kinds(r.holder(slot), b).Has(record.ShardKind(slot)) {
			t.Fatalf("whole: slot %d has no shard", slot)
		}
	}
}

// One holder does not hear that the blob is coded. It drops its copy by itself, and nobody fetches that meanwhile.
func TestTheCopyOfACodedBlobDoesNotSpread(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.save(1)
	r.block(to(r.holder(0), codedWords))
	r.codeAfter(time.Second)
	r.wait(aWhile)
	r.give(2, r.spare(0))
	r.awaitComplete()
	r.give(1, r.spare(1))
	r.awaitComplete()
	r.wait(ample)
	r.checkTidy(true)
}

// Coding stops where a stripe alone would not be safe, so the copies beside it are no surplus.
func TestACopyBesideAWholeStripeIsMadeAgainWhereCodingHasStopped(t *testing.T) {
	r := newWideRig(t, 3, 3)
	x := r.save(1)
	for slot := range r.group().Holders {
		r.plant(x, slot)
	}
	settings := r.config.Settings
	settings.Code = config.NoCode
	r.change(config.Delta{Settings: &settings})
	r.wait(aWhile)
	r.rot(r.holder(2), x)
	r.call(r.holder(2), wire.Request{GetCopy: &wire.GetCopy{Blob: x.ID, To: record.MaxBlobSize}})
	r.wait(ample)
	if !r.kinds(r.holder(2), x).Has(record.Copy) {
		t.Error("copies: the damaged one has not been made again")
	}
}

// The coder has heard that the first blob is dead, and will never code it.
func TestADeadCopyHoldsUpNoSurplusBehindIt(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.release(r.save(1), r.servers[1:]...)
	r.save(2 * smallPage)
	r.block(to(r.holder(0), codedWords))
	r.codeAfter(time.Second)
	r.wait(ample)
	r.checkTidy(true)
}

// Only the last holder has heard that the first blob is dead, so the coder keeps its copy and goes on.
func TestADeadCopyThatTheCoderHasTooHoldsUpNoSurplus(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.release(r.save(1), r.holder(5))
	r.save(2 * smallPage)
	r.block(to(r.holder(0), codedWords))
	r.codeAfter(time.Second)
	r.wait(ample)
	r.checkTidy(true)
}

func TestAHolderDoesNotFetchBackTheCopyThatItDropped(t *testing.T) {
	r := newWideRig(t, 3, 3)
	lift := r.block(announcements)
	r.save(1)
	r.block(to(r.holder(0), codedWords))
	r.codeAfter(time.Second)
	r.wait(aWhile)
	lift()
	r.wait(aWhile)
	if n := r.fetched(); n > 0 {
		t.Errorf("tidy: %d copies came back", n)
	}
}

// A surplus copy is not dead: its holder must still take the blob's shard.
func TestAHolderThatDroppedItsCopyMendsItsShard(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b := r.saveCoded(1)
	shard := r.shards(b)[0].Data
	r.diskOf(r.holder(0)).RotIn(shard.Bytes()[shard.Len()-32:])
	if r.kinds(r.holder(0), b) != 0 {
		t.Fatal("a read has not found the damage")
	}
	r.wait(aWhile)
	r.checkTidy(true)
	if strings.Contains(r.holder(0).logged.String(), "cannot supply") {
		t.Error("it warned of a loss")
	}
}

func TestAReleaseLeavesNothingEvenIfItOvertakesTheCoder(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.release(r.saveCoded(1), r.servers...)
	r.forgetSent()
	b := r.save(1)
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		if putShards(p) && p.Reply == nil {
			p.Delay += 500 * ms
		}
	}
	r.codeAfter(time.Second)
	r.within(aWhile, "the coder's start", func() bool { return r.count(putShards) > 0 })
	r.release(b, r.servers...)
	r.wait(ample)
	for _, s := range r.servers {
		if n := s.holder.Stats().Pieces; n > 0 {
			t.Errorf("tidy: %s keeps %d pieces", s.name, n)
		}
	}
}

func TestAGroupOfCopiesIsNeverCoded(t *testing.T) {
	r := newWideRig(t, 3, 3)
	narrow := r.createGroup(r.servers[:3]...)
	r.send(r.newBlob(narrow, codedSize), r.config.Group(narrow).Epoch, r.servers[:3]...)
	r.codeAfter(time.Second)
	r.wait(ample)
	r.checkCopies(config.Copies)
}

func TestThreeServersHoldAllNineSlots(t *testing.T) {
	r := newWideRig(t, 5, 4)
	r.saveCoded(2 * smallPage)
	for slot := 3; slot < 9; slot++ {
		r.give(slot, r.holder(slot%3))
	}
	r.settle()
	r.checkTidy(true)
	lost := r.holder(0)
	r.wipe(lost)
	r.boot(lost)
	r.settle()
	r.checkTidy(true)
}

// Four holders of six are given up, so the blob is gone. One comes back after the group has completed.
func TestTheShardsOfASalvagedGroupAreGivenBack(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(2)
	away := slices.Clone(r.servers[:4])
	var d config.Delta
	for i, s := range away {
		r.kill(s)
		d.MoveSlots = append(d.MoveSlots, config.SlotMove{Group: 1, Slot: i, To: r.spare(i % 3).id})
		d.GiveUpMembers = append(d.GiveUpMembers, config.GroupMember{Group: 1, Server: s.id})
	}
	r.change(d)
	r.change(config.Delta{SalvageGroups: []record.GroupID{1}})
	r.awaitComplete()
	r.boot(away[3])
	r.wait(2 * ample)
	r.checkTidy(true)
}

// A holder gives up on a damaged shard while too few others are left. Then they come back.
func TestAShardThatWasGivenUpOnIsMadeOnceItsBlobReturns(t *testing.T) {
	r := newWideRig(t, 3, 3)
	b := r.saveCoded(1)
	away, last := slices.Clone(r.servers[:3]), r.holder(5)
	var d config.Delta
	for i, s := range away {
		r.kill(s)
		d.MoveSlots = append(d.MoveSlots, config.SlotMove{Group: 1, Slot: i, To: r.spare(i).id})
		d.GiveUpMembers = append(d.GiveUpMembers, config.GroupMember{Group: 1, Server: s.id})
	}
	if !r.diskOf(last).RotIn(r.shards(b)[5].Data.Bytes()[:32]) {
		t.Fatal("there is no shard to damage")
	}
	r.change(d)
	r.change(config.Delta{SalvageGroups: []record.GroupID{1}})
	r.awaitComplete()
	r.within(aWhile, "giving up on the shard", last.holder.TakeUnmended)
	for _, s := range away {
		r.boot(s)
	}
	r.wait(2 * ample)
	r.checkTidy(true)
}

// Every seed has four storms, and then loses m holders at once.
func TestCodedBlobsOutliveRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds / 4) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			t.Log("seed", seed)
			r := seededWideRig(t, seed, 3+2*int(seed%2), 3+int(seed%2), varied)
			r.codeAfter(time.Duration(1+seed%5) * 200 * ms)
			for range 4 {
				r.storm()
				r.awaitComplete()
				r.wait(aWhile)
				r.checkWhole()
				r.spread()
			}
			r.wait(2 * ample)
			r.checkTidy(true)
			for _, b := range r.blobs {
				b.dead = b.dead || !r.codec.Gains(b.Data.Len()) // three copies promise less
			}
			r.destroy(r.Perm(r.codec.Width())[:r.codec.M]...)
			r.settle()
			r.checkTidy(true)
		})
	}
}

// storm has one fault that loses pieces, among moves, releases and any number of faults that do not.
func (r wideRig) storm() {
	pLoss, pLate := world.Pick(r.World, 0, 0, 0.02, 0.2), world.Pick(r.World, 0, 0.05, 0.3)
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		p.Reset = r.Chance(pLoss)
		if r.Chance(pLate) {
			p.Delay += r.UpTo(2 * time.Second)
		}
		if p.Reply == nil && r.Chance(pLate/4) {
			p.Repeat = r.Between(1, 5*time.Second)
		}
	}
	faultAt, pDisturb := r.IntN(20), world.Pick(r.World, 0.1, 0.3, 1)
	var faulty *server
	for step := range 20 {
		b, seen := r.newBlob(1, world.Pick(r.World, 100, codedSize, codedSize)), r.group()
		for _, i := range r.Perm(config.Copies)[r.IntN(2):] {
			r.After(r.UpTo(300*ms), func() { r.send(b, seen.Epoch, r.server(seen.Holders[i])) })
		}
		if r.Chance(0.2) {
			r.release(world.Pick(r.World, r.blobs...), slices.DeleteFunc(slices.Clone(r.servers), func(*server) bool { return r.Chance(0.3) })...)
		}
		if step == faultAt {
			faulty = r.server(world.Pick(r.World, r.group().Holders...))
			r.losePieces(faulty)
		} else if r.Chance(pDisturb) {
			r.disturb(world.Pick(r.World, r.servers...))
		}
		r.wait(r.UpTo(time.Second))
	}
	r.net.Meddle = r.meddle
	for _, s := range r.servers {
		s.stale = false
		r.setSyncTime(ms, s)
	}
	r.wait(2 * aWhile) // for a sync that was set to fail, and for the last copies
	for _, s := range r.servers {
		if s.holder == nil || s == faulty {
			r.boot(s)
		}
	}
}

// disturb may also give a server a second slot, or have two swap theirs.
func (r wideRig) disturb(s *server) {
	g, slot := r.group(), r.IntN(r.codec.Width())
	own := slices.Index(g.Holders, s.id)
	switch how := r.IntN(8); {
	case how < 4:
		r.rig.disturb(s)
	case own < 0 || how == 4 && slot >= config.Copies && g.Holders[slot] != s.id && g.SlotsOf(s.id).Count() < 2:
		r.give(slot, s)
	case own >= config.Copies && slot >= config.Copies && g.Holders[slot] != s.id:
		r.change(config.Delta{MoveSlots: []config.SlotMove{{Group: 1, Slot: slot, To: s.id}, {Group: 1, Slot: own, To: g.Holders[slot]}}})
	}
}

// spread gives each slot a server of its own again, so that coding goes on.
func (r wideRig) spread() {
	for slot, id := range r.group().Holders {
		if slices.Index(r.group().Holders, id) < slot {
			r.give(slot, r.servers[slices.IndexFunc(r.servers, func(s *server) bool { return !r.group().HasHolder(s.id) })])
		}
	}
	r.awaitComplete()
}
