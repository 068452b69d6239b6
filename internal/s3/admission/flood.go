package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A bucket surges if its part of the latest arrivals, at most recentArrivals, is surge times its part of the last
	// habitArrivals. It floods if it also has surge times as many requests here as all buckets usually have, and leastFlood
	// more, while the surging buckets outnumber the steady ones by as much. A hiccup piles up every bucket's requests
	// alike, so it makes no flood of a bucket that has grown to be a part of the load.
	surge, leastFlood             = 3, 8
	recentArrivals, habitArrivals = 256, 16384

	// The floods get as much as leaves all but one in harmOdds of the other requests within harm times their usual 98th percentile.
	harm, harmOdds = 1.5, 50
	leastWaits     = 20
	// Until the floods have done harm, their allowance rises so many times as fast.
	trialSpeed = 4
	// One slow request in harmOdds is usual, so mostDoubts of them in a row show no harm yet.
	mostDoubts = 2
	// The allowance is a number of requests. Below 1, it is the share of the time for which one may be running.
	firstAllowance, leastAllowance = 1, 0.2
	// Once the other buckets have been silent for this long, one more may run with each millisecond.
	lonely = 200 * time.Millisecond
)

// habit counts the arrivals of the buckets that share a slot, with a short memory and a long one.
type habit struct {
	recent, usual float64
	at            uint64 // the arrival at which they were right
	// lead gains one with each of their arrivals, and loses surge times their odds with each other one. It stays above zero,
	// so it grows from the first request of a surge, however quiet they were before.
	lead float64
}

func (h *habit) count(arrival uint64) {
	since := float64(arrival - h.at)
	h.recent, h.usual, h.at = h.recent*math.Exp(-since/recentArrivals)+1, h.usual*math.Exp(-since/habitArrivals)+1, arrival
}

// surges counts the last of all arrivals. It compares odds and not shares, so that it also finds a bucket that was large already.
func (h *habit) surges(all habit) bool {
	others := float64(all.at - h.at - 1)
	h.count(all.at)
	before := h.usual - h.recent
	odds := before / max(all.usual-all.recent-before, recentArrivals/4-before, 1) // a server that has just started assumes no habit
	h.lead = min(max(h.lead-surge*odds*others, 0)+1, h.recent)
	return h.lead >= leastFlood*(1+2*surge*odds) // chance gives a larger bucket longer leads
}

// adopt counts the last of all arrivals, and takes the recent part of them as the habit.
func (h *habit) adopt(all habit) {
	h.count(all.at)
	h.usual, h.lead = max(h.usual, all.usual*h.recent/all.recent), 0
}

// restraint finds the buckets that flood, and how many of their requests may run without slowing the others.
// A fair queue is not enough for that, since most of the harm is done inside the servers.
type restraint struct {
	all    habit
	habits [4096]habit
	// present counts the requests that are here, and steady those of the buckets that neither surge nor flood.
	present, steady int
	usualPresent    float64

	// waits is a ring of the last waits before there was a flood.
	waits [128]time.Duration
	seen  int

	floods    []*bucket
	began     time.Duration
	allowance float64
	trial     bool // the floods have done no harm yet, so the allowance rises quickly
	doubts    int  // during the trial, so many of the others' last requests were slow
	// usual is the longest harmless wait. bearable is higher while something else makes the other buckets slow.
	usual, bearable float64
	// heard is when a request of another bucket last came or went, and judged when one last went.
	heard, judged, restEnds time.Duration
	// last is the bucket that was heard, and heardBefore when any bucket but that one was.
	last        uint64
	heardBefore time.Duration
}

// hear notes that a request of a bucket that does not flood has come or gone.
func (r *restraint) hear(b *bucket, now time.Duration) {
	if b.id != r.last {
		r.last, r.heardBefore = b.id, r.heard
	}
	r.heard = now
}

// recount sets how many requests a bucket has here, and whether they count as steady.
func (r *restraint) recount(b *bucket, present int, steady bool) {
	if b.steady {
		r.steady -= b.present
	}
	r.present += present - b.present
	b.present, b.steady = present, steady
	if b.steady {
		r.steady += b.present
	}
}

// surges counts an arrival. What a bucket sent here before its route changed hands says nothing of what it sends in all.
func (r *restraint) surges(b *bucket, rerouted bool) bool {
	r.all.count(r.all.at + 1)
	h := &r.habits[b.id%uint64(len(r.habits))]
	if rerouted {
		h.adopt(r.all)
		return false
	}
	return h.surges(r.all)
}

// arrive marks a bucket that begins to flood. By the time that harm could be seen, it would have filled the server.
func (r *restraint) arrive(b *bucket, rerouted bool, now time.Duration) {
	surges := r.surges(b, rerouted)
	r.recount(b, b.present+1, !surges && !b.floods)
	if b.floods {
		return
	}
	r.hear(b, now)
	alone := len(r.floods) == 0 && now-r.heardBefore > lonely
	outnumber := r.present-r.steady >= leastFlood+surge*r.steady
	// Of buckets that surge together, the last would not pile up, since the first are restrained by then.
	piled := float64(b.present) >= leastFlood+surge*r.usualPresent || len(r.floods) > 1 && now-r.began < tick
	if alone || r.usual == 0 || !piled || !surges || !outnumber {
		return
	}
	b.floods, b.heldBack = true, now
	r.floods = append(r.floods, b)
	if len(r.floods) == 1 {
		r.began, r.allowance, r.trial, r.bearable = now, firstAllowance, true, r.usual
	}
}

// learn ends a tick. What is usual rises slowly, so that the start of a flood does not count, and falls quickly after a busy spell.
func (r *restraint) learn(running int) {
	follow := func(usual *float64, now float64) { *usual += max((now-*usual)/16, 0) + min((now-*usual)/2, 0) }
	follow(&r.usualPresent, float64(running))
	if len(r.floods) > 0 || r.seen < leastWaits {
		return
	}
	all := r.waits
	sorted := all[:min(r.seen, len(all))]
	slices.Sort(sorted)
	wait := harm * float64(sorted[len(sorted)*(harmOdds-1)/harmOdds])
	r.usual = cmp.Or(r.usual, wait)
	follow(&r.usual, min(wait, harm*r.usual))
}

// allows reports whether another request of a flood may join so many.
func (r *restraint) allows(running int, now time.Duration) bool {
	return running < r.unwatched(now) || now >= r.restEnds && running < max(int(r.allowance), 1)
}

// unwatched returns how many requests of the floods may run because the other buckets are silent.
func (r *restraint) unwatched(now time.Duration) int {
	return int((now - r.heard - lonely) / time.Millisecond)
}

// rest follows a request of a flood.
func (r *restraint) rest(now, ran time.Duration) {
	if r.allowance < 1 {
		r.restEnds = now + min(time.Duration(float64(ran)*(1/r.allowance-1)), tick)
	}
}

// judge takes the wait of a request from a bucket that does not flood.
func (r *restraint) judge(b *bucket, now, wait time.Duration) {
	// Rare requests take larger steps, so that the allowance moves about as fast.
	step := min(max((now-r.judged).Seconds(), 0.002), 0.03)
	r.hear(b, now)
	r.judged = now
	switch {
	case len(r.floods) == 0:
		r.waits[r.seen%len(r.waits)] = wait
		r.seen++
	case float64(wait) <= r.bearable && r.trial:
		r.ease(r.allowance * step * trialSpeed)
		r.doubts = 0
	case float64(wait) <= r.bearable:
		r.ease(r.allowance * step)
		r.bearable = max(r.bearable*(1-step), r.usual)
	case r.trial && r.doubts < mostDoubts:
		r.doubts++
	case r.allowance > leastAllowance:
		r.trial = r.trial && r.allowance < 2*firstAllowance // this early, the harm is that of the onset
		r.allowance = max(r.allowance/(1+step*harmOdds), leastAllowance)
	default:
		r.bearable, r.trial = r.bearable*(1+step), false
	}
}

func (r *restraint) ease(by float64) {
	r.allowance = min(r.allowance+by, limit)
	r.trial = r.trial && r.allowance < limit
}
