package gateway

import (
	"container/list"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// callsPerPass is how many calls may start in each pass over the sockets, for each core.
	callsPerPass = 32
	// reserveWithin leaves a write the rest of rule P1's second for its reservation.
	reserveWithin = 700 * time.Millisecond
)

var errLeft = errors.New("the client left while its call waited")

// lane is a kind of step that waits in the queue.
type lane int

const (
	readLane lane = iota
	// A write must get its reservation within a second (rule P1), or it costs twice as much and may be refused.
	// So it waits twice: briefly for that, and then for as long as the backlog takes, to be sent.
	reserveLane
	sendLane
	lanes
)

// queue starts calls no faster than the process gets through the work of those that it has started. Without it, a backlog
// would start all at once. Each step of each call would then wait behind all the others, every write would turn late,
// and thousands of connections would be dialled to servers that are waiting for the gateway.
//
// A call that waits for its client holds nothing here.
// The lanes take turns, and nothing is refused: the bound on connections is the bound on the queue.
type queue struct {
	perPass int
	// pass returns once the process has seen to every socket that was ready when it was called.
	pass func()

	mu    sync.Mutex
	left  int // how many more may start in this pass; 0 while one is awaited
	lines [lanes]line
	// behind is set while calls wait for more than one pass.
	behind atomic.Bool
}

type line struct {
	list.List // of *waiter, oldest first
	// abandoned counts the calls whose clients have left, less those that have gone first for it.
	abandoned int
}

type waiter struct {
	turn    chan error
	hasLeft func() bool
	lateAt  time.Time
}

func newQueue(perPass int, pass func()) *queue {
	return &queue{perPass: perPass, pass: pass, left: perPass}
}

// await returns when it is a call's turn, or with errLeft if its client has left by then. waited is as for rule P1.
func (q *queue) await(l lane, waited time.Duration, hasLeft func() bool) error {
	q.mu.Lock()
	if q.left > 0 {
		q.useSpareTurn()
		q.mu.Unlock()
		return nil
	}
	w := &waiter{make(chan error, 1), hasLeft, time.Now().Add(reserveWithin - waited)}
	q.lines[l].PushBack(w)
	q.mu.Unlock()
	return <-w.turn
}

func (q *queue) useSpareTurn() {
	q.left--
	if q.left == 0 {
		go q.drain()
	}
}

// drain runs until a pass has turns to spare.
func (q *queue) drain() {
	q.pass()
	for !q.startSome() {
		q.pass()
	}
}

// startSome gives out the turns of a pass, and reports whether any are left. Reservations may take three quarters,
// and reads and writes share the rest. So no kind of call can starve another.
func (q *queue) startSome() (spare bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.left = q.perPass
	for before := 0; q.left != before; {
		before = q.left
		for _, l := range [...]lane{reserveLane, reserveLane, reserveLane, readLane, reserveLane, reserveLane, reserveLane, sendLane} {
			if q.left > 0 && q.startNext(l) {
				q.left--
			}
		}
	}
	q.behind.Store(q.left == 0)
	return q.left > 0
}

// startNext reports whether a lane had a call to start.
//
// That is the oldest, but for two cases in which first come, first served would serve nobody. Once a line is as long as its
// clients' timeout, each call starts just before it is given up. So for each client that has left, the newest call goes first.
// And a line of writes that are late keeps all behind it late, though each is refused and comes again. So they step aside.
func (q *queue) startNext(l lane) bool {
	line := &q.lines[l]
	for line.Len() > 0 {
		oldest := line.Front()
		w := oldest.Value.(*waiter)
		if w.hasLeft() {
			line.abandoned = min(line.abandoned+1, q.perPass)
			w.turn <- errLeft
		} else if l == reserveLane && time.Now().After(w.lateAt) {
			q.lines[sendLane].PushBack(w)
		} else {
			if newest := line.Back(); line.abandoned > 0 && !newest.Value.(*waiter).hasLeft() {
				line.abandoned, oldest = line.abandoned-1, newest
			}
			close(line.Remove(oldest).(*waiter).turn)
			return true
		}
		line.Remove(oldest)
	}
	line.abandoned = 0
	return false
}

func (q *queue) length() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for l := range q.lines {
		n += q.lines[l].Len()
	}
	return n
}
