package records

import (
	"errors"
	"testing"
	"time"
)

func TestAWriteOrASyncThatIsRefusedForRoomEndsNothing(t *testing.T) {
	eachSeed(t, 8, func(t *testing.T, seed uint64) {
		r := started(t, seed, func(r *rig) { r.deadline = 5 * time.Second })
		r.mem.RefuseRoom(0.1)
		latest := map[int]file{}
		for i := range 300 {
			f := file{i % 20, i + 1, 200 + r.world.IntN(1000)}
			if err := r.put(f); errors.Is(err, ErrFull) {
				r.idle(roomRetry)
			} else {
				r.must(err)
				latest[f.n] = f
			}
		}
		r.idle(time.Minute)
		r.mem.RefuseRoom(0)
		if len(r.fatals) > 0 || len(latest) < 20 {
			t.Fatalf("%d files were stored: %v", len(latest), r.fatals)
		}
		r.kill()
		r.mem.PowerLoss()
		r.must(r.boot())
		for _, f := range latest {
			r.must(f.check(r.Store))
		}
	})
}
