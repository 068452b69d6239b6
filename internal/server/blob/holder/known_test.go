package holder

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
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

// The proof of how far a disk has come is in memory for a second, and the power takes it.
func TestADiskThatGoesBackByUnderASecondInAPowerCutIsAFault(t *testing.T) {
	r, a, b, c := newRig(t)
	r.put(a, b, c)
	r.wait(aWhile)
	r.kill(c)
	home := slices.Index(a.disks, r.diskOf(a))
	old, inventory := a.disks[home].Synced(r.Rand), a.inventory
	last := r.put(a, b)
	r.kill(b)
	r.cutPower(a)
	a.disks[home], a.inventory = old, inventory
	r.boot(a)
	r.wait(aWhile)
	if r.has(a, last) {
		t.Fatal("the script needs the disk to lose the blob")
	}
	var broken error
	if len(r.group().Faults()) == 0 {
		broken = errors.New("a holder has lost an acknowledged blob, and counts as whole")
	}
	known.Bug(t, broken)
}
