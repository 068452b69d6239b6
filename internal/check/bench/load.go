package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/check/history"
)

const (
	// maxInFlight bounds an open loop's connections, unless its Pace does. Past it requests queue, and their waits show that.
	maxInFlight = 4096
	listLimit   = 50
	// Swappers race in groups on one key, which changes after swapsPerKey turns so that the race visits many routes.
	swapGroup   = 3
	swapsPerKey = 60
	swapPause   = 50 * time.Millisecond
)

// Pace is an open loop if Rate is above 0, and a closed loop otherwise.
type Pace struct {
	Rate     float64 // requests a second, due at random times whether or not earlier ones have been answered
	Workers  int     // clients that each send a request when their last has been answered
	MainOnly bool    // leaves out the tricklers and the swappers
	// Overload gives each call one attempt, and counts those that get SlowDown apart instead of as failures.
	// So it does with those that find every connection busy, which it does not send.
	Overload bool
	// Connections bounds the requests of an open loop that are in flight. Zero means 4,096.
	Connections int
	// From FallsAfter on, the rate of an open loop is FallsTo, unless that is zero.
	FallsAfter time.Duration
	FallsTo    float64
}

// Validate names a setting that is out of range.
func (p Pace) Validate() error {
	if p.Connections < 0 {
		return errors.New("the number of connections cannot be negative")
	}
	if p.FallsTo != 0 && (p.FallsTo < 1 || p.FallsTo > p.Rate) {
		return errors.New("a load can fall only to a rate from 1 to its own")
	}
	if p.Rate >= 1 && p.Rate <= 1e7 || p.Rate == 0 && p.Workers > 0 && p.Workers <= maxInFlight {
		return nil
	}
	return errors.New("a load needs a rate from 1 to 10,000,000, or from 1 to 4096 workers")
}

// Load is load that is running.
type Load struct {
	bench    *Bench
	ctx      context.Context
	pace     Pace
	began    time.Time
	counters counters
	rivals   rivals

	running                  context.Context
	stop                     context.CancelFunc
	stopAt                   atomic.Int64 // a time.Duration since began
	main, side               sync.WaitGroup
	servers, proxies, client *cpuMeter
	unsent                   int
	maxLag                   time.Duration

	done, failed, slowest atomic.Int64

	mu      sync.Mutex
	samples []sample
	slow    []slowCall
	timed   []TimedCall
}

// Start begins a load at a valid pace. It runs until Stop; ending ctx cuts its requests short.
func (b *Bench) Start(ctx context.Context, pace Pace) *Load {
	l := &Load{bench: b, ctx: ctx, pace: pace, servers: newCPUMeter(b.connection.pids)}
	l.proxies = newCPUMeter(func() []int { return b.connection.proxies })
	l.client = newCPUMeter(func() []int { return []int{os.Getpid()} })
	l.running, l.stop = context.WithCancel(ctx)
	l.stopAt.Store(1<<63 - 1)
	l.began = time.Now()
	if pace.Rate > 0 {
		l.main.Go(func() { l.dispatch(pace.Rate) })
	} else {
		for range pace.Workers {
			l.spawn(&l.main, func(w *worker) {
				for l.running.Err() == nil {
					w.mixed(l.now())
				}
			})
		}
	}
	l.main.Go(func() {
		for Sleep(l.running, 250*time.Millisecond) {
			l.servers.sample()
		}
	})
	if pace.MainOnly {
		return l
	}
	for i := range b.workload.Tricklers {
		l.spawn(&l.side, func(w *worker) { w.trickle(i) })
	}
	for range b.workload.Swappers {
		l.spawn(&l.side, (*worker).swap)
	}
	return l
}

// Run runs a load for a while.
func (b *Bench) Run(ctx context.Context, pace Pace, d time.Duration) *Result {
	l := b.Start(ctx, pace)
	Sleep(ctx, d)
	return l.Stop()
}

func (l *Load) now() time.Duration { return time.Since(l.began) }

// dispatch hands each request to an idle worker, or a new one. It goes on until all that were due before Stop are sent.
func (l *Load) dispatch(rate float64) {
	work := make(chan time.Duration)
	defer close(work)
	rng, workers := l.bench.newCaller(l.ctx, &l.counters).rng, 0
	for due := time.Duration(0); ; {
		if l.pace.FallsTo > 0 && due >= l.pace.FallsAfter {
			rate = l.pace.FallsTo
		}
		due += time.Duration(rng.ExpFloat64() / rate * float64(time.Second))
		time.Sleep(due - l.now())
		if due >= time.Duration(l.stopAt.Load()) || l.ctx.Err() != nil {
			return
		}
		select {
		case work <- due:
		default:
			if workers == cmp.Or(l.pace.Connections, maxInFlight) {
				if l.pace.Overload {
					l.unsent++
				} else {
					work <- due
				}
				break
			}
			workers++
			first := due
			l.spawn(&l.main, func(w *worker) {
				w.mixed(first)
				for later := range work {
					w.mixed(later)
				}
			})
		}
		l.maxLag = max(l.maxLag, l.now()-due)
	}
}

// Glance is a line of live progress: the calls so far, and the longest wait since the last Glance.
func (l *Load) Glance() string {
	return fmt.Sprintf("%8d done, %d failed, slowest %6.1f ms", l.done.Load(), l.failed.Load(), milliseconds(time.Duration(l.slowest.Swap(0))))
}

// Stop waits for the requests that are already due, trickled uploads included.
func (l *Load) Stop() *Result {
	l.stopAt.Store(int64(l.now()))
	l.stop()
	l.main.Wait()
	r := &Result{Began: l.began, Seconds: l.now().Seconds(), MaxLag: milliseconds(l.maxLag), Unsent: l.unsent, Written: l.bench.Written()}
	if done := float64(l.done.Load()); done > 0 {
		r.Rate = done / r.Seconds
		r.ServerCPU = float64(l.servers.sample().Microseconds()) / done
		r.ProxyCPU = float64(l.proxies.sample().Microseconds()) / done
		r.ClientCPU = float64(l.client.sample().Microseconds()) / done
	}
	r.ServerMemory = l.servers.peakMemory
	l.side.Wait()
	r.Retries, r.Misses, r.samples = l.counters.retries.Load(), l.counters.misses.Load(), l.samples
	r.Errors, r.Failures, r.slow, r.Timed = l.counters.attempts.all(), l.counters.calls.all(), l.slow, l.timed
	r.HiddenAfterStall, r.HiddenAtOnce = int(l.rivals.hiddenAfterStall.Load()), int(l.rivals.hiddenAtOnce.Load())
	slices.SortFunc(r.samples, func(a, b sample) int { return cmp.Compare(a.due, b.due) })
	r.summarize()
	return r
}

// worker is a caller that keeps samples.
type worker struct {
	*caller
	load    *Load
	samples []sample
}

func (l *Load) spawn(group *sync.WaitGroup, run func(*worker)) {
	group.Go(func() {
		w := &worker{caller: l.bench.newCaller(l.ctx, &l.counters), load: l}
		w.once = l.pace.Overload
		run(w)
		l.mu.Lock()
		defer l.mu.Unlock()
		l.samples = append(l.samples, w.samples...)
	})
}

func (w *worker) record(c class, due time.Duration, err error) {
	l := w.load
	wait := max(0, l.now()-due)
	if l.pace.Overload && errorCode(err) == slowDown {
		c, err = classShed, nil
	}
	s := sample{due: due, wait: wait, size: int32(w.story.size), class: c, failed: err != nil}
	w.samples = append(w.samples, s)
	if w.connection.explain && wait >= notedFrom && getOrPut(&s) {
		l.mu.Lock()
		l.slow = append(l.slow, explain(s, l.began.Add(due), w.story))
		l.mu.Unlock()
	}
	if w.story.timed && err == nil && getOrPut(&s) {
		at := l.began.Add(due)
		l.mu.Lock()
		l.timed = append(l.timed, TimedCall{Due: at, Kind: c.String(), Wait: wait, Parts: explain(s, at, w.story).parts})
		l.mu.Unlock()
	}
	if err != nil {
		l.failed.Add(1)
		l.counters.calls.note(c.String()+": ", err)
	} else if c < classTrickled {
		l.done.Add(1)
	}
	for seen := l.slowest.Load(); int64(wait) > seen && !l.slowest.CompareAndSwap(seen, int64(wait)); {
		seen = l.slowest.Load()
	}
}

func (w *worker) pickKey() keyID {
	if w.workload.RecentFiles > 0 {
		return w.place(sharedKeys, w.rng.IntN(w.workload.RecentFiles))
	}
	return keyID{int32(w.buckets.pick(w.rng)), sharedKeys, uint64(w.keys.pick(w.rng))}
}

func (w *worker) pickKeyToPut() keyID {
	if w.workload.ColdPuts > 0 && w.rng.Float64() < w.workload.ColdPuts {
		return w.place(coldKeys, next(&w.turns.cold, w.workload.ColdFiles))
	}
	if w.workload.RecentFiles > 0 {
		return w.place(sharedKeys, next(&w.turns.recent, w.workload.RecentFiles))
	}
	if len(w.editing) > 0 {
		file := &w.editing[w.rng.IntN(len(w.editing))]
		if file.Load() == 0 || w.rng.Float64() < w.workload.NewKeys {
			file.Store(w.calls.Add(1))
		}
		n := file.Load()
		return keyID{int32(scatter(n) % uint64(w.workload.Buckets)), newKeys, n}
	}
	id := w.pickKey()
	if w.rng.Float64() < w.workload.NewKeys {
		id.family, id.index = newKeys, w.calls.Add(1)
	}
	return id
}

func (w *worker) mixed(due time.Duration) {
	var err error
	c, mix, hotKey := classGet, &w.workload, keyID{family: sharedKeys}
	switch x := w.rng.Float64(); {
	case x < mix.Puts*mix.HotPuts:
		c, err = classHotPut, w.put(hotKey, putOptions{})
	case x < mix.Puts:
		c, err = classPut, w.put(w.pickKeyToPut(), putOptions{})
	case x < mix.Puts+mix.Deletes:
		c, err = classDelete, w.delete(w.pickKey())
	case x < mix.Puts+mix.Deletes+mix.Heads:
		c, err = classHead, w.head()
	case x < mix.Puts+mix.Deletes+mix.Heads+mix.Lists:
		c = classList
		from := w.key(w.pickKey())
		_, err = w.list(from.Bucket, w.prefix+string(sharedKeys), from.Name, listLimit)
	case mix.ColdGets > 0 && w.rng.Float64() < mix.ColdGets:
		c, err = classColdGet, w.coldGet()
	case mix.HotGets > 0 && w.rng.Float64() < mix.HotGets:
		c = classHotGet
		_, err = w.read(history.Get, hotKey)
	default:
		_, err = w.read(history.Get, w.pickKey())
	}
	w.record(c, due, err)
}

// trickle staggers the tricklers, so that at any instant uploads are at every stage.
func (w *worker) trickle(index int) {
	l, each := w.load, w.workload.TrickleFor
	for pause := each * time.Duration(index) / time.Duration(w.workload.Tricklers); Sleep(l.running, pause); pause = 0 {
		end := time.Now().Add(each)
		w.record(classTrickled, end.Sub(l.began), w.put(w.pickKeyToPut(), putOptions{trickleUntil: end}))
	}
}

// swap reads a key and replaces what it found. Now and then it deletes the key, so that creation is raced for too.
func (w *worker) swap() {
	groups := uint64(w.workload.Swappers+swapGroup-1) / swapGroup
	for Sleep(w.load.running, swapPause) {
		turn := w.swaps.Add(1)
		index := turn/(swapsPerKey*groups)*groups + turn%groups
		id, due := keyID{int32(scatter(index) % uint64(w.workload.Buckets)), swapKeys, index}, w.load.now()
		found, err := w.read(history.Get, id)
		switch {
		case err != nil:
			w.record(classGet, due, err)
		case w.rng.IntN(10) == 0:
			w.record(classDelete, due, w.load.rivals.delete(id, func() error { return w.delete(id) }))
		default:
			w.record(classSwap, due, w.load.rivals.swap(id, func() error { return w.put(id, putOptions{replace: &found}) }))
		}
	}
}
