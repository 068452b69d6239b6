package holder

import (
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// These scripts have one member that answers, and is of less use than the others.

// fillWith has some holders acknowledge new blobs of one size.
func (r *rig) fillWith(g record.GroupID, count, size int, holders ...*server) {
	r.t.Helper()
	for range count {
		b, epoch := r.newBlob(g, size), r.config.Group(g).Epoch
		r.send(b, epoch, holders...)
		r.within(aWhile, "a put", func() bool { return len(b.acks[epoch]) == len(holders) })
	}
}

// delay holds up each such request.
func (r *rig) delay(which requests, by time.Duration) {
	r.net.Meddle = func(p *world.Packet) {
		r.meddle(p)
		if p.Reply == nil && which(p) {
			p.Delay += by
		}
	}
}

func TestASlowMemberDoesNotSetThePaceOfRepairingCopies(t *testing.T) {
	const count = 400
	r, a, b, c := newRig(t, fullSize)
	r.fillWith(1, count, 60_000, a, b, c)
	r.delay(to(a, fetches), time.Second)
	d := r.servers[3]
	r.replace(c, d)
	r.within(2*time.Second, "the repair", func() bool { return d.holder.Stats().FetchedPieces == count })
	r.finish()
}

func TestASlowMemberDoesNotSetThePaceOfRebuildingShards(t *testing.T) {
	const count = 20 * smallPage
	r := newWideRig(t, 3, 3)
	r.saveCoded(count)
	r.delay(to(r.holder(0), fetches), time.Second)
	r.destroy(5)
	r.within(6*time.Second, "the repair", func() bool { return r.holder(5).holder.Stats().FetchedPieces == count })
	r.settle()
}

func TestAnotherHolderCodesWhileTheCoderCannot(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.save(2 * smallPage)
	lift := r.block(from(r.coder(), to(r.holder(5), everything)))
	r.codeAfter(time.Second)
	r.wait(ample + codersPatience)
	r.checkTidy(true)

	r.forgetSent()
	r.save(smallPage)
	r.wait(ample)
	r.checkTidy(true)
	if n := r.count(from(r.holder(0), putShards)); n > 0 {
		t.Errorf("the last in line has sent %d shards beside the second", n)
	}

	lift()
	r.wait(aWhile)
	r.save(1)
	r.wait(ample)
	r.checkTidy(true)
	r.forgetSent()
	r.delay(from(r.coder(), putShards), putTimeout/2)
	r.save(6 * smallPage)
	r.within(2*codersPatience, "coding", r.hasCodedAll)
	if n := r.count(putShards) - r.count(from(r.coder(), putShards)); n > 0 {
		t.Errorf("others have sent %d shards beside a coder that is back", n)
	}
}

func TestASmallPieceIsFetchedIntoLittleRoom(t *testing.T) {
	r, a, b, c := newRig(t)
	for _, d := range c.disks {
		d.SetCapacity(record.MaxBlobSize / 2)
	}
	r.boot(c)
	r.wait(aWhile)
	if room := c.holder.Pieces.Room(); room >= record.MaxBlobSize {
		t.Fatalf("the server has room for %d bytes", room)
	}
	missed := r.put(a, b)
	r.within(aWhile, "the repair", func() bool { return r.has(c, missed) })
}

func TestAShardThatTheDiskRefusesIsNotDecodedAgain(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.saveCoded(1)
	heir := r.spare(0).holder
	heir.repair.store = func([]pieces.Piece) []error {
		heir.repair.store = heir.store
		return []error{pieces.ErrBusy}
	}
	r.destroy(5)
	r.settle()
	if n := heir.repair.rebuiltShards.Load(); n > 0 {
		t.Errorf("twice: the holder has decoded %d shards that a member had supplied", n)
	}
}

// keepBusy has a server's pacer see requests from now on.
func (r *rig) keepBusy(s *server) {
	s.holder.Peers.Pacer.CountRequest()
	r.After(10*ms, func() { r.keepBusy(s) })
}
