package blob

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/wire"
)

func TestAWriteWaitsForRoomUntilOwnersKnowThatItIsShort(t *testing.T) {
	const lastWord = time.Minute
	var w roomWatch
	w.noGarbageAt.Store(int64(lastWord))
	for since, want := range map[time.Duration]time.Duration{
		lastWord - time.Second: roomPatience,
		lastWord + time.Second: roomPatience + wire.RoomyFor - time.Second,
		lastWord + time.Minute: roomPatience,
	} {
		if got := w.patience(since); got != want {
			t.Errorf("a write that has waited since %v waits for %v, not %v", since, got, want)
		}
	}
}
