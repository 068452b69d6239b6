package blob

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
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

func TestWithNoControllerTheLastRoomGoesToTheWriteThatHasWaitedLongest(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	r.HearReleasing(&wire.ReportReply{})
	if left := (&staging{Client: r.Client}).promised(); left != 0 {
		t.Errorf("nobody waits, and a new write leaves %d bytes", left)
	}
	r.do(func() { env.Sleep(r.process, time.Minute) })
	now := r.process.Elapsed()
	for since, want := range map[time.Duration]int{
		0:                    record.MaxBlobSize,
		now - roomPatience/4: record.MaxBlobSize / 2,
		now - roomPatience/2: 0,
	} {
		if left := (&staging{Client: r.Client, fullSince: since}).promised(); left != want {
			t.Errorf("a write that has waited since %v leaves %d bytes, not %d", since, left, want)
		}
	}
}
