package holder

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/pieces"
)

// The coder has heard of no full holder, so it sends whole batches without asking.
func TestShardsThatFreeNothingHereLeaveRoomForThoseThatDo(t *testing.T) {
	r := newWideRig(t, 3, 3, fullSize)
	r.save(40)
	full := r.holder(5)
	for _, m := range full.disks {
		m.SetCapacity(m.FolderSize() + 100<<10)
	}
	r.wait(aWhile)
	r.codeAfter(time.Second)
	r.wait(aWhile)
	if store := full.holder.Pieces; store.Room() > 0 || !store.HasSpareRoom(1, 1, pieces.AllSpare) {
		t.Errorf("stuck: it has %d bytes of room, or none that is spare for a shard of its own copies", store.Room())
	}
}

func TestAmongFullHoldersABatchIsAsLargeAsAllServersCouldSendAtOnce(t *testing.T) {
	const blobs = wire.BatchPieces
	for name, c := range map[string]struct {
		free        int64
		least, most int // batches
	}{"ample room": {0, 1, 1}, "little room": {2 << 20, 4, blobs}} {
		r := newWideRig(t, 3, 3, fullSize)
		r.save(blobs)
		if c.free > 0 {
			for _, m := range r.holder(5).disks {
				m.SetCapacity(m.FolderSize() + c.free)
			}
		}
		r.wait(aWhile)
		r.forgetSent()
		r.coder().holder.noteFullHolder()
		r.saveCoded(0)
		if got := r.messages(putShards) / 5; got < c.least || got > c.most {
			t.Errorf("with %s, %d blobs took %d batches", name, blobs, got)
		}
	}
}
