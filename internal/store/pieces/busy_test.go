package pieces

import (
	"testing"
	"time"
)

func TestADiskThatIsASecondBehindSaysThatItIsBusy(t *testing.T) {
	for count, want := range map[uint64]error{2: nil, 10: ErrBusy} {
		r := started(t, 1)
		r.put(piece(1, 100, 9))
		r.mems[0].SetSyncTime(2 * time.Second)
		for n := range count {
			r.process.Go(func() { r.failOn(r.Put(piece(1, n, 1<<20))) })
		}
		r.world.Run(1100 * time.Millisecond)
		r.mems[0].SetSyncTime(time.Millisecond)
		r.fails(want, func() error { return r.Put(piece(1, 101, 9)) })
		r.world.Run(10 * time.Second)
		r.put(piece(1, 102, 9))
	}
}
