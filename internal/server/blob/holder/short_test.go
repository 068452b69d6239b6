package holder

import (
	"testing"
	"time"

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
