package pace

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

type clock struct {
	env.Runtime
	now time.Duration
}

func (c *clock) Elapsed() time.Duration { return c.now }

// keepBusy sends a request every millisecond for a second.
func keepBusy(c *clock, p *Pacer) {
	for range 1000 {
		c.now += time.Millisecond
		p.CountRequest()
	}
}

// startAll asks for n turns, and returns those that start at once.
func startAll(p *Pacer, n int, w Work) (started []Work) {
	for range n {
		p.changeTurns(func(t *turns) { t.waiting[w.Class] = append(t.waiting[w.Class], waiter{w, sleeper{}}) })
	}
	return slices.Repeat([]Work{w}, n-len(p.turns.waiting[w.Class]))
}

func TestALowerClassGoesFirstAndNoneStarves(t *testing.T) {
	c := &clock{}
	p := New(c)
	keepBusy(c, p)
	moves := startAll(p, 100, Work{Class: Move, Bytes: pieceSize})
	startAll(p, 100, Work{Class: Repair, Bytes: pieceSize})
	startAll(p, 100, Work{Class: Upkeep, Bytes: pieceSize})
	for _, w := range moves {
		p.changeTurns(func(t *turns) { t.count(-1, w) })
	}
	if got := p.turns.ofClass; got[Repair] != len(moves) || got[Move] != 0 {
		t.Errorf("the turns under way by class are %v", got)
	}
	c.now += starving
	p.changeTurns(func(*turns) {})
	if got := p.turns.ofClass; got[Move] != 1 || got[Upkeep] != 1 {
		t.Errorf("later they are %v", got)
	}
	if last := startAll(p, 50, Work{Class: LastCopy, Bytes: pieceSize}); len(last) != 50 {
		t.Errorf("%d of 50 last copies are being saved", len(last))
	}
}

func TestABatchOfCodingHoldsUpNoRepair(t *testing.T) {
	c := &clock{}
	alone, beside := New(c), New(c)
	keepBusy(c, alone)
	beside.Hear(alone.Throttle())
	startAll(beside, 2, Work{Class: Upkeep, Bytes: 9 << 20})
	repair := Work{Class: Repair, Bytes: pieceSize}
	if got, want := len(startAll(beside, 100, repair)), len(startAll(alone, 100, repair)); got != want {
		t.Errorf("%d repairs start beside it, and %d alone", got, want)
	}
}

// diskRun is a minute of one disk that serves in order of arrival, with random requests and as many copies as the pacer allows.
type diskRun struct {
	load    float64 // the requests' share of the disk
	copying bool
}

const (
	diskRate  = 100 << 20
	pieceSize = 300_000
	pieceTime = time.Second * pieceSize / diskRate
)

// run returns the requests' p99.9 wait, and the copies' share of the disk.
func (r diskRun) run() (tail time.Duration, share float64) {
	const span = time.Minute
	c, rng := &clock{}, rand.New(rand.NewPCG(1, 0))
	p := New(c)
	keepBusy(c, p)
	atOnce := len(startAll(p, 100, Work{Class: Repair, Bytes: pieceSize}))
	var idleAt, copied time.Duration
	var waits, copyEnds []time.Duration
	serve := func() time.Duration {
		idleAt = max(idleAt, c.now) + pieceTime
		return idleAt
	}
	for request := c.now; c.now < span; {
		for r.copying && len(copyEnds) < atOnce {
			copyEnds, copied = append(copyEnds, serve()), copied+pieceTime
		}
		if len(copyEnds) > 0 && copyEnds[0] < request {
			c.now, copyEnds = copyEnds[0], copyEnds[1:]
			continue
		}
		c.now, request = request, request+time.Duration(rng.ExpFloat64()*float64(pieceTime)/r.load)
		waits = append(waits, serve()-c.now)
		p.CountRequest()
	}
	slices.Sort(waits)
	return waits[len(waits)*999/1000], float64(copied) / float64(span)
}

func TestCopiesTakeWhatRequestsLeaveAndDelayThemLittle(t *testing.T) {
	for _, load := range []float64{0.3, 0.7} {
		calm, _ := diskRun{load: load}.run()
		tail, share := diskRun{load, true}.run()
		t.Logf("at a load of %v, copies get %.2f of the disk, and the p99.9 goes from %v to %v", load, share, calm, tail)
		if share < (1-load)/2 || tail > calm+100*time.Millisecond {
			t.Error("the copies starve, or the requests do")
		}
	}
}

func TestOnlyABusyClusterIsPaced(t *testing.T) {
	c := &clock{}
	p, newcomer := New(c), New(c)
	keepBusy(c, p)
	newcomer.Hear(p.Throttle())
	for _, pacer := range []*Pacer{p, newcomer} {
		if rest := pacer.Rest(time.Millisecond); rest != time.Millisecond {
			t.Fatalf("a lone task that has worked for 1 ms rests %v", rest)
		}
	}
	c.now += 2 * memory
	if len(startAll(p, 100, Work{Class: Repair, Bytes: pieceSize})) != defaultTurns || p.Rest(time.Second) != 0 || newcomer.Rest(time.Second) != 0 {
		t.Fatal("a quiet cluster is still paced")
	}
}

func (c *clock) NewSignal() env.Signal { return sleeper{c} }

type sleeper struct{ clock *clock }

func (sleeper) Notify() {}

func (s sleeper) Wait(d time.Duration) bool {
	s.clock.now += d
	return false
}

func TestALoopBreathesOnlyWhileThereAreRequests(t *testing.T) {
	c := &clock{}
	p := New(c)
	loop := func(work time.Duration) time.Duration {
		const step = 5 * time.Microsecond
		began := c.now
		for range Paced(p, Chore, make([]struct{}, work/step)) {
			c.now += step
		}
		return c.now - began
	}
	const work = 10 * time.Millisecond
	if took := loop(work); took != work {
		t.Fatalf("on a quiet server, %v of work took %v", work, took)
	}
	keepBusy(c, p)
	if took := loop(work); took < (cpuShare-1)*work || took > cpuShare*work {
		t.Fatalf("on a busy server, %v of work took %v", work, took)
	}
	if took := loop(10 * work); took != 10*work+loopRest {
		t.Fatalf("a long loop took %v", took)
	}
}

func TestChoresWaitForPullsButNotTheOtherWayRound(t *testing.T) {
	c := &clock{}
	p := New(c)
	keepBusy(c, p)
	first := p.Pause(Chore, time.Millisecond)
	if pull, chore := p.Pause(Pull, time.Millisecond), p.Pause(Chore, time.Millisecond); pull != first || chore < 3*first {
		t.Fatalf("after a chore's %v, a pull rests %v and a chore %v", first, pull, chore)
	}
}
