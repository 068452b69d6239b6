package holder

import (
	"bytes"
	"flag"
	"math"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/pace"
)

var seeds = flag.Int("seeds", 100, "how many seeds of random faults to run")

func TestARangeComesBackAsWholeBlocksWithTheirSums(t *testing.T) {
	r, a, _, _ := newRig(t)
	b := r.newBlob(1, 3*record.BlockSize+5)
	if reply := r.expect(wire.OK, a, b.under(r.group().Epoch)); reply.Room <= 0 {
		t.Errorf("the room is %d", reply.Room)
	}
	reply := r.expect(wire.OK, a, wire.Request{GetCopy: &wire.GetCopy{Blob: b.ID, From: record.BlockSize + 7, To: math.MaxInt64}})
	if !bytes.Equal(reply.Payload.Bytes(), b.Data.Bytes()[record.BlockSize:]) || !slices.Equal(reply.Sums, b.Sums[1:]) {
		t.Errorf("got %d bytes and %d sums", reply.Payload.Len(), len(reply.Sums))
	}
}

func TestBadRequestsAreRefusedAndStoreNothing(t *testing.T) {
	r, a, _, _ := newRig(t)
	b, epoch := r.newBlob(1, 100), r.group().Epoch
	damaged := b.under(epoch)
	damaged.Payload = buffer.Of(make([]byte, 100))
	r.expect(wire.Failed, a, damaged)
	r.expect(wire.Failed, r.servers[3], b.under(epoch))
	r.expect(wire.Redirect, a, b.under(epoch-1))
	r.expect(wire.NotReady, a, b.under(epoch+1))
	r.expect(wire.NotReady, a, r.newBlob(2, 100).under(epoch))
	r.expect(wire.Absent, a, wire.Request{GetCopy: &wire.GetCopy{Blob: b.ID, To: 100}})
	stored := r.put(a)
	for _, span := range [][2]int64{{-1, 5}, {5, 5}, {5, math.MinInt64}, {3000, 3001}, {math.MaxInt64 - 1, math.MaxInt64}} {
		r.expect(wire.Failed, a, wire.Request{GetCopy: &wire.GetCopy{Blob: stored.ID, From: span[0], To: span[1]}})
	}
}

func TestAHolderThatIsBehindCatchesUpAndAcknowledges(t *testing.T) {
	r, a, _, _ := newRig(t)
	a.stale = true
	r.move(nil, r.servers[3])
	r.After(configWait/2, func() { a.stale = false })
	r.expect(wire.OK, a, r.newBlob(1, 100).under(r.group().Epoch))
}

func TestADroppedBlobDoesNotComeBack(t *testing.T) {
	r, a, b, c := newRig(t)
	drop := func(s *server, dead *blob) {
		r.expect(wire.OK, s, wire.Request{Drop: &wire.Drop{Blobs: []record.BlobID{dead.ID}}})
	}
	overtaken := r.put(a, b)
	drop(c, overtaken)
	r.expect(wire.Absent, c, overtaken.under(r.group().Epoch))

	r.setSyncTime(100*ms, c)
	syncing := r.put(a, b)
	r.send(syncing, r.group().Epoch, c, c)
	r.wait(10 * ms)
	drop(c, syncing)

	r.wait(aWhile)
	if r.has(c, overtaken) || r.has(c, syncing) || r.count(fetches) > 0 {
		t.Errorf("a dropped blob is back, or was asked for in %d fetches", r.count(fetches))
	}
}

func TestRecentDropsAreBounded(t *testing.T) {
	drops := recent[record.BlobID]{limit: 10}
	id := func(i uint64) record.BlobID { return record.NewBlobID(1, 1, i) }
	for i := range uint64(100) {
		drops.add(id(i))
		if !drops.has(id(i-min(i, 9))) || i >= 20 && drops.has(id(i-20)) {
			t.Fatalf("after %d drops it has %d and %d", i+1, len(drops.newer), len(drops.older))
		}
	}
}

func TestIdleGroupsCostNoMessages(t *testing.T) {
	r, a, b, c := newRig(t)
	for range 20 {
		r.putIn(r.createGroup(a, b, c), a, b, c)
	}
	r.wait(aWhile)
	r.forgetSent()
	r.wait(5 * time.Minute)
	if len(r.sent) > 0 {
		t.Errorf("%d messages were sent, the first %+v", len(r.sent), r.sent[0].Request)
	}
}

func TestAThirdCopyIsFetchedOnlyIfItsWriterDoesNotBringIt(t *testing.T) {
	r, a, b, c := newRig(t)
	for range 100 {
		slow := r.put(a, b)
		r.After(writerLead*4/5, func() { r.send(slow, r.group().Epoch, c) })
		r.wait(37 * ms)
	}
	r.wait(aWhile)
	if n := r.count(fetches); n > 0 {
		t.Errorf("%d copies were fetched while their writers sent them", n)
	}
	for range 100 {
		missed := r.put(a, b)
		held := c.holder.Stats().FetchedPieces
		r.After(2*time.Second, func() {
			if c.holder.Stats().FetchedPieces <= held {
				t.Errorf("%s has no third copy after 2 s", missed.Key.Name)
			}
		})
		r.wait(37 * ms)
	}
	r.wait(2 * time.Second)
	r.checkCopies(config.Copies)
	if n := r.count(fetches); n != 100 {
		t.Errorf("100 missed copies took %d fetches", n)
	}
}

func TestAHolderThatWasCutOffHearsOfWhatItMissed(t *testing.T) {
	r, a, b, c := newRig(t)
	lift := r.block(to(c, everything))
	r.fill(3*smallPage, a, b)
	r.wait(time.Minute)
	lift()
	r.wait(2 * time.Second)
	r.checkCopies(config.Copies)
}

func TestARestartCostsOnlyWhatItMissed(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(200, a, b, c)
	r.wait(2 * saveEvery)
	r.cutPower(c)
	r.fill(5, a, b)
	r.wait(aWhile)
	r.forgetSent()
	r.boot(c)
	r.finish()
	// Each of the five is shown to C twice, and by C twice.
	if r.listed > 4*5 || r.count(fetches) != 5 {
		t.Errorf("5 missed pieces took %d fetches, and lists of %d", r.count(fetches), r.listed)
	}
}

func TestRepairReadsFromEveryMemberAndEachPieceOnce(t *testing.T) {
	const count = 300
	r, a, b, c := newRig(t)
	r.fill(count, a, b, c)
	d := r.servers[3]
	for _, s := range r.servers[:4] {
		s.holder.Page = maxPage
	}
	r.move(d)
	r.finish()
	for _, s := range []*server{a, b, c} {
		if n := r.count(to(s, fetches)); n < count/5 {
			t.Errorf("%s supplied %d of %d pieces", s.name, n, count)
		}
	}
	if n := r.count(fetches); n != count {
		t.Errorf("%d pieces took %d fetches", count, n)
	}
}

func TestTheLeastRedundantGroupIsRepairedFirst(t *testing.T) {
	const count = 1000
	r, a, b, c := newRig(t, fullSize, func(r *rig) { r.memory = 2 * record.MaxBlobSize })
	d, e := r.servers[3], r.servers[4]
	urgent := r.createGroup(a, b, e)
	for range count {
		r.put(a, b, c)
		r.putIn(urgent, a, b, e)
	}
	r.wipe(e)
	r.delay(fetches, 20*ms) // or many batches would come between two rounds of the controller
	r.change(config.Delta{
		MoveSlots:     []config.SlotMove{{Group: 1, Slot: 2, To: d.id}, {Group: urgent, Slot: 2, To: d.id}},
		GiveUpMembers: []config.GroupMember{{Group: urgent, Server: e.id}},
	})
	r.within(time.Minute, "completing the urgent group", func() bool { return r.config.Group(urgent).IsComplete() })
	if info, _ := d.holder.Pieces.Group(1); info.Pieces > count/2 {
		t.Errorf("the group that had three copies got %d of %d pieces first", info.Pieces, count)
	}
	r.finish()
}

func TestAMissedCopyDoesNotWaitForAnotherGroupsMove(t *testing.T) {
	r, a, b, c := newRig(t, func(r *rig) { r.memory = 2 * record.MaxBlobSize })
	d := r.servers[3]
	other := r.createGroup(a, b, d)
	r.fill(2000, a, b, c)
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		if fetches(p) && p.Reply != nil {
			p.Delay += 200 * ms // stands in for bulk
		}
	}
	r.change(config.Delta{MoveSlots: []config.SlotMove{{Group: 1, Slot: 2, To: d.id}}})
	r.wait(5 * time.Second)
	missed := r.putIn(other, a, b)
	r.wait(5 * time.Second)
	if !r.has(d, missed) {
		t.Error("there is no third copy after 5 s of fake time")
	}
	if r.group().IsComplete() {
		t.Error("the move ended too soon to be in the way")
	}
}

// fetchesAtOnceInAMove returns the most fetches of 300 KB that a new holder has under way. Only two members have the pieces.
func fetchesAtOnceInAMove(t *testing.T, requests, lastCopy bool) (most int) {
	r, a, b, c := newRig(t)
	d, have := r.servers[3], []*server{a, b}
	r.block(from(b, fetches))
	r.block(from(c, fetches))
	if lastCopy {
		have = have[:1]
	}
	for range 60 {
		blob, epoch := r.newBlob(1, 300_000), r.group().Epoch
		r.send(blob, epoch, have...)
		r.within(aWhile, "a put", func() bool { return len(blob.acks[epoch]) == len(have) })
	}
	if requests {
		r.keepBusy(d)
	}
	underWay := 0
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		if from(d, fetches)(p) && p.Reply == nil {
			underWay++
			if d.holder.Stats().FetchedPieces >= 2*ordersAtOnce { // by then it has heard from every member
				most = max(most, underWay)
			}
			p.Delay += 20 * ms
			r.After(20*ms, func() { underWay-- })
		}
	}
	r.wait(time.Second)
	r.move(d)
	r.within(time.Minute, "the move", func() bool { return d.holder.Stats().FetchedPieces == 60 })
	return most
}

func TestRepairGivesWayToRequestsButForALastCopy(t *testing.T) {
	idle, busy, last := fetchesAtOnceInAMove(t, false, false), fetchesAtOnceInAMove(t, true, false), fetchesAtOnceInAMove(t, true, true)
	if idle != smallPage || busy < 4 || busy*300_000 > 2<<20 || last != smallPage {
		t.Errorf("an idle server had %d fetches under way, a busy one %d, and one that saves last copies %d", idle, busy, last)
	}
}

func TestAMemberThatHangsDoesNotHoldUpRepairFromOthers(t *testing.T) {
	w := world.New(1)
	defer w.Close()
	p := w.NewProcess("s1")
	pacer, entered := pace.New(p), map[config.ServerID]int{}
	pacer.LimitTurns(4)
	for _, member := range []config.ServerID{1, 2} {
		for range 10 {
			p.Go(func() {
				done := pacer.Turn(pace.Work{Class: pace.Repair, Peer: uint64(member)})
				entered[member]++
				if member == 2 {
					done()
				}
			})
		}
		w.Run(time.Second)
	}
	if entered[1] != 2 || entered[2] != 10 {
		t.Errorf("the fetches that entered, by member: %v", entered)
	}
}

func TestADamagedPieceIsFetchedAgainAlsoAfterARestart(t *testing.T) {
	r, a, b, c := newRig(t)
	damaged := r.put(a, b, c)
	r.fill(3*smallPage, a, b, c)
	r.wait(2 * saveEvery)
	lift := r.block(fetches)
	r.rot(c, damaged)
	r.expect(wire.Absent, c, wire.Request{GetCopy: &wire.GetCopy{Blob: damaged.ID, To: 1}})
	r.boot(c)
	r.wait(aWhile)
	if missing := c.reports[1].Missing; missing != 1 || r.group().IsComplete() {
		t.Errorf("%d pieces are reported missing, and the group is %+v", missing, r.group())
	}
	lift()
	r.finish()
}

func TestADamagedPieceThatNobodyElseHasHoldsUpNoEpoch(t *testing.T) {
	r, a, _, _ := newRig(t)
	r.block(announcements)
	lone := r.put(a)
	r.rot(a, lone)
	r.move(nil, r.servers[3])
	r.finish()
	if missing := a.reports[1].Missing; missing != 0 {
		t.Errorf("%d pieces are reported missing", missing)
	}
}

func TestAFullHolderReportsWhatItLacksAndResumes(t *testing.T) {
	const count = 5 * smallPage
	r, a, b, c := newRig(t)
	r.fill(count, a, b, c)
	d := r.servers[3]
	for _, m := range d.disks {
		m.SetCapacity(m.FolderSize() + 100<<10)
	}
	r.wait(2 * time.Second)
	r.move(d)
	r.wait(aWhile)
	r.expect(wire.Full, d, r.newBlob(1, 30_000).under(r.group().Epoch))
	if p := d.reports[1]; p.Pieces == 0 || p.Pieces+p.Missing != count || r.group().IsComplete() {
		t.Errorf("of %d pieces it reports %+v", count, p)
	}
	r.forgetSent()
	r.wait(time.Minute)
	if n := r.count(fetches); n > 0 {
		t.Errorf("it fetched %d pieces for which it had no room", n)
	}
	for _, m := range d.disks {
		m.SetCapacity(1 << 30)
	}
	r.finish()
	if p := d.reports[1]; p.Missing != 0 {
		t.Errorf("at the end it reports %+v", p)
	}
}

func TestAFailedDiskCostsOnlyItsGroups(t *testing.T) {
	for name, lose := range map[string]func(r *rig, a *server){
		"a sync fails": (*rig).failDisk,
		"it hangs": func(r *rig, a *server) {
			r.diskOf(a).SetSyncTime(time.Hour)
			r.send(r.newBlob(1, 100), r.group().Epoch, a)
			r.wait(70 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, a, b, c := newRig(t)
			r.fill(3*smallPage, a, b, c)
			spared := r.createGroup(a, b, c)
			r.putIn(spared, a, b, c)
			r.wait(2 * saveEvery)
			epoch, sparedEpoch := r.group().Epoch, r.config.Group(spared).Epoch
			r.controlling = false
			lose(r, a)
			r.wait(aWhile)
			r.expect(wire.NotReady, a, r.newBlob(1, 100).under(epoch))
			r.expect(wire.NotReady, a, wire.Request{Compare: &wire.Compare{Group: 1, Epoch: epoch}})
			r.expect(wire.NotReady, a, wire.Request{FetchPiece: &wire.FetchPiece{Blob: r.blobs[0].ID, Epoch: epoch}})
			batch := &wire.FetchPieces{Group: 1, Epoch: epoch, IDs: []record.BlobID{r.blobs[0].ID}}
			r.expect(wire.NotReady, a, wire.Request{FetchPieces: batch})
			r.putIn(spared, a, b, c)
			if p, disks := a.reports[1], a.holder.Disks(); p.Lost != epoch || p.Pieces != 0 || (disks[0].Problem == "") == (disks[1].Problem == "") {
				t.Errorf("it reports %+v and %+v", p, disks)
			}
			r.controlling = true
			r.wait(time.Second)
			r.finish()
			if r.config.Group(spared).Epoch != sparedEpoch {
				t.Error("the group on the other disk has a new epoch too")
			}
		})
	}
}

func TestAServerEndsWithItsLastDisk(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	r.failDisk(a)
	r.wait(aWhile)
	r.failDisk(a)
	r.within(time.Second, "ending", func() bool { return a.holder == nil })
}

func TestOperatorsLearnWhatAServerHoldsNow(t *testing.T) {
	r, a, b, c := newRig(t)
	r.block(announcements)
	everywhere, missed := r.put(a, b, c), r.put(a, b)
	has := wire.Request{HasPieces: &wire.HasPieces{Blobs: []record.BlobID{everywhere.ID, missed.ID}}}
	if got := r.expect(wire.OK, c, has).Has; !slices.Equal(got, []bool{true, false}) {
		t.Errorf("it has %v", got)
	}
	catchUp := wire.Request{CatchUp: &wire.CatchUp{Wait: aWhile}}
	lift := r.block(fetches)
	lags := r.expect(wire.OK, c, catchUp).Lags
	if len(lags) != 1 || lags[0].Missing != 1 || !slices.Equal(lags[0].Unread, []config.ServerID{a.id, b.id}) || lags[0].Problem == "" {
		t.Errorf("with fetches blocked, it lags by %+v", lags)
	}
	lift()
	if lags := r.expect(wire.OK, c, catchUp).Lags; len(lags) > 0 || !r.has(c, missed) {
		t.Errorf("it has not caught up: %+v", lags)
	}
	if lags := r.expect(wire.OK, r.servers[3], wire.Request{CatchUp: &wire.CatchUp{Groups: []record.GroupID{1}}}).Lags; len(lags) != 1 {
		t.Errorf("a server with no slot lags by %+v", lags)
	}
	r.expect(wire.NotReady, c, wire.Request{CatchUp: &wire.CatchUp{Config: r.config.Version + 1}})
}

func TestStopEndsARepair(t *testing.T) {
	r, a, b, c := newRig(t)
	r.fill(3*smallPage, a, b, c)
	r.block(comparisons)
	d := r.servers[3]
	r.move(d)
	r.wait(aWhile)
	if !d.process.Do(100*ms, d.holder.Tasks.Stop) {
		t.Error("the tasks have not ended")
	}
}

// Writers, moves and crashes run together. Each time the group is healthy, it may lose a copy of everything.
func TestAcknowledgedBlobsOutliveRandomFaults(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			t.Log("seed", seed)
			r := seededRig(t, seed, varied)
			for range 4 {
				r.storm()
				r.awaitComplete()
				r.wait(aWhile)
				r.checkCopies(config.Copies)
			}
		})
	}
}

// storm has one fault that loses pieces, among any number that do not, and ends with every server up.
func (r *rig) storm() {
	pLoss := world.Pick(r.World, 0, 0.1, 0.5)
	lift := r.block(func(*world.Packet) bool { return r.Chance(pLoss) })
	configs := []*config.Group{r.group()}
	faultAt := r.IntN(30)
	var faulty *server
	for step := range 30 {
		configs = append(configs, r.group())
		seen := world.Pick(r.World, r.group(), world.Pick(r.World, configs...))
		b := r.newBlob(1, 100)
		for _, i := range r.Perm(config.Copies)[r.IntN(2):] {
			r.After(r.UpTo(300*ms), func() { r.send(b, seen.Epoch, r.server(seen.Holders[i])) })
		}
		if step == faultAt {
			faulty = r.server(world.Pick(r.World, r.group().Holders...))
			r.losePieces(faulty)
		} else {
			r.disturb(world.Pick(r.World, r.servers[:6]...))
		}
		r.wait(r.UpTo(300 * ms))
	}
	lift()
	for _, s := range r.servers {
		s.stale = false
		r.setSyncTime(ms, s)
	}
	r.wait(aWhile) // for a sync that was set to fail, and for the last copies
	for _, s := range r.servers {
		if s.holder == nil || s == faulty {
			r.boot(s)
		}
	}
}

func (r *rig) disturb(s *server) {
	switch r.IntN(8) {
	case 0:
		r.cutPower(s)
	case 1, 2:
		r.boot(s)
	case 3:
		s.stale = !s.stale
	case 4:
		r.setSyncTime(r.UpTo(300*ms), s)
	case 5, 6:
		if !r.group().HasHolder(s.id) {
			r.change(config.Delta{MoveSlots: []config.SlotMove{{Group: 1, Slot: r.IntN(config.Copies), To: s.id}}})
		}
	}
}

func (r *rig) losePieces(s *server) {
	if s.holder == nil || r.Chance(0.5) {
		r.wipe(s)
		return
	}
	// The disk fails for good: the server goes on without it, and its next start finds an empty one in its place.
	failing := r.diskOf(s)
	failing.FailSync()
	s.disks[slices.Index(s.disks, failing)] = disk.NewMem(r.Rand)
}
