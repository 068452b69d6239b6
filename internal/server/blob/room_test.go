package blob

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// fullRig has two groups, each with one holder that has room.
// The controller says all along that garbage is being released, which suffices for so many blobs.
func fullRig(t *testing.T, blobs int) *rig {
	r := newRig(t, []config.ServerID{1, 2, 3}, []config.ServerID{4, 5, 6})
	for _, id := range []config.ServerID{1, 2, 4, 5} {
		r.servers[id].refusal = wire.Full
	}
	r.process.Go(func() {
		for {
			advice := &wire.ReportReply{Releasing: true}
			if waits := r.RoomWaits(); len(waits) > blobs {
				advice.Rationed, advice.RoomFor = true, waits[:blobs]
			}
			r.HearReleasing(advice)
			env.Sleep(r.process, 250*time.Millisecond)
		}
	})
	return r
}

// timedStore returns how long a blob took, and how many bodies were sent for it.
func (r *rig) timedStore() (took time.Duration, bodies int, err error) {
	r.do(func() {
		began, s := r.process.Elapsed(), &staging{Client: r.Client, key: record.Key{Bucket: 1, Name: "k"}, data: buffer.Of(content(100_000))}
		err = s.await()
		took = r.process.Elapsed() - began
	})
	for _, h := range r.servers {
		bodies, h.puts = bodies+h.puts, 0
	}
	return took, bodies, err
}

func TestFullHoldersAreSentNoBodiesAndRefusalsComeSoon(t *testing.T) {
	r := fullRig(t, 0)
	if took, bodies, err := r.timedStore(); !errors.Is(err, ErrFull) || bodies > 6 || took > 2*time.Second {
		t.Fatalf("the first write sent %d bodies in %v: %v", bodies, took, err)
	}
	for range 100 {
		if took, bodies, err := r.timedStore(); !errors.Is(err, ErrFull) || bodies > 0 || took > 2*time.Second {
			t.Fatalf("a later write sent %d bodies in %v: %v", bodies, took, err)
		}
	}
}

func TestAWaitingWriteIsSentOnceThereIsRoom(t *testing.T) {
	r := fullRig(t, 1)
	r.process.Go(func() {
		env.Sleep(r.process, 3*time.Second)
		r.servers[1].refusal = wire.OK
	})
	if took, bodies, err := r.timedStore(); err != nil || bodies > 8 || took > 3500*time.Millisecond {
		t.Fatalf("the write sent %d bodies in %v: %v", bodies, took, err)
	}
}

func TestAWriteWaitsForGarbageThoughTheLastWaitedInVain(t *testing.T) {
	r := fullRig(t, 1)
	if took, bodies, err := r.timedStore(); !errors.Is(err, ErrFull) || bodies > 6 || took > 9*time.Second {
		t.Fatalf("the first write sent %d bodies in %v: %v", bodies, took, err)
	}
	r.process.Go(func() {
		env.Sleep(r.process, wire.HoldHeard)
		r.servers[1].refusal = wire.OK
	})
	if took, _, err := r.timedStore(); err != nil {
		t.Fatalf("a write is refused after %v, before the garbage is released: %v", took, err)
	}
}

func TestAWriteIsRefusedSoonIfAnotherWaitsForAllTheGarbage(t *testing.T) {
	r := fullRig(t, 1)
	r.process.Go(func() {
		_ = (&staging{Client: r.Client, key: record.Key{Bucket: 1, Name: "first"}, data: buffer.Of(content(100_000))}).await()
	})
	r.do(func() { env.Sleep(r.process, time.Second) })
	if took, _, err := r.timedStore(); !errors.Is(err, ErrFull) || took > 2*time.Second {
		t.Errorf("the second write waits in vain for %v: %v", took, err)
	}
	r.do(func() { env.Sleep(r.process, roomPatience) })
	if left := r.RoomWaits(); len(left) > 0 {
		t.Errorf("no write is left, and %v are reported", left)
	}
}
