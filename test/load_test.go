package test

import (
	"errors"
	"flag"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/bench/storm"
)

// The longest that a key may be refused. The promise to users is 60 s.
const (
	singleFaultLimit = 5 * time.Second
	fullRestartLimit = 15 * time.Second
	// outage outlasts singleFaultLimit, so a store that waits for its victim fails.
	outage = 7 * time.Second
)

// load is checked load from plain and routing clients together, on few keys, so that operations collide.
type load struct {
	c       *cluster
	bench   *bench.Bench
	running *bench.Load
	// hot is the bucket that takes a third of the load.
	hot   string
	grace time.Duration // the cluster's
	// serverFails is set by a test in which a storage server dies, hangs or is cut off.
	serverFails bool
	// versioned, if there is one, runs beside this load on buckets of its own, and is held to the same limits.
	versioned *load
}

const (
	loadBuckets = 12
	tricklers   = 3
	swappers    = 3
	trickleFor  = 3 * time.Second
	loadRate    = 250

	versionedBuckets = 3
	// bothLoadsRoutes moves all the buckets of startBothLoads.
	bothLoadsRoutes = loadBuckets + versionedBuckets
)

func (c *cluster) startLoad() *load {
	c.t.Helper()
	return c.startWorkload(collidingWorkload())
}

// startBothLoads adds buckets that keep versions. Each acknowledged write must be listed as one in the end, unless the
// load has removed it, and then it must not.
func (c *cluster) startBothLoads() *load {
	c.t.Helper()
	l, w := c.startLoad(), collidingWorkload()
	w.Name, w.Buckets, w.Versioning = "versioned", versionedBuckets, true
	w.Tricklers, w.TrickleFor, w.TrickleSize, w.Swappers = 1, trickleFor, 1200_000, 2
	l.versioned = c.startAtRate(loadRate*versionedBuckets/loadBuckets, l.grace, w)
	return l
}

var withVersions = flag.Bool("versioning", false, "enable versioning in all the buckets of the fault tests' load")

func collidingWorkload() bench.Workload {
	w := bench.DefaultWorkload()
	w.Versioning = *withVersions
	w.Buckets, w.Keys, w.Preload, w.Zipf = loadBuckets, 30, 20, 1
	w.Size, w.Tail, w.Puts, w.Deletes, w.Heads, w.Lists = 20<<10, 1.2, 0.3, 0.08, 0.05, 0.02
	return w
}

func (c *cluster) startWorkload(w bench.Workload) *load {
	c.t.Helper()
	grace, err := time.ParseDuration(c.status().Settings["grace"])
	must(c.t, err)
	return c.startWorkloadUnder(grace, w)
}

// startWorkloadUnder asks the control plane nothing, so it also works on a cluster of an earlier release.
func (c *cluster) startWorkloadUnder(grace time.Duration, w bench.Workload) *load {
	c.t.Helper()
	w.Tricklers, w.TrickleFor, w.Swappers = tricklers, trickleFor, swappers
	return c.startAtRate(loadRate, grace, w)
}

func (c *cluster) startAtRate(rate float64, grace time.Duration, w bench.Workload) *load {
	c.t.Helper()
	return c.startAgainst(storm.Target(c.Running, bench.Both), rate, grace, w)
}

func (c *cluster) startAgainst(target bench.Target, rate float64, grace time.Duration, w bench.Workload) *load {
	c.t.Helper()
	target.Timeout = 2 * time.Second // a plain client leaves a silent server well within singleFaultLimit
	target.Killed = func(endpoint string) bool {
		_, killed := c.redeploying.Load(endpoint)
		return killed
	}
	b, err := bench.New(target, w)
	must(c.t, err)
	c.t.Cleanup(b.Close)
	must(c.t, b.Prepare(c.t.Context(), nil))
	c.logf("load with seed %d; the history's time zero is %s", w.Seed, b.Epoch().UTC().Format("15:04:05.000"))
	return &load{c: c, bench: b, running: b.Start(c.t.Context(), bench.Pace{Rate: rate}), hot: b.Buckets()[0], grace: grace}
}

// verify stops the load, reads everything back and checks every promise against the history.
func (l *load) verify(maxRefusal time.Duration) *bench.Result {
	t := l.c.t
	t.Helper()
	if l.versioned != nil {
		defer l.versioned.verify(maxRefusal)
	}
	result := l.running.Stop()
	report, err := l.bench.Verify(t.Context(), maxRefusal, nil)
	t.Logf("%s and its fellows: %d operations, %d with an unknown outcome; p99.9 %.0f ms, max %.0f ms; "+
		"longest refusal %+v; failed attempts %v", l.hot,
		report.Operations, report.Unknown, result.Waits.P999, result.Waits.Max, report.LongestRefusal, result.Errors)
	if report.Versioned == 0 || result.Waits.Count == result.Waits.Failed {
		err = errors.Join(err, errors.New("the load saw no answer with a version"))
	}
	if err != nil {
		t.Error(err)
	}
	return result
}

// expiredInDoubt is how a slow upload through the routing client fails if its server fails just as it ends, and its
// reservation has expired too. Rule 7 allows that, and the history holds it as a write of unknown outcome.
const expiredInDoubt = "trickled: baton: the write may or may not have taken effect: the last attempt got 410 Gone"

// conflict is a conditional write that lost a race and had no effect. An SDK would send it again, but the load does not.
const conflict = "swap: HTTP 409 ConditionalRequestConflict"

// verifyUnharmed is verify after a single fault, when no call may fail either, but for the limits that the guarantees state.
// Another write may hide a conditional one's outcome if that stalls, or if its server fails under it, which catches one of each
// swapper at most. And if grace is so short that reservations expire during an upload, a server's fault may catch one upload of each trickler.
func (l *load) verifyUnharmed() {
	l.c.t.Helper()
	if v := l.versioned; v != nil {
		l.versioned, v.serverFails = nil, l.serverFails
		defer v.verifyUnharmed()
	}
	result := l.verify(singleFaultLimit)
	swaps, excused := result.ByKind["swap"], result.Failures[conflict]+result.HiddenAfterStall
	if l.serverFails {
		excused += min(result.HiddenAtOnce, swappers)
	}
	allowed := min(swaps.Failed, excused, swaps.Count/20)
	l.c.t.Logf("of %d conditional writes, %d stalled and lost their outcome; failed calls %v", swaps.Count, result.HiddenAfterStall, result.Failures)
	if l.serverFails && l.grace/2 < trickleFor {
		allowed += min(result.Failures[expiredInDoubt], tricklers)
	}
	if result.Failed > allowed {
		l.c.t.Errorf("%v\n%v", result.Err(), result)
	}
}
