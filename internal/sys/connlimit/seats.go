package connlimit

import (
	"container/list"
	"net"
	"net/http"
	"strings"
	"sync"
)

const (
	// lineBytes is what a parsed line of a header, or a parameter of a query, takes beyond its text.
	lineBytes = 100
	// A request's header may take freeParsed while the request lasts. Any larger one is charged to a pool, which has
	// pooledParsed for each connection that there may be, and at least leastPool.
	freeParsed, pooledParsed, leastPool = 12 << 10, 4 << 10, 4 << 20
	// mostPerFree is how many times as much as is left to all others one caller may have protected.
	mostPerFree = 15
)

// holding is what some requests take.
type holding struct{ connections, parsed int }

func (h holding) plus(times int, o holding) holding {
	return holding{h.connections + times*o.connections, h.parsed + times*o.parsed}
}

// seat is a connection's present request. Its fields are under the lock of its seats.
type seat struct {
	conn    net.Conn
	cancel  func()        // ends the context of each of its requests
	parsed  int           // what its header takes
	charged int           // that, if it is too large to be free
	exposed *list.Element // set while it is charged and not kept
	leaving int           // what it was charged, once it has been closed to make room
	kept    bool
	caller  string
}

// seats shares out a server's connections, and the memory of their headers, among callers.
type seats struct {
	limit holding

	mu       sync.Mutex
	charged  int
	leaving  int       // of requests that have been closed, and have yet to end
	exposed  list.List // of *seat, oldest first
	kept     holding
	byCaller map[string]holding
}

func newSeats(connections int) *seats {
	return &seats{limit: holding{connections, max(connections*pooledParsed, leastPool)}, byCaller: map[string]holding{}}
}

// parsedSize returns about what a request's header takes in memory.
func parsedSize(r *http.Request) int {
	size := len(r.RequestURI) + lineBytes*strings.Count(r.URL.RawQuery, "&")
	for name, values := range r.Header {
		for _, value := range values {
			size += lineBytes + len(name) + len(value)
		}
	}
	return size
}

// charge adds to what a request that is not kept takes. It makes room by closing the oldest of those, since to wait would
// hold the memory too. It reports false if there is no room even so.
func (s *seats) charge(t *seat, parsed int) bool {
	var closing []*seat
	defer func() {
		for _, other := range closing {
			other.cancel()
			_ = socketOf(other.conn).Close()
		}
	}()
	s.mu.Lock()
	defer s.mu.Unlock()
	t.parsed += parsed
	if t.parsed <= freeParsed || t.kept {
		return true
	}
	s.discharge(t)
	if s.kept.parsed+t.parsed > s.limit.parsed || s.leaving > s.limit.parsed {
		return false
	}
	for s.charged+t.parsed > s.limit.parsed {
		oldest := s.exposed.Front().Value.(*seat)
		s.leaving, oldest.leaving = s.leaving+oldest.charged, oldest.leaving+oldest.charged
		s.discharge(oldest)
		closing = append(closing, oldest)
	}
	s.charged, t.charged, t.exposed = s.charged+t.parsed, t.parsed, s.exposed.PushBack(t)
	return true
}

func (s *seats) discharge(t *seat) {
	s.charged, t.charged = s.charged-t.charged, 0
	s.shelter(t)
}

func (s *seats) shelter(t *seat) {
	if t.exposed != nil {
		s.exposed.Remove(t.exposed)
		t.exposed = nil
	}
}

// keep reports false if the caller has more than its share.
func (s *seats) keep(t *seat, caller string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.kept {
		return true
	}
	has, free := s.byCaller[caller], s.limit.plus(-1, s.kept)
	if has.connections > mostPerFree*free.connections || t.charged > 0 && has.parsed > mostPerFree*(free.parsed-t.charged) {
		return false
	}
	s.shelter(t)
	t.kept, t.caller = true, caller
	s.count(t, 1)
	return true
}

func (s *seats) count(t *seat, times int) {
	one := holding{1, t.charged}
	s.kept, s.byCaller[t.caller] = s.kept.plus(times, one), s.byCaller[t.caller].plus(times, one)
	if s.byCaller[t.caller].connections == 0 {
		delete(s.byCaller, t.caller)
	}
}

// leave ends a connection's request, if it has one.
func (s *seats) leave(t *seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.vacate(t)
}

// leaveIfKept spares a request that is not kept, whose header counts for as long as its handler runs.
func (s *seats) leaveIfKept(t *seat) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.kept {
		s.vacate(t)
	}
}

func (s *seats) vacate(t *seat) {
	if t.kept {
		s.count(t, -1)
	}
	s.discharge(t)
	s.leaving, t.leaving = s.leaving-t.leaving, 0
	t.parsed, t.kept, t.caller = 0, false, ""
}
