package arrival

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/sys/cork"
)

// TLS reads ahead, which lets the rest of a body in before any handler can ask the kernel.
func TestARequestThatLayInItsSocketDatesFromThenThoughMoreHasCome(t *testing.T) {
	const pause = 300 * time.Millisecond
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	must(err)
	defer client.Close()
	conn, err := Listener(l).Accept()
	must(err)
	defer conn.Close()
	pass := func(from, to net.Conn, unread time.Duration) {
		_, err := from.Write([]byte{1})
		must(err)
		time.Sleep(unread)
		_, err = io.ReadFull(to, make([]byte, 1))
		must(err)
	}

	pass(client, conn, pause)
	conn.(*cork.Conn).Conn.(*datedConn).read = time.Now().Add(time.Hour) // however slow this test is, no lull comes between
	pass(client, conn, 0)
	if got := LayUnread(conn); got < pause-3*kernelTick {
		t.Errorf("it counts as %v old, and so replaces what was saved in the pause", got)
	}
	pass(conn, client, 0)
	answered := time.Now()
	conn.(*cork.Conn).Conn.(*datedConn).read = answered
	pass(client, conn, 2*lull)
	if got := LayUnread(conn); got > time.Since(answered)+kernelTick {
		t.Errorf("the connection's next request counts as %v old", got)
	}
}

// pausing stops for a while after each read, as a process may.
type pausing struct {
	tcpConn
	meanwhile func()
}

func (p *pausing) Read(b []byte) (int, error) {
	defer p.meanwhile()
	return p.tcpConn.Read(b)
}

func TestAPauseJustAfterAHeaderIsReadMakesNoBodyYoung(t *testing.T) {
	const pause = 300 * time.Millisecond
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(l, err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	must(client, err)
	defer client.Close()
	conn, err := Listener(l).Accept()
	must(conn, err)
	defer conn.Close()
	socket := dated(conn)
	socket.tcpConn = &pausing{socket.tcpConn, sync.OnceFunc(func() {
		must(client.Write([]byte("b")))
		time.Sleep(pause)
	})}
	must(client.Write([]byte("h")))
	must(conn.Read(make([]byte, 1)))
	must(conn.Read(make([]byte, 1)))
	if got := LayUnread(conn); got < pause-3*kernelTick {
		t.Errorf("the body counts as %v old, and so replaces what was saved in the pause", got)
	}
}
