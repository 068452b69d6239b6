package connlimit

import (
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
