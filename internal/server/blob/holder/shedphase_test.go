package holder

import (
	"slices"
	"testing"
	"time"
)

// Owners give the sweep's test for only a part of each floor's life. Passes at a steady rate could miss that part for ever.
func TestADeadSurplusPieceGoesThoughItsProofComesOnlyNowAndThen(t *testing.T) {
	const floorLife, provable = shedAgainAfter + tick, tick / 2
	for offset := time.Duration(0); offset < floorLife; offset += provable {
		t.Run(offset.String(), func(t *testing.T) {
			r := newWideRig(t, 3, 3)
			x := r.save(1)
			b := r.giveUp(1)[0]
			r.release(x, slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return s == b })...)
			x.undecided = true
			r.boot(b)
			r.wait(aWhile + offset)
			if !r.has(b, x) {
				t.Fatal("the piece has gone with no proof")
			}
			for floors := 0; floors < 200 && r.has(b, x); floors++ {
				x.undecided = false
				r.wait(provable)
				x.undecided = true
				r.wait(floorLife - provable)
			}
			if r.has(b, x) {
				t.Error("tidy: the dead blob has outlasted 200 floors")
			}
		})
	}
}
