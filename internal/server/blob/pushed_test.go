package blob

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// takePush turns an order into the PutCopy that it stands for, or returns nil and why.
func (h *fakeHolder) takePush(order *wire.PutPush) (*wire.Request, wire.Status) {
	switch data, arrived := h.pushed[order.Name]; {
	case !arrived:
		return nil, wire.Awaited
	case order.Key.MAC(data) != order.MAC:
		return nil, wire.Absent
	default:
		return &wire.Request{PutCopy: &order.Copy, Payload: buffer.Of(data)}, wire.OK
	}
}

// pushing is an upload to servers 1 to 3.
type pushing struct {
	*rig
	data   []byte
	pushes Pushes
}

func newPushing(t *testing.T, size int) *pushing {
	p := &pushing{rig: newRig(t, []config.ServerID{1, 2, 3}), data: content(size)}
	p.change(config.Delta{Format: format.Seven})
	p.pushes.Name = p.Suggest(int64(size)).Name
	return p
}

func (p *pushing) arrive(holders ...config.ServerID) {
	for _, id := range holders {
		p.servers[id].pushed = map[wire.PushName][]byte{}
		for i, data := range slices.Collect(slices.Chunk(p.data, record.MaxBlobSize)) {
			p.servers[id].pushed[p.pushes.Name.OfBlob(i)] = data
		}
	}
}

// upload returns how long it took, and how many copies were sent as bytes in the end. Every holder must then have every blob.
func (p *pushing) upload() (took time.Duration, sent int) {
	var blobs []record.Blob
	var err error
	p.do(func() {
		began := p.process.Elapsed()
		var u *Upload
		if u, err = p.Upload(fileKey(), From(bytes.NewReader(p.data)), int64(len(p.data)), nil, &p.pushes); err == nil {
			blobs, err = u.Await(fileKey(), 0)
			u.End(err == nil)
		}
		took = p.process.Elapsed() - began
	})
	if err != nil {
		p.t.Fatal(err)
	}
	p.world.Run(5 * time.Second)
	for id := range config.ServerID(3) {
		h := p.servers[id+1]
		sent += h.puts
		for i, data := range slices.Collect(slices.Chunk(p.data, record.MaxBlobSize)) {
			if !bytes.Equal(h.copies[blobs[i].ID].Payload.Bytes(), data) {
				p.t.Errorf("server %d lacks blob %d", id+1, i)
			}
		}
	}
	if p.pushes.Wasted() != (sent > 0) {
		p.t.Errorf("%d copies were sent, and wasted is %t", sent, p.pushes.Wasted())
	}
	return took, sent
}

func TestAHolderIsSentOnlyTheBytesThatItLacks(t *testing.T) {
	for name, c := range map[string]struct {
		third func(*pushing)
		sent  int
	}{
		"all is well":  {func(p *pushing) { p.arrive(3) }, 0},
		"none arrives": {func(*pushing) {}, 3},
		"they are late, and nobody waits": {func(p *pushing) {
			p.process.Go(func() {
				env.Sleep(p.process, 3*leastPushWait)
				p.arrive(3)
			})
		}, 0},
		"one is wrong": {func(p *pushing) {
			p.arrive(3)
			p.servers[3].pushed[p.pushes.Name] = p.data[1 : 1+record.MaxBlobSize]
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPushing(t, 2*record.MaxBlobSize+100)
			p.arrive(1, 2)
			c.third(p)
			if took, sent := p.upload(); sent != c.sent || took > leastPushWait/2 {
				t.Errorf("it took %v, and %d copies were sent, for %d", took, sent, c.sent)
			}
		})
	}
}

func TestALatePushHoldsUpOnlyItsOwnUploadAndNotForLong(t *testing.T) {
	p := newPushing(t, record.MaxBlobSize)
	const moment = 5 * time.Millisecond
	for _, h := range p.servers {
		h.delay = moment
	}
	p.process.Go(func() {
		env.Sleep(p.process, 13*time.Millisecond) // the second rest
		if work := p.window.Load().UnderWay; work != 0 {
			t.Errorf("%d bytes are in the window", work)
		}
		if h := p.Peers.Health(1, wire.WritingBytes); h.Failing || h.Wait > 0 {
			t.Errorf("the holder looks like %+v", h)
		}
	})
	if took, sent := p.upload(); sent != 3 || took > leastPushWait+2*moment {
		t.Errorf("it took %v, and %d copies were sent", took, sent)
	}
}

func TestOnlyMiddlingUploadsArePushedAndOnlyFromFormat7(t *testing.T) {
	r := newRig(t, []config.ServerID{1, 2, 3})
	if r.Suggest(largestPushed) != nil {
		t.Error("a holder of format 6 knows no order")
	}
	r.change(config.Delta{Format: format.Seven})
	for size, pushed := range map[int64]bool{smallestPushed: false, smallestPushed + 1: true, largestPushed: true, largestPushed + 1: false} {
		if s := r.Suggest(size); (s != nil) != pushed || pushed && !reflect.DeepEqual(wire.ParseSuggestion(s.String()), s) {
			t.Errorf("%d bytes get %v", size, s)
		}
	}
}
