package arrival

import (
	"io"
	"net"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestNoLaterByteMakesARequestYoung(t *testing.T) {
	const pause = 300 * time.Millisecond
	for name, readAtOnce := range map[string]bool{"in its socket": false, "in its handler": true} {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		l := Listener(tcp)
		client, err := net.Dial("tcp", l.Addr().String())
		must(t, err)
		conn, err := l.Accept()
		must(t, err)
		t.Cleanup(func() { _, _, _ = l.Close(), client.Close(), conn.Close() })
		send := func() { _, err := client.Write([]byte{1}); must(t, err) }
		var r *Request
		read := func() {
			_, err := io.ReadFull(conn, make([]byte, 1))
			must(t, err)
			r = Watch(conn, time.Now(), 0)
		}
		send()
		if readAtOnce {
			read()
		}
		time.Sleep(pause)
		send()
		if !readAtOnce {
			read()
		}
		if got := r.Waited(); got < pause-3*kernelTick {
			t.Errorf("a request that has waited %s counts as %v old", name, got)
		}
	}
}
