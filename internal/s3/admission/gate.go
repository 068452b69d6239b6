// Package admission decides when a server starts a client's call, and which calls it refuses under overload.
//
// A server that started every call at once would share its cores by the number of calls, and under overload finish none in time.
// One that bounded its calls in progress would refuse beside idle cores whenever peers or clients are slow.
// So it starts a little work each time that it has caught up with its sockets, and a call that has started holds nothing here.
// While most peers answer late, it starts less (backoff.go).
// The others wait in a turns.Queue, which serves buckets in turn and refuses an overload's excess.
// Buckets that suddenly become most of the work (surge.go) first wait until the others would not feel them (restraint.go).
package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/turns"
)

const (
	// workPerPass is what each core starts in one pass over the sockets. More makes larger batches, and longer waits at each step.
	workPerPass = 8
	// fewWaiters are never too many. mostWaiters and patience bound the queue of a server that is stalled.
	fewWaiters, mostWaiters = 32, 16384
	patience                = 20 * time.Second
	// A refusal costs a third of a small call, so clients that retry at once could leave time for nothing else.
	// Past refusalsPerCore a second, refusals come up to refusalDelay late, which holds back whoever has a bounded number of calls.
	refusalsPerCore = 800
	refusalDelay    = 2 * time.Second
)

// Call is a call, or a further step of one.
type Call struct {
	// Line stands for whose turn it takes.
	Line uint64
	Work turns.Work
	// Reserves says that it only reserves a write, which follows as a call that has Begun.
	Reserves bool
	// Begun says that the call has had a turn, so that an overload does not refuse it.
	Begun bool
	// Waited is how long it has queued before it came here, as in a gateway whose window of reads is full.
	Waited time.Duration
	// Rerouted says that its route is changing hands. Clients then bring a bucket's whole load to its new owners at once,
	// and that is no surge.
	Rerouted bool
}

// Machine is what a gate knows of the cores and the peers.
type Machine struct {
	Cores int
	// Pass is as from cores.NewPass.
	Pass func()
	// Used returns the CPU time so far, for each core that the process may use.
	Used func() time.Duration
	// RoundTrip, if set, is as in peers.Peers.
	RoundTrip func() time.Duration
}

// Gate is safe for concurrent use.
type Gate struct {
	rt      env.Runtime
	perPass turns.Work
	pass    func()
	passing atomic.Bool
	backoff backoff
	// A write that has its reservation may wait for any time, but one that gets it late may have to be refused.
	// So reservations do not wait behind other calls.
	calls, reservations lane
	surges              surges
	restraint           restraint

	refusalGap time.Duration
	mu         sync.Mutex
	refusedTo  time.Duration // when the last refusal is due
}

type lane struct {
	*turns.Queue
	left atomic.Int64 // of this pass's work
}

// New returns an idle gate.
func New(rt env.Runtime, m Machine) *Gate {
	cores := m.Cores
	g := &Gate{rt: rt, perPass: turns.Work(workPerPass * cores), pass: m.Pass, refusalGap: time.Second / time.Duration(refusalsPerCore*cores)}
	g.backoff.roundTrip = m.RoundTrip
	g.surges.least = leastRate * float64(cores) * tick.Seconds()
	g.restraint.init(rt, m, &g.surges)
	for _, l := range g.lanes() {
		l.left.Store(int64(g.perPass))
		fits := func(_, next turns.Work) bool { return g.take(l, next) }
		l.Queue = turns.New(rt, turns.Options{Fits: fits, FewWaiters: fewWaiters * cores, MostWaiters: mostWaiters})
	}
	return g
}

func (g *Gate) lanes() [2]*lane { return [...]*lane{&g.reservations, &g.calls} }

// take reports whether the pass has room for more work. The work that fills it begins the wait for the next.
func (g *Gate) take(l *lane, work turns.Work) bool {
	if l.left.Load() <= 0 {
		return false
	}
	if l.left.Add(-int64(work)) <= 0 && g.passing.CompareAndSwap(false, true) {
		g.rt.Go(g.awaitPass)
	}
	return true
}

func (g *Gate) awaitPass() {
	if d := g.backoff.at(g.rt.Elapsed()); d > 0 {
		env.Sleep(g.rt, d)
	}
	g.pass()
	g.passing.Store(false)
	for _, l := range g.lanes() {
		l.left.Store(int64(g.perPass))
		l.Recheck()
	}
}

// Enter waits for a call's turn, and reports whether it may run.
func (g *Gate) Enter(ctx context.Context, c Call) bool {
	if !g.admit(ctx, c) {
		env.Sleep(g.rt, g.delayRefusal())
		return false
	}
	return true
}

func (g *Gate) admit(ctx context.Context, c Call) bool {
	turn := turns.Turn{Bucket: c.Line, Work: c.Work, Begun: c.Begun, Expected: c.Rerouted, Waited: c.Waited}
	if c.Reserves { // a write that is refused by its reservation sends no body
		return !g.calls.Refuses(c.Line) && !g.restraint.refuses(c.Line) && await(ctx, g.reservations.Queue, turn)
	}
	if g.surges.count(c, g.rt.Elapsed()) && !g.restraint.await(ctx, c) {
		return false
	}
	return await(ctx, g.calls.Queue, turn)
}

// await ends a turn as soon as it has begun.
func await(ctx context.Context, q *turns.Queue, turn turns.Turn) bool {
	turn.Patience = patience
	if !q.TryEnter(&turn) {
		waiting := new(turn)
		defer context.AfterFunc(ctx, func() { q.Cancel(waiting) })()
		if q.Enter(waiting) != nil {
			return false
		}
	}
	q.Leave(&turn)
	return true
}

// Leave ends a call that has run. It counts the work that the call has done since its last turn.
// took is the time since it came, or zero if that says nothing of the server, as for a long transfer.
func (g *Gate) Leave(line uint64, more turns.Work, took time.Duration) {
	if more > 0 {
		g.calls.Charge(line, more)
	}
	if g.surges.add(line, more) {
		g.restraint.owed.Add(int64(more))
	} else if took > 0 {
		g.restraint.judge(took)
	}
}

func (g *Gate) delayRefusal() time.Duration {
	now := g.rt.Elapsed()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.refusedTo = min(max(g.refusedTo, now-turns.LongWait)+g.refusalGap, now+refusalDelay)
	return g.refusedTo - now
}
