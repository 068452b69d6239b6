package pace

import (
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

type clock struct {
	env.Runtime
	now time.Duration
}

func (c *clock) Elapsed() time.Duration { return c.now }

// run sends a request every millisecond. Each waits base, plus up to harm while the background works.
func run(c *clock, p *Pacer, d, base, harm time.Duration) (meanWait time.Duration, backgroundShare float64) {
	n := int(d / time.Millisecond)
	for range n {
		c.now += time.Millisecond
		share := 1 / float64(1+p.Throttle())
		wait := base + time.Duration(share*float64(harm))
		p.Observe(wait)
		meanWait, backgroundShare = meanWait+wait, backgroundShare+share
	}
	return meanWait / time.Duration(n), backgroundShare / float64(n)
}

func TestALongCopyStaysPaced(t *testing.T) {
	c := &clock{}
	p := New(c)
	run(c, p, time.Second, 2*time.Millisecond, 0)
	run(c, p, 10*time.Minute, 2*time.Millisecond, 10*time.Millisecond)
	if wait, share := run(c, p, time.Minute, 2*time.Millisecond, 10*time.Millisecond); wait > 5*time.Millisecond || share < 0.1 {
		t.Fatalf("requests wait %v, and the copy has a share of %.2f", wait, share)
	}
}

func TestAHeavierLoadBecomesTheNewCalm(t *testing.T) {
	c := &clock{}
	p := New(c)
	run(c, p, time.Second, time.Millisecond, 0)
	run(c, p, 20*time.Second, 10*time.Millisecond, 0)
	if p.Throttle() != 0 {
		t.Fatalf("throttle %d, though the background does no harm", p.Throttle())
	}
}

func TestThrottleEndsWhenRequestsDo(t *testing.T) {
	c := &clock{}
	p, newcomer := New(c), New(c)
	run(c, p, time.Second, time.Millisecond, 0)
	run(c, p, time.Second, 50*time.Millisecond, 0)
	newcomer.Hear(p.Throttle())
	if rest := newcomer.Rest(time.Millisecond); rest != leastShare*time.Millisecond {
		t.Fatalf("a server with no requests of its own rests %v", rest)
	}
	c.now += 2 * memory
	if p.Rest(time.Second) != 0 || newcomer.Rest(time.Second) != 0 {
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
	run(c, p, time.Second, time.Millisecond, 0)
	if took := loop(work); took < (cpuShare-1)*work || took > cpuShare*work {
		t.Fatalf("on a busy server, %v of work took %v", work, took)
	}
	if took := loop(10 * work); took != 10*work+loopRest {
		t.Fatalf("a long loop took %v", took)
	}
}

func TestACopyStartsSlowlyOnABusyServer(t *testing.T) {
	c := &clock{}
	p := New(c)
	run(c, p, time.Second, time.Millisecond, 0)
	if rest := p.Rest(time.Millisecond); rest < 2*time.Millisecond {
		t.Fatalf("the first rest is %v", rest)
	}
	for range 10 {
		run(c, p, 500*time.Millisecond, time.Millisecond, 0)
		p.Rest(time.Millisecond)
	}
	if rest := p.Rest(time.Millisecond); rest != 0 {
		t.Fatalf("a copy that does no harm still rests for %v", rest)
	}
}

func TestChoresWaitForPullsButNotTheOtherWayRound(t *testing.T) {
	c := &clock{}
	p := New(c)
	run(c, p, time.Second, time.Millisecond, 0)
	first := p.Pause(Chore, time.Millisecond)
	if pull, chore := p.Pause(Pull, time.Millisecond), p.Pause(Chore, time.Millisecond); pull != first || chore < 3*first {
		t.Fatalf("after a chore's %v, a pull rests %v and a chore %v", first, pull, chore)
	}
}
