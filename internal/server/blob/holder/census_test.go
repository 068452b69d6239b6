package holder

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	client "baton.example/baton/internal/server/blob"
)

// isLost applies the first half of rule D6 on a server.
func (r *rig) isLost(on *server, b *blob, latest *config.Config) (lost bool) {
	on.process.Do(time.Minute, func() {
		census := client.Census{Client: r.clientOn(on)}
		verdicts, _, _ := census.Lost([]client.Extent{{Blob: record.Blob{ID: b.ID}}}, func() (*config.Config, error) { return latest, nil })
		lost = slices.Contains(verdicts, true)
	})
	return lost
}

// Neither the asker nor the old holders have heard of the epoch under which the blob was staged.
func TestNoBlobIsLostUnderAnEpochThatIsNotTheLatest(t *testing.T) {
	r, a, b, c := newRig(t)
	asker, heirs := r.servers[8], r.servers[3:6]
	if !r.isLost(asker, r.newBlob(1, 100), r.config) {
		t.Fatal("a blob that nobody has was not found lost")
	}
	a.stale, b.stale, c.stale, asker.stale = true, true, true, true
	r.move(heirs...)
	r.block(func(p *world.Packet) bool { return p.Request.HasPieces != nil })
	if staged := r.put(heirs...); r.isLost(asker, staged, r.config) {
		t.Error("verdict: a blob with three copies was called lost")
	}
}

func TestNoBlobIsLostWhileAServerOutsideItsGroupMayHaveIt(t *testing.T) {
	r, a, b, c := newRig(t)
	asker := r.servers[8]
	r.kill(c)
	only, never := r.put(a, b), r.newBlob(1, 100)
	r.kill(b)
	r.rot(a, only)
	r.boot(c)
	r.giveUp(1)
	if r.isLost(asker, only, r.config) {
		t.Error("verdict: it was called lost while the member that was given up is away")
	}
	only.undecided = true
	r.boot(b)
	r.wait(aWhile)
	if r.isLost(asker, only, r.config) || !r.isLost(asker, never, r.config) {
		t.Error("verdict: with that member back, it is wrong about the blob that is there, or the one that is not")
	}
	r.kill(b)
	r.change(config.Delta{Leave: []config.Leaving{{Server: b.id, At: 1}}})
	if !r.isLost(asker, only, r.config) {
		t.Error("it is not called lost once an operator has let that member go")
	}
}

func TestACensusUnderAnOldEpochFindsThePiecesThatAreThere(t *testing.T) {
	r, a, b, c := newRig(t)
	held, epoch := r.put(a, b, c), r.group().Epoch
	r.boot(c)
	census := &wire.Census{Blobs: []record.BlobID{held.ID, r.newBlob(1, 100).ID}, Epochs: []config.Epoch{epoch, epoch}}
	if got := r.expect(wire.OK, a, wire.Request{Census: census}).Presence; !slices.Equal(got, []wire.Presence{wire.Present, wire.Unsure}) {
		t.Errorf("it answers %v", got)
	}
}

// Two holders come back one after the other, with the shards of a blob that the others have dropped meanwhile.
func TestShardsThatAreLeftOfABlobCallForAnAuditOnlyIfARecordNamesIt(t *testing.T) {
	for _, dead := range []bool{true, false} {
		r := newWideRig(t, 3, 3)
		x, first, second := r.saveCoded(1), r.holder(4), r.holder(5)
		r.kill(first)
		r.kill(second)
		r.release(x, r.servers[:4]...)
		r.wait(aWhile)
		x.dead = dead
		for _, s := range r.servers[:4] {
			s.process.Do(time.Minute, func() { r.must(s.holder.Pieces.SetValue(1, nil)) })
			r.boot(s) // it forgets the drop, and reads the others from the start
		}
		r.boot(first)
		r.wait(aWhile)
		r.boot(second)
		r.awaitComplete()
		if got := slices.ContainsFunc(r.servers, func(s *server) bool { return s.holder.TakeUnmended() }); got == dead {
			t.Errorf("the blob is dead: %v, and an audit is wanted: %v", dead, got)
		}
	}
}
