package admission

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

const second, moment = time.Second, 50 * time.Millisecond

func everyone(share float64) *team { return &team{first: 100, buckets: 200, rate: share * capacity} }

func TestAtTwiceItsCapacityItServesAllItCanAndRefusesTheRest(t *testing.T) {
	for _, buckets := range []uint64{1, 8, 3000} {
		load := &team{first: 1, buckets: buckets, rate: 0.7 * capacity}
		m := newModel(load)
		m.run(3 * second)
		load.rate = 2 * capacity
		m.run(second)
		if load.refused == 0 {
			t.Errorf("%d buckets: nothing was refused in the first second", buckets)
		}
		m.run(5 * second)
		if len(load.waits) < 5*capacity*99/100 || m.longestQueue > 2*longQueue || load.p99() > 110*time.Millisecond {
			t.Errorf("%d buckets: served %d with a p99 of %v, behind up to %d", buckets, len(load.waits), load.p99(), m.longestQueue)
		}
		load.rate = 0.7 * capacity
		m.run(second)
		m.run(second)
		if load.refused > 0 || load.p99() > 3*transit {
			t.Errorf("%d buckets: afterwards, %d were refused and the p99 was %v", buckets, load.refused, load.p99())
		}
	}
}

// At a tenth of the speed, as with large files, the budget covers every refusal.
func TestWithinTheBudgetEveryRefusalIsPrompt(t *testing.T) {
	const slow = capacity / 10
	for _, buckets := range []uint64{1, 8, 3000} {
		load := &team{first: 1, buckets: buckets, rate: 0.7 * slow}
		m := newModel(load)
		m.speed = 0.1
		m.run(3 * second)
		load.rate = 2 * slow
		m.run(2 * second)
		if load.refused == 0 {
			t.Errorf("%d buckets: nothing was refused in the first two seconds", buckets)
		}
		m.run(5 * second)
		if len(load.waits) < 5*slow*99/100 || m.longestQueue > 2*longQueue || load.delayed > 0 {
			t.Errorf("%d buckets: served %d behind up to %d, and delayed %d refusals", buckets, len(load.waits), m.longestQueue, load.delayed)
		}
		load.rate = 0.7 * slow
		m.run(4 * second)
		m.run(second)
		if load.refused > 0 || load.p99() > 20*transit {
			t.Errorf("%d buckets: afterwards, %d were refused and the p99 was %v", buckets, load.refused, load.p99())
		}
	}
}

// Writes of 300 KB, to disks that take 110 a second. The reads beside them are not the model's to serve.
func TestOverloadedDisksShedWritesPromptlyAndLetReadsPass(t *testing.T) {
	const disks = 110
	for _, buckets := range []uint64{1, 8, 3000} {
		load := &team{first: 1, buckets: buckets, rate: 0.7 * disks, writes: 300_000}
		m := newModel(load)
		m.speed = float64(disks) / capacity
		m.run(5 * second)
		load.rate = 2 * disks
		m.run(2 * second)
		if load.refused == 0 {
			t.Errorf("%d buckets: nothing was refused in the first two seconds", buckets)
		}
		m.run(2 * second)
		m.run(10 * second)
		if len(load.waits) < 10*disks*99/100 || load.p99() > second || load.delayed > 0 {
			t.Errorf("%d buckets: served %d with a p99 of %v, and delayed %d refusals", buckets, len(load.waits), load.p99(), load.delayed)
		}
		var read Seat
		m.arrive(&read, 1, m.clock)
		if read.state != running {
			t.Errorf("%d buckets: a read did not start at once", buckets)
		}
		load.rate = 0.7 * disks
		m.run(3 * second)
		m.run(second)
		if load.refused > 0 || load.p99() > 100*transit {
			t.Errorf("%d buckets: afterwards, %d were refused and the p99 was %v", buckets, load.refused, load.p99())
		}
	}
}

func TestAClosedLoopOfLargeWritesIsNotRefused(t *testing.T) {
	load := &team{first: 1, buckets: 1, clients: longQueue, writes: 8 << 20}
	m := newModel(load)
	m.speed = 0.01
	m.run(30 * second)
	if load.refused > 0 || len(load.waits) < 2970 {
		t.Fatalf("%d were served and %d refused", len(load.waits), load.refused)
	}
}

func TestBucketsShareTheBytesEqually(t *testing.T) {
	small, large := &team{first: 1, buckets: 1, clients: 400, writes: 40_000}, &team{first: 2, buckets: 1, clients: 100, writes: 300_000}
	m := newModel(small, large)
	m.run(3 * second)
	if ratio := float64(len(small.waits)) / float64(len(large.waits)); ratio < 4.8 || ratio > 5.2 {
		t.Fatalf("%d requests of 2 units were served, and %d of 10", len(small.waits), len(large.waits))
	}
}

func TestClientsThatRetryAtOnceAreRefusedAtABoundedRate(t *testing.T) {
	const promptRate = 4 * refusalsPerCore
	load := &team{first: 1, buckets: 8, clients: 2000}
	m := newModel(load)
	m.run(10 * second)
	m.run(10 * second)
	if load.refused/10 < promptRate*99/100 || load.refused/10 > promptRate+2*load.clients {
		t.Fatalf("%d were refused in 10 s", load.refused)
	}
}

func TestRefusalsKeepToTheirBudget(t *testing.T) {
	for name, load := range map[string]*team{"a pool": {rate: 2 * capacity, pool: 4000}, "retries at once": {clients: 4000}} {
		load.first, load.buckets = 1, 8
		m := newModel(load)
		m.run(10 * second)
		m.run(10 * second)
		if share := float64(load.refused) / float64(len(load.waits)); share < 0.15 || share > 0.21 || len(load.waits) < 99*capacity/10 {
			t.Errorf("%s: %d were served and %d refused", name, len(load.waits), load.refused)
		}
		if load.p99() > 110*time.Millisecond {
			t.Errorf("%s: the p99 was %v", name, load.p99())
		}
	}
}

func TestWaitsStayBoundedPastTheBudget(t *testing.T) {
	for _, speed := range []float64{0.2, 1} {
		load := everyone(3)
		m := newModel(load)
		m.speed = speed
		m.run(10 * second)
		m.run(10 * second)
		if load.delayed == 0 || m.longestQueue > 2*longQueue || load.p99() > second {
			t.Errorf("at speed %v: the p99 was %v, behind up to %d", speed, load.p99(), m.longestQueue)
		}
	}
}

func TestAnOverloadIsShedSoonThoughCheaperWorkSetAHigherPeak(t *testing.T) {
	load := everyone(0.3)
	m := newModel(load)
	m.run(2 * second)
	m.speed, load.rate = 0.1, 0.2*capacity
	m.run(2 * second)
	if load.refused == 0 {
		t.Fatalf("nothing was refused, and up to %d waited", m.longestQueue)
	}
}

func TestASlightOverloadIsShedToo(t *testing.T) {
	load := everyone(1.1)
	m := newModel(load)
	m.run(6 * second)
	m.run(second)
	if load.refused == 0 || m.longestQueue > 2*longQueue {
		t.Fatalf("%d were refused, and up to %d waited", load.refused, m.longestQueue)
	}
}

func TestNothingIsRefusedAtSeventyPercent(t *testing.T) {
	for name, c := range map[string]struct {
		speed  float64
		paused bool
		lasts  time.Duration
	}{
		"a stall": {speed: 0, lasts: second}, "a pause": {paused: true, lasts: second},
		"half speed": {speed: 0.5, lasts: 2 * second}, "a long handover": {speed: 0.72, lasts: 20 * second},
	} {
		for _, hot := range []float64{0.05, 0.65} { // one bucket's part of the load
			t.Run(fmt.Sprint(name, " ", hot), func(t *testing.T) {
				one, rest := &team{first: 1, buckets: 1, rate: hot * capacity}, everyone(0.7-hot)
				m := newModel(one, rest)
				refused := 0
				run := func(d time.Duration) { m.run(d); refused += one.refused + rest.refused }
				run(3 * second)
				m.speed, m.paused = c.speed, c.paused
				run(c.lasts)
				m.speed, m.paused = 1, false
				run(10 * second)
				if refused > 0 {
					t.Fatalf("%d were refused", refused)
				}
			})
		}
	}
}

// On a slow server, the queue has room for a much longer hiccup.
func TestALongPauseOrStallIsWaitedOut(t *testing.T) {
	for paused, lasts := range map[bool]time.Duration{true: 12 * second, false: 5 * second} {
		load := everyone(0.035)
		m := newModel(load)
		m.speed = 0.05
		m.run(3 * second)
		m.speed, m.paused = 0.002, paused
		m.run(lasts)
		refused := load.refused
		m.speed, m.paused = 0.05, false
		m.run(40 * second)
		if refused+load.refused > 0 {
			t.Errorf("paused: %v; %d were refused, and then %d", paused, refused, load.refused)
		}
	}
}

func TestTheNextNoisyBucketIsRestrainedInItsTurn(t *testing.T) {
	noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.1)
	m := newModel(noisy, quiet)
	m.run(3 * second)
	noisy.clients = 200
	for ; noisy.first <= 2; noisy.first++ {
		m.run(4 * second)
		if !m.floods(noisy.first) || len(m.restraint.floods) != 1 {
			t.Fatalf("bucket %d is noisy, and %d buckets are restrained", noisy.first, len(m.restraint.floods))
		}
	}
	noisy.clients = 0
	m.run(4 * second)
	if len(m.restraint.floods) != 0 {
		t.Fatal("the restraint has outlived the noise")
	}
}

func TestABucketThatFitsIsServedInFullThoughItSlowsTheOthers(t *testing.T) {
	one, rest := &team{first: 1, buckets: 1}, everyone(0.05)
	m := newModel(one, rest)
	m.run(3 * second)
	one.rate, m.speed = 0.6*capacity, 0.7
	m.run(20 * second)
	if one.refused > 0 || len(one.waits) < 20*0.58*capacity {
		t.Fatalf("%d were served and %d refused", len(one.waits), one.refused)
	}
}

func TestAClosedLoopIsNeverRefused(t *testing.T) {
	load, flood := &team{first: 1, buckets: 8, clients: longQueue}, everyone(3)
	m := newModel(load, flood)
	m.run(3 * second)
	flood.rate, m.speed = 0, 0.02 // not even while the server believes that it is overloaded, and is very slow
	m.run(5 * second)
	m.run(20 * second)
	if load.refused > 0 || len(load.waits) == 0 {
		t.Fatalf("%d were served and %d refused", len(load.waits), load.refused)
	}
}

func TestRequestsThatHangDoNotHoldUpTheRest(t *testing.T) {
	load := everyone(0.5)
	load.hangs = 0.2
	m := newModel(load)
	m.run(10 * second)
	if load.refused > 0 || load.p99() > 3*transit {
		t.Fatalf("%d were refused, and the p99 was %v", load.refused, load.p99())
	}
}

func TestAServerThatServesNothingHoldsABoundedQueue(t *testing.T) {
	load := everyone(0.7)
	m := newModel(load)
	m.run(second)
	m.speed = 0
	m.run(10 * second)
	if load.refused == 0 || m.longestQueue > maxWaiting+longQueue {
		t.Fatalf("%d were refused, and up to %d waited", load.refused, m.longestQueue)
	}
}

func TestANoisyBucketDoesNotDoubleTheOthersWaits(t *testing.T) {
	for name, noise := range map[string]team{"closed": {clients: 200}, "a crowd": {clients: 3000}, "open": {rate: 2 * capacity}, "a pool": {rate: 2 * capacity, pool: 4000}, "just too much": {rate: capacity}} {
		t.Run(name, func(t *testing.T) {
			noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.1)
			m := newModel(noisy, quiet)
			m.run(3 * second)
			alone := quiet.p99()
			noisy.clients, noisy.rate, noisy.pool = noise.clients, noise.rate, noise.pool
			m.run(second)
			if noise.rate == capacity {
				m.run(5 * second) // it is served in full until the server knows that it cannot be
			}
			m.run(10 * second)
			if quiet.refused > 0 || quiet.p99() > 2*alone || len(noisy.waits) < 10*capacity/2 {
				t.Errorf("the others' p99 went from %v to %v, and %d were refused; the noisy one got %d", alone, quiet.p99(), quiet.refused, len(noisy.waits))
			}
			noisy.clients, noisy.rate, noisy.pool = 0, 0.6*capacity, 0
			m.run(3 * second)
			m.run(3 * second)
			if noisy.refused > 0 {
				t.Errorf("%d were refused after it had calmed down", noisy.refused)
			}
			noisy.clients, noisy.rate, quiet.rate = 200, 0, 0
			m.run(4 * second)
			m.run(second)
			if len(noisy.waits) < capacity*99/100 {
				t.Errorf("with nobody else there, it got only %d", len(noisy.waits))
			}
		})
	}
}

func TestSeveralFloodsDoNotDoubleTheOthersWaits(t *testing.T) {
	for _, buckets := range []uint64{2, 4, 12} {
		for name, noise := range map[string]team{"closed": {clients: 400}, "open": {rate: 2 * capacity}} {
			noisy, quiet := &team{first: 1, buckets: buckets}, everyone(0.1)
			m := newModel(noisy, quiet)
			m.run(3 * second)
			alone := quiet.p99()
			noisy.clients, noisy.rate = noise.clients, noise.rate
			m.run(10 * second)
			if quiet.refused > 0 || quiet.p99() > 2*alone || len(noisy.waits) < 10*capacity/2 {
				t.Errorf("%d %s: the others' p99 went from %v to %v, and %d were refused; the floods got %d", buckets, name, alone, quiet.p99(), quiet.refused, len(noisy.waits))
			}
		}
	}
}

func TestARestrainedClosedLoopIsNeverRefused(t *testing.T) {
	noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.002)
	m := newModel(noisy, quiet)
	m.run(3 * second)
	noisy.clients, m.speed = 400, 0.005 // so slow that the others stay hurt, and the restrained queue takes long
	m.run(60 * second)
	if noisy.refused+quiet.refused > 0 || !m.floods(1) {
		t.Fatalf("%d and %d were refused; restrained: %v", noisy.refused, quiet.refused, m.floods(1))
	}
}

func TestUnderOverloadABucketWithinItsShareIsNotRefused(t *testing.T) {
	greedy, modest := &team{first: 1, buckets: 4, rate: 2 * capacity}, &team{first: 9, buckets: 1, rate: 0.05 * capacity}
	m := newModel(greedy, modest)
	m.run(2 * second)
	m.run(5 * second)
	if modest.refused > 0 || greedy.refused == 0 {
		t.Fatalf("refused: %d of the modest bucket's, and %d of the others'", modest.refused, greedy.refused)
	}
}

func TestTheGateMovesWithNobodyComingOrGoing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, began := New(4), time.Now()
		for range limit {
			g.Enter(t.Context(), new(Seat), "slow")
		}
		hurried, cancel := context.WithTimeout(t.Context(), leastPatience/2)
		defer cancel()
		if g.Enter(hurried, new(Seat), "b") {
			t.Fatal("a request ran past the limit")
		}
		if !g.Enter(t.Context(), new(Seat), "b") || time.Since(began) > 2*leastPatience {
			t.Fatalf("not admitted after %v", time.Since(began))
		}
	})
}

func BenchmarkCalm(b *testing.B) {
	g := New(4)
	var t Seat
	for b.Loop() {
		t = Seat{}
		g.Enter(b.Context(), &t, "designs")
		g.Leave(&t)
	}
}

func TestTheOnsetOfNoiseDoesNotDoubleTheOthersWaits(t *testing.T) {
	for name, noise := range map[string]team{"closed": {clients: 200}, "open": {rate: 2 * capacity}, "a pool": {rate: 2 * capacity, pool: 4000}} {
		noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.1)
		m := newModel(noisy, quiet)
		m.run(3 * second)
		alone := quiet.p99()
		noisy.clients, noisy.rate, noisy.pool = noise.clients, noise.rate, noise.pool
		m.run(2 * second)
		if quiet.p99() > 2*alone {
			t.Errorf("%s: the others' p99 went from %v to %v", name, alone, quiet.p99())
		}
	}
}

// The server takes the flood for a load that fits, and lets it run. It must learn better from that.
func TestAFloodOfCostlyRequestsIsRestrainedThoughCheapOnesSetAHigherPeak(t *testing.T) {
	noisy, quiet := &team{first: 1, buckets: 1}, everyone(0.1)
	m := newModel(noisy, quiet)
	m.run(3 * second)
	alone := quiet.p99()
	m.speed, quiet.rate = 4, 3.5*capacity
	m.run(second)
	m.speed, quiet.rate = 1, 0.1*capacity
	m.run(second)
	noisy.rate = 1.5 * capacity
	m.run(15 * second)
	m.run(5 * second)
	if quiet.p99() > 2*alone {
		t.Errorf("the others' p99 went from %v to %v", alone, quiet.p99())
	}
}

// Every request slows the others here, so only the least allowance is harmless, though the server could serve the flood.
func TestAFloodThatWouldFitIsStillRestrained(t *testing.T) {
	for _, pool := range []int{0, 4000} {
		noisy, quiet := &team{first: 1, buckets: 1, pool: pool}, everyone(0.02)
		m := newModel(noisy, quiet)
		m.drag = transit / 2
		m.run(3 * second)
		alone := quiet.p99()
		quiet.clients = 100 // this shows the server its peak
		m.run(second / 4)
		quiet.clients = 0
		m.run(second)
		noisy.rate = 0.14 * capacity
		m.run(30 * second)
		if quiet.refused > 0 || quiet.p99() > 2*alone {
			t.Errorf("pool %d: the others' p99 went from %v to %v, and %d were refused", pool, alone, quiet.p99(), quiet.refused)
		}
	}
}

func TestABucketIsNotRestrainedWithAnotherInItsSlot(t *testing.T) {
	for _, before := range []int{0, 2} { // a surge, and a bucket that was large already
		noisy, twin := &team{first: 1, buckets: 1, clients: before}, &team{first: 1 + uint64(len(restraint{}.habits)), buckets: 1, rate: 0.01 * capacity}
		m := newModel(noisy, twin, everyone(0.1))
		m.run(3 * second)
		noisy.clients = 200
		m.run(second)
		m.run(3 * second)
		if !m.floods(1) || twin.p99() > 3*transit {
			t.Errorf("%d buckets are restrained, and the p99 was %v", len(m.restraint.floods), twin.p99())
		}
	}
}

func TestNoiseThatFlickersIsRestrained(t *testing.T) {
	noisy, quiet := &team{first: 1, buckets: 1, clients: 1}, everyone(0.05)
	m := newModel(noisy, quiet)
	m.run(3 * second)
	for range 10 {
		noisy.clients = 30
		m.run(moment)
		noisy.clients = 1
		m.run(2 * moment)
	}
	if !m.floods(1) {
		t.Fatal("it was not")
	}
}

func TestOrdinaryLoadsAreNotHeldBack(t *testing.T) {
	for name, run := range map[string]func(m *model, job, rest *team, run func(time.Duration)){
		"a job that begins alone": func(m *model, job, rest *team, run func(time.Duration)) {
			rest.rate = 0
			m.run(second)
			job.clients = 100
			run(second)
		},
		"a job that goes from bucket to bucket": func(m *model, job, rest *team, run func(time.Duration)) {
			rest.rate, job.clients = 0, 100
			m.run(second)
			for ; job.first < 50; job.first++ {
				run(moment)
			}
		},
		"a bucket whose requests hang": func(m *model, job, rest *team, run func(time.Duration)) {
			job.rate, rest.rate = 0.05*capacity, 0.2*capacity
			m.run(5 * second)
			job.hangs = 1
			run(second)
		},
		"a large bucket after a short pause": func(m *model, job, _ *team, run func(time.Duration)) {
			job.rate = 0.6 * capacity
			m.run(5 * second)
			m.paused = true
			m.run(3 * moment)
			m.paused = false
			run(moment / 2)
		},
	} {
		job, rest := &team{first: 1, buckets: 1}, everyone(0.05)
		m := newModel(job, rest)
		m.run(second)
		run(m, job, rest, func(d time.Duration) {
			for end := m.clock + d; m.clock < end && !t.Failed(); {
				m.run(moment / 5)
				if m.floods(job.first) {
					t.Errorf("%s was restrained at %v", name, m.clock)
				}
			}
		})
	}
}

// With the seeds 88 and 446, two of the others' requests in a row are slow by chance.
func TestAHarmlessSurgeIsNotRefusedWhileItsAllowanceGrows(t *testing.T) {
	for _, seed := range []uint64{*seed, 88, 446} {
		job, rest := &team{first: 1, buckets: 1}, everyone(0.004)
		m := newModel(job, rest)
		m.rng = arrivals(seed)
		m.run(3 * second)
		job.rate = 0.7 * capacity
		m.run(second / 10)
		if !m.floods(1) {
			t.Fatalf("seed %d: it is not suspected", seed)
		}
		m.run(10 * second)
		if job.refused > 0 || len(m.restraint.floods) != 0 {
			t.Fatalf("seed %d: %d were refused, and %d buckets are restrained", seed, job.refused, len(m.restraint.floods))
		}
	}
}

func TestASuspectGetsTheWholeServerOnceTheOthersHaveGone(t *testing.T) {
	job, rest := &team{first: 1, buckets: 1}, everyone(0.1)
	m := newModel(job, rest)
	m.run(second)
	job.clients, rest.rate = 200, 0
	m.run(lonely + moment)
	m.run(second)
	if len(job.waits) < capacity*99/100 {
		t.Fatalf("it got only %d", len(job.waits))
	}
}

func TestASlowServerRefusesMoreAndNotLaterOnceItsQueueIsLong(t *testing.T) {
	load := &team{first: 1, buckets: 8, rate: 0.7 * capacity, pool: 4000}
	m := newModel(load)
	m.speed = 0.2
	m.run(10 * second)
	m.run(10 * second)
	if load.refused == 0 || load.delayed > 0 || m.longestQueue > 1200 { // half a second is 1,000
		t.Fatalf("%d were refused, %d of them late, and up to %d waited", load.refused, load.delayed, m.longestQueue)
	}
}

func TestWritesDoNotCrowdOutOverloadedReads(t *testing.T) {
	readers, writers := everyone(0.78*0.7), everyone(0.22*0.7)
	writers.writes = 1
	m := newModel(readers, writers)
	m.run(3 * second)
	readers.rate, writers.rate = 0.78*2*capacity, 0.22*2*capacity
	m.run(3 * second)
	m.run(3 * second)
	if share := float64(len(writers.waits)) / (3 * capacity); share < 0.18 || share > 0.26 {
		t.Fatalf("writes were 22%% of the load, and %.0f%% of what was served", 100*share)
	}
}

func TestAFloodIsFoundWithinTwentyRequestsThoughItsBucketWasInUse(t *testing.T) {
	noisy := &team{first: 1, buckets: 1, rate: 0.001 * capacity}
	m := newModel(noisy, everyone(0.01))
	m.run(20 * second)
	noisy.clients, noisy.rate = 20, 0
	m.run(transit)
	if !m.floods(1) {
		t.Fatal("it was not")
	}
}
