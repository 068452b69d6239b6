package holder

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

func TestASealedGroupTakesNoCopyAndADeletedOneLeavesNoPiece(t *testing.T) {
	r, a, b, c := newRig(t)
	first, before := []record.GroupID{1}, r.group().Epoch
	r.change(config.Delta{SealGroups: first})
	r.awaitComplete()
	late := r.newBlob(1, 3000)
	r.send(late, before, a, b, c)
	r.send(late, r.group().Epoch, a, b, c)
	r.wait(aWhile)
	if len(late.acks) > 0 {
		t.Fatal("a sealed group acknowledged a copy")
	}

	// A copy that was never acknowledged can reach a disk after its holder has shown the group empty.
	r.change(config.Delta{CloseGroups: []config.GroupClosing{{Group: 1}}})
	r.awaitComplete()
	stray := r.put(a)
	r.change(config.Delta{SealGroups: first})
	r.awaitComplete()
	r.change(config.Delta{DeleteGroups: first})
	r.wait(aWhile)
	if r.copies(stray, []config.ServerID{a.id, b.id, c.id}) > 0 {
		t.Fatal("a piece of a deleted group is left")
	}
}

// The blob came just before the seal, and only the disks that then went have it.
func TestASealedGroupThatIsSalvagedTakesBackAPiece(t *testing.T) {
	r, a, b, c := newRig(t)
	first := []record.GroupID{1}
	r.kill(c)
	r.put(a, b)
	r.change(config.Delta{SealGroups: first})
	plugIn := r.unplug(a)
	r.unplug(b)
	r.boot(c)
	r.move(r.servers[3:6]...)
	r.expectFaults(a, b)
	r.change(config.Delta{SalvageGroups: first})
	r.awaitComplete()
	plugIn()
	r.wait(aWhile)
	r.checkCopies(config.Copies)
}
