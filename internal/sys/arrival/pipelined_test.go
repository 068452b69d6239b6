package arrival

import (
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

// net/http reads the write's first byte while it serves the request before, and the rest together with the one after.
func TestAWriteBetweenTwoPipelinedRequestsKeepsItsDate(t *testing.T) {
	const pause = 300 * time.Millisecond
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(l, err)
	dating := Listener(l)
	defer dating.Close()
	var broken error
	for try := 0; try < 10 && broken == nil; try++ { // a stall of this process can hide the bug
		client, dialErr := net.Dial("tcp", l.Addr().String())
		conn, err := dating.Accept()
		must(conn, errors.Join(dialErr, err))
		must(client.Write([]byte("write")))
		must(conn.Read(make([]byte, 1)))
		sent := time.Now()
		time.Sleep(pause)
		must(client.Write([]byte("third")))
		must(conn.Write([]byte("first answer")))
		must(conn.Read(make([]byte, 100)))
		if gained := dated(conn).came.Sub(sent); gained > pause/2 {
			broken = fmt.Errorf("the write counts as %v younger than it is", gained)
		}
		must(nil, errors.Join(client.Close(), conn.Close()))
	}
	known.Bug(t, broken)
}
