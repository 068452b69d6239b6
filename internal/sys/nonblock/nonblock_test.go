package nonblock

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func pair(t *testing.T) (near, far net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	near, err = net.Dial("tcp", l.Addr().String())
	must(t, err)
	far, err = Listener(l).Accept()
	must(t, err)
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return Wrap(near), far
}

func large() []byte {
	data := make([]byte, 32*mostBytes+1) // more than a socket's buffers hold
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestEveryByteArrivesAndThenTheEnd(t *testing.T) {
	near, far := pair(t)
	data, wrote := large(), make(chan error)
	go func() {
		_, err := near.Write(data)
		wrote <- errors.Join(err, near.(tcp).CloseWrite())
	}()
	got, err := io.ReadAll(far)
	must(t, errors.Join(err, <-wrote))
	if !bytes.Equal(got, data) {
		t.Errorf("%d bytes came, which are not the %d sent", len(got), len(data))
	}
}

// A slow download's spool takes over from the count.
func TestAWriteThatTimesOutCountsWhatItSent(t *testing.T) {
	near, far := pair(t)
	data := large()
	must(t, near.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
	n, err := near.Write(data)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a write that nobody reads ended with %v", err)
	}
	must(t, near.Close())
	got, err := io.ReadAll(far)
	must(t, err)
	if !bytes.Equal(got, data[:n]) {
		t.Errorf("%d bytes came, and %d were counted", len(got), n)
	}
}

func TestAFailedReadLooksLikePackageNets(t *testing.T) {
	for want, cause := range map[error]func(near, far net.Conn) error{
		os.ErrDeadlineExceeded: func(near, _ net.Conn) error { return near.SetReadDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(near, _ net.Conn) error { return near.Close() },
		syscall.ECONNRESET: func(_, far net.Conn) error {
			return errors.Join(far.(*Conn).tcp.(*net.TCPConn).SetLinger(0), far.Close())
		},
	} {
		near, far := pair(t)
		must(t, cause(near, far))
		_, err := near.Read(make([]byte, 1))
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "read" || !errors.Is(err, want) {
			t.Errorf("got %v, want a read that fails with %v", err, want)
		}
	}
}
