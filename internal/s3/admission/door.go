package admission

import "time"

const (
	// This many running requests fill the batches of the network and the disk. Fewer would leave the cores idle behind a slow disk.
	runningPerCore            = 16
	leastRunning, mostRunning = 128, 512
	// While fewer than longQueue wait, nothing is refused. So a closed loop of up to that many clients never is.
	longQueue = 512
	// maxWaiting and maxWait bound the queue even when the server is stalled rather than overloaded.
	maxWaiting = 8192
	maxWait    = 20 * time.Second

	// A request stops counting as running after its tenure, which is tenureFactor times the mean request.
	// So slow clients, and routes whose owners are down, cannot shut out the rest.
	tenureFactor         = 16
	minTenure, maxTenure = 20 * time.Millisecond, 2 * time.Second

	// A refusal costs about a third of a small request, so refusing all of an overload could leave time for little else.
	// The budget for refusals is so many a second for each core, or a share of what is served. Past it, requests wait
	// instead, which holds back any client whose connections are bounded.
	refusalsPerCore = 500
	refusalShare    = 0.2
	// Once the queue would take overloadWait to serve, they are refused after all, but only after a delay, which does the same.
	overloadWait = 2 * time.Second
	refusalDelay = 500 * time.Millisecond

	tick = 50 * time.Millisecond
)

// lane runs its requests in the order of their arrival.
type lane struct{ waiting, running queue }

// door is the logic of a Gate. It is told the time, and never blocks.
type door struct {
	decided           func(*Ticket) // is told when a ticket that had to wait starts or expires
	cores, maxRunning int
	now               time.Duration
	ticked            time.Duration

	ordinary, restrained lane
	waitingOf, runningOf [slots]uint16
	flowsWaiting         int
	budget               float64 // the refusals that may be made now
	meanRun              time.Duration

	pressure pressure
	noise    noise
}

func (d *door) init(cores int, decided func(*Ticket)) {
	d.decided, d.cores, d.maxRunning = decided, cores, min(max(runningPerCore*cores, leastRunning), mostRunning)
	d.noise.first, d.noise.unrestrained = firstPerCore*float64(cores), float64(d.maxRunning)
}

func (d *door) waiting() int { return d.ordinary.waiting.len + d.restrained.waiting.len }

func (d *door) limit(l *lane) int {
	if l == &d.restrained && d.noise.restrained != 0 {
		return d.noise.limit(d.now)
	}
	return d.maxRunning
}

// wake does what the passing of time calls for.
func (d *door) wake(now time.Duration) {
	d.advance(now)
	d.dispatch(&d.ordinary, &d.restrained)
}

// arrive leaves the ticket running, waiting, or outside if it is refused.
func (d *door) arrive(t *Ticket, flow flowID, now time.Duration) {
	d.advance(now)
	d.pressure.arrivals++
	before := d.noise.restrained
	d.noise.arrive(flow, int(d.runningOf[flow.slot()]), d.ordinary.running.len, d.now)
	d.regroup(before)
	t.flow, t.arrived, t.lane = flow, d.now, &d.ordinary
	if flow == d.noise.restrained {
		t.lane = &d.restrained
	}
	d.dispatch(t.lane) // not both: the worst time to start a restrained request is along with another's
	switch {
	case t.lane.running.len < d.limit(t.lane):
		d.start(t)
	case d.budget >= 1 && d.pressure.overloaded() && d.exceedsShare(flow):
		d.budget--
		d.pressure.refusals++
	case d.full() && d.exceedsShare(flow):
		t.delayed = true
		d.pressure.refusals++
	default:
		t.state = waiting
		t.lane.waiting.push(t)
		d.waitingOf[flow.slot()]++
		if d.waitingOf[flow.slot()] == 1 {
			d.flowsWaiting++
		}
	}
}

// exceedsShare reports whether the queue is long, and the flow has at least half an equal share of it.
func (d *door) exceedsShare(flow flowID) bool {
	return d.waiting() >= longQueue && int(d.waitingOf[flow.slot()]) >= d.waiting()/d.flowsWaiting/2
}

func (d *door) full() bool {
	return d.waiting() >= maxWaiting || d.pressure.overloaded() && float64(d.waiting()) > d.pressure.served*overloadWait.Seconds()
}

func (d *door) start(t *Ticket) {
	t.state, t.started = running, d.now
	t.lane.running.push(t)
	d.runningOf[t.flow.slot()]++
}

// unlist takes a ticket out of whichever queue it is in.
func (d *door) unlist(t *Ticket) {
	switch t.state {
	case running:
		t.lane.running.remove(t)
		d.runningOf[t.flow.slot()]--
	case waiting:
		t.lane.waiting.remove(t)
		d.waitingOf[t.flow.slot()]--
		if d.waitingOf[t.flow.slot()] == 0 {
			d.flowsWaiting--
		}
	}
	t.state = outside
}

// leave is for a ticket that was not refused on arrival, whether it has run or has given up waiting.
func (d *door) leave(t *Ticket, now time.Duration) {
	d.advance(now)
	if t.state != waiting && !t.expired && !t.yielded {
		d.pressure.completions++
		ran := d.now - t.started
		if ran < maxTenure { // anything slower was waiting for something other than this server
			d.meanRun += (ran - d.meanRun) / 64
		}
		d.noise.observe(t.flow, d.now, min(ran, d.tenure()), d.now-t.arrived)
	}
	d.unlist(t)
	d.dispatch(&d.ordinary, &d.restrained)
}

// yield counts a running ticket as served, but not its time, which its client set. One that is outside is left alone.
func (d *door) yield(t *Ticket, now time.Duration) {
	d.advance(now)
	if t.state != running {
		return
	}
	t.yielded = true
	d.pressure.completions++
	d.noise.excuse(t.flow, d.now-t.started)
	d.unlist(t)
	d.dispatch(&d.ordinary, &d.restrained)
}

func (d *door) tenure() time.Duration { return min(max(tenureFactor*d.meanRun, minTenure), maxTenure) }

// dispatch starts as many as may run. Afterwards, a lane with room has nobody waiting.
func (d *door) dispatch(lanes ...*lane) {
	for _, l := range lanes {
		for t := l.running.first; t != nil && d.now-t.started > d.tenure(); t = l.running.first {
			d.unlist(t)
		}
		for t := l.waiting.first; t != nil; t = l.waiting.first {
			t.expired = d.now-t.arrived > maxWait
			if !t.expired && l.running.len >= d.limit(l) {
				break
			}
			d.unlist(t)
			if !t.expired {
				d.start(t)
			}
			d.decided(t)
		}
	}
}

// advance sets the time, which callers read before they take the gate's lock.
func (d *door) advance(now time.Duration) {
	d.now = max(d.now, now)
	span := d.now - d.ticked
	if span < tick {
		return
	}
	rate := max(float64(refusalsPerCore*d.cores), refusalShare*d.pressure.served)
	d.ticked, d.budget = d.now, min(d.budget+rate*span.Seconds(), rate)
	before := d.noise.restrained
	queued := d.waiting()
	if d.noise.suspected && d.noise.limiting() {
		queued = d.ordinary.waiting.len // a suspect's backlog is the gate's own doing
	}
	d.pressure.tick(span, queued, d.noise.gathered, d.noise.limiting())
	if d.pressure.catchingUp(d.waiting()) {
		d.noise.streak, d.noise.dominant = 0, 0 // a restraint now could fill the queue, and no bucket is to blame
	}
	waited := time.Duration(0)
	if t := d.restrained.waiting.first; t != nil {
		waited = d.now - t.arrived
	}
	d.noise.tick(d.now, span, d.restrained.waiting.len, waited, d.pressure.blameless())
	d.regroup(before)
}

// regroup moves the waiting requests of a flow that has just been restrained to their own lane.
func (d *door) regroup(before flowID) {
	if noisy := d.noise.restrained; noisy != before {
		var next *Ticket
		for t := d.ordinary.waiting.first; t != nil; t = next {
			next = t.next
			if t.flow == noisy {
				d.ordinary.waiting.remove(t)
				t.lane = &d.restrained
				d.restrained.waiting.push(t)
			}
		}
	}
}
