package mux

import (
	"bytes"
	"errors"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// receivePush refuses the push whose name is zero.
func (p *pair) receivePush(name wire.PushName, size int, fill func([]byte) error) error {
	if name == (wire.PushName{}) {
		size, fill = 0, func([]byte) error { return nil }
	}
	data := make([]byte, size)
	err := fill(data)
	select {
	case p.pushed <- data:
	default: // a fuzzer takes none
	}
	return err
}

func TestAPushArrivesAfterOneThatWasRefused(t *testing.T) {
	withAndWithoutTLS(t, func(t *testing.T, secure bool) {
		p := connect(t, secure, 4*longWindow, nil)
		want := bytes.Repeat([]byte("push"), record.MaxBlobSize/4)
		p.client.Push(wire.PushName{}, buffer.List{buffer.Of(want[:100])})
		<-p.pushed
		p.client.Push(wire.PushName{1}, buffer.List{buffer.Of(want[:7]), buffer.Of(want[7:])})
		if got := <-p.pushed; !bytes.Equal(got, want) {
			t.Errorf("%d other bytes have come", len(got))
		}
	})
}

func TestAPushThatFindsNoMemoryGoesWithoutItsBytes(t *testing.T) {
	p := connect(t, false, 0, nil)
	p.client.Push(wire.PushName{1}, buffer.List{buffer.Of([]byte("push"))})
	if got := <-p.pushed; len(got) != 0 || p.client.TakesPushes() {
		t.Errorf("%q has come", got)
	}
}

func TestARevokedKeyPushesNothing(t *testing.T) {
	p := connect(t, false, 4*longWindow, nil)
	p.revoked.Store(true)
	p.client.Push(wire.PushName{1}, buffer.List{buffer.Of([]byte("push"))})
	select {
	case got := <-p.pushed:
		t.Errorf("%q has come", got)
	case err := <-p.served:
		if !errors.Is(err, ErrUntrusted) {
			t.Errorf("the connection ended with %v", err)
		}
	}
}
