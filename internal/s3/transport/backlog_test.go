package transport

import (
	"io"
	"net"
	"testing"
	"time"
)

// lateWaker is a socket whose peer reads step bytes only after a write has timed out.
type lateWaker struct {
	*net.TCPConn
	peer net.Conn
	step int64
}

func (w lateWaker) Write(p []byte) (int, error) {
	n, err := w.TCPConn.Write(p)
	if err != nil {
		_, _ = io.CopyN(io.Discard, w.peer, w.step)
	}
	return n, err
}

func TestAClientIsJudgedByWhatItHasTaken(t *testing.T) {
	for step, keepsUp := range map[int64]bool{writeStep: true, 0: false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		socket, dialErr := net.Dial("tcp", listener.Addr().String())
		peer, acceptErr := listener.Accept()
		if dialErr != nil || acceptErr != nil {
			t.Fatal(dialErr, acceptErr)
		}
		defer socket.Close()
		defer peer.Close()
		if err := peer.(*net.TCPConn).SetReadBuffer(64 << 10); err != nil {
			t.Fatal(err)
		}
		b := backlog{idle: 200 * time.Millisecond, socket: lateWaker{socket.(*net.TCPConn), peer, step}}
		if n, err := b.sendPatiently(make([]byte, 8<<20)); (err == nil) != keepsUp {
			t.Errorf("with %d bytes taken in each span, %d were sent, and the error is %v", step, n, err)
		}
	}
}
