package connlimit

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestNoCallerKeepsEveryConnection(t *testing.T) {
	const limit = 1600
	s := newSeats(limit)
	take := func(caller string) (taken []*seat) {
		for next := new(seat); s.keep(next, caller); next = new(seat) {
			taken = append(taken, next)
		}
		return taken
	}
	first, second := take("a"), take("b")
	if len(first) != 1501 || len(second) != 93 {
		t.Errorf("two callers keep %d and %d of %d", len(first), len(second), limit)
	}
	for _, left := range append(first, second...) {
		s.leave(left)
	}
	if s.kept != (holding{}) || len(s.byCaller) > 0 {
		t.Errorf("%+v and %v are left", s.kept, s.byCaller)
	}
}

// A caller is a key, and nothing says which keys are one team's.
func TestNoTeamKeepsEveryConnection(t *testing.T) {
	const limit = 1600
	for _, keys := range []int{4, 100} {
		s := newSeats(limit)
		var all []*seat
		take := func(caller string) (n int) {
			for next := new(seat); s.keep(next, caller); next = new(seat) {
				all, n = append(all, next), n+1
			}
			return n
		}
		for key := range keys {
			take(fmt.Sprint("one team's key ", key))
		}
		if got := take("another team"); got < 10 || s.kept.connections >= limit {
			t.Errorf("beside %d keys another gets %d connections, and %d are kept", keys, got, s.kept.connections)
		}
		for _, left := range all {
			s.leave(left)
		}
		if s.kept != (holding{}) || len(s.byCaller)+len(s.keeping) > 0 {
			t.Errorf("%+v and %v are left", s.kept, s.byCaller)
		}
	}
}

func TestATeamWithManyKeysLocksNobodyOut(t *testing.T) {
	t.Parallel()
	const limit, others = doorShare, 3
	answered, stop := make(chan bool), make(chan struct{})
	server := serveLimited(t, limit, func(_ http.ResponseWriter, r *http.Request) {
		kept := KeepFor(r, r.URL.Path)
		select {
		case answered <- kept:
		case <-stop:
		}
		if kept {
			<-r.Context().Done()
		}
	})
	defer close(stop)
	var conns []net.Conn
	defer func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
	}()
	holds := func(caller string) bool {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err == nil {
			conns = append(conns, conn)
			_, err = io.WriteString(conn, "GET /"+caller+" HTTP/1.1\r\nHost: s1\r\nConnection: close\r\n\r\n")
		}
		if err != nil {
			t.Fatal(err)
		}
		select {
		case kept := <-answered:
			return kept
		case <-time.After(time.Minute):
			t.Fatalf("%s is locked out", caller)
			return false
		}
	}
	for key, held := 0, 0; held < limit; key++ {
		for held < limit && holds(fmt.Sprint("key", key)) {
			held++
		}
	}
	for range others {
		if !holds("other") {
			t.Error("another team's call is refused")
		}
	}
}

func TestNoCallerKeepsAllTheRoomForHeaders(t *testing.T) {
	s := newSeats(1000)
	for next := new(seat); s.charge(next, leastPool/100) && s.keep(next, "a"); {
		next = new(seat)
	}
	if other := new(seat); !s.charge(other, leastPool/100) || !s.keep(other, "b") {
		t.Error("another caller's large header is refused")
	}
}

func TestStrangersLargeHeadersGiveWay(t *testing.T) {
	t.Parallel()
	const lines, strangers = 6000, 20
	arrived, ended := make(chan struct{}), make(chan struct{}, strangers)
	server := serveLimited(t, 1000, func(_ http.ResponseWriter, r *http.Request) {
		arrived <- struct{}{}
		_, _ = io.ReadAll(r.Body)
		ended <- struct{}{}
	})
	for i := range strangers {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err == nil {
			defer conn.Close()
			_, err = io.WriteString(conn, "POST / HTTP/1.1\r\nHost: s1\r\nContent-Length: 9\r\n"+strings.Repeat("a:\r\n", lines)+"\r\n")
		}
		if err != nil {
			t.Fatal(err)
		}
		<-arrived
		if i < leastPool/(lines*lineBytes) {
			continue
		}
		select {
		case <-ended:
		case <-time.After(time.Minute):
			t.Fatal("more headers are held than the pool has room for")
		}
	}
}
