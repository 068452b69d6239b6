package pushes

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const size = 64 << 10

type rig struct {
	*Pool
	t     *testing.T
	inlet *Inlet
}

// run gives a test a pool with room for eight pushes, which must be empty in the end.
func run(t *testing.T, test func(r *rig)) {
	w := world.New(1)
	defer w.Close()
	process := w.NewProcess("holder")
	r := &rig{Pool: NewPool(process, 8*size), t: t}
	r.inlet = r.NewInlet()
	if !process.Do(time.Minute, func() { test(r) }) {
		t.Fatalf("stuck: %v", w.Err())
	}
	w.Run(2 * life)
	if err := errors.Join(w.Err(), process.Buffers().Leaks()); err != nil || r.used != 0 || len(r.byName) != 0 || len(r.aging) != 0 {
		t.Errorf("%d bytes and %d pushes are left: %v", r.used, len(r.byName), err)
	}
}

func bytesOf(name byte) []byte { return bytes.Repeat([]byte{name}, size) }

// push takes some time over its bytes, and then ends with a failure, which may be nil.
func (r *rig) push(name byte, data []byte, takes time.Duration, failure error) {
	_ = r.inlet.Receive(wire.PushName{name}, len(data), func(to []byte) error {
		copy(to, data)
		env.Sleep(r.rt, takes)
		return failure
	})
}

// expect also checks that no order waits for more than a moment.
func (r *rig) expect(name byte, want wire.Status) {
	r.t.Helper()
	key, began := wire.PushKey{7}, r.rt.Elapsed()
	data, status := r.take(&wire.PutPush{Name: wire.PushName{name}, Size: size, Key: key, MAC: key.MAC(bytesOf(name))})
	defer data.Release()
	if took := r.rt.Elapsed() - began; status != want || status == wire.OK && !bytes.Equal(data.Bytes(), bytesOf(name)) || took > moment*11/10 {
		r.t.Errorf("push %d is %v after %v, and should be %v", name, status, took, want)
	}
}

func TestAPushServesOneOrder(t *testing.T) {
	run(t, func(r *rig) {
		r.push(1, bytesOf(1), 0, nil)
		r.push(1, bytesOf(2), 0, nil) // which must not replace it
		r.expect(1, wire.OK)
		r.expect(1, wire.Awaited)
	})
}

func TestOnlyTheServersOwnBytesAreTaken(t *testing.T) {
	run(t, func(r *rig) {
		flipped := bytesOf(1)
		flipped[size-1] ^= 1
		r.push(1, flipped, 0, nil)
		r.push(2, append(bytesOf(2), 0), 0, nil)
		r.push(3, bytesOf(3), 0, io.ErrUnexpectedEOF)
		r.push(4, nil, 0, nil)
		for name := range byte(4) {
			r.expect(name+1, wire.Absent)
		}
	})
}

func TestAnOrderWaitsAMomentForItsPush(t *testing.T) {
	run(t, func(r *rig) {
		r.rt.Go(func() {
			env.Sleep(r.rt, moment/4)
			r.push(1, bytesOf(1), moment/4, nil)
			r.push(2, bytesOf(2), moment*3/2, nil)
		})
		r.expect(1, wire.OK)
		r.expect(2, wire.Awaited)
		r.expect(2, wire.OK)
	})
}

func TestAPushExpires(t *testing.T) {
	run(t, func(r *rig) {
		r.push(1, bytesOf(1), 0, nil)
		r.push(2, bytesOf(2), 0, nil)
		env.Sleep(r.rt, life*9/10)
		r.expect(1, wire.OK)
		env.Sleep(r.rt, life/2)
		r.expect(2, wire.Awaited)
	})
}

func TestOneConnectionTakesHalfOfThePool(t *testing.T) {
	run(t, func(r *rig) {
		for name := range byte(5) {
			r.push(name, bytesOf(name), 0, nil)
		}
		r.inlet = r.NewInlet()
		r.push(9, bytesOf(9), 0, nil)
		r.expect(4, wire.Absent)
		r.expect(3, wire.OK)
		r.expect(9, wire.OK)
	})
}

func TestAPushThatStallsCountsUntilItEnds(t *testing.T) {
	run(t, func(r *rig) {
		r.rt.Go(func() { r.push(1, make([]byte, 4*size), 3*life, nil) })
		env.Sleep(r.rt, 2*life)
		r.push(2, bytesOf(2), 0, nil)
		r.expect(2, wire.Absent)
		env.Sleep(r.rt, 2*life)
	})
}
