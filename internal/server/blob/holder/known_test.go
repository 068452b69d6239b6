package holder

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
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

// A coder's cursor passes a page only once every copy on it has been coded.
func TestABlobThatNoHolderCanReadHoldsUpNoCoding(t *testing.T) {
	r := newWideRig(t, 3, 3)
	unreadable := r.save(1)
	for slot := range config.Copies {
		r.diskOf(r.holder(slot)).FailReadsOf(unreadable.Data.Bytes()[:32])
	}
	r.save(2 * smallPage)
	r.codeAfter(time.Second)
	r.wait(ample) // the shards of those blobs now fill the page
	last := r.save(1)
	r.wait(ample + 3*codersPatience)
	var broken error
	if r.has(r.coder(), last) {
		broken = errors.New("a later blob, which every holder can read, is still in copies")
	}
	known.Bug(t, broken)
}
