package pace

import (
	"slices"
	"sort"
	"time"

	"baton.example/baton/internal/sys/env"
)

const (
	// A busy server starts background work while less than busyBytes of it is under way. That is also its floor.
	busyBytes = 2 << 20
	// turnOverhead stands for the costs of a turn that do not depend on its size.
	turnOverhead = 64 << 10
	// turnBytes is what a turn may take on average, however quiet the server is. Coding a large blob takes more.
	turnBytes = 1 << 20
	// defaultTurns bounds the turns of a quiet server, and so their memory.
	defaultTurns = 64
	// fullRate is the bytes a second that repair gets for each core, while none is idle. As rebuilt shards they take a tenth of it.
	fullRate = 8 << 20
	// starving is how long a class may go without a turn.
	starving = 100 * time.Millisecond
)

// Class orders background work. A lower one goes first, but one that has had no turn for a while gets one.
type Class int

const (
	// LastCopy saves a blob that one more failure would lose. It comes before requests, and runs as on a quiet server.
	LastCopy Class = iota
	// Repair restores a copy or a shard that is missing.
	Repair
	// Move copies what is already safe where it is.
	Move
	// Upkeep can wait: coding, auditing, migrating.
	Upkeep
	classes
)

// Work describes one turn.
type Work struct {
	Class Class
	// Rank orders the work within its class. The higher goes first.
	Rank int
	// Bytes is about how much it reads or writes.
	Bytes int64
	// Peer, if not zero, is the server that it waits for. One peer gets half the allowance at most, so one that hangs does not
	// hold up the others.
	Peer uint64
}

func (w Work) cost() int64 { return w.Bytes + turnOverhead }

// load is some of the work that is under way.
type load struct {
	turns int
	bytes int64
}

func (l load) plus(turns int, w Work) load {
	return load{l.turns + turns, l.bytes + int64(turns)*w.cost()}
}

type waiter struct {
	Work
	admitted env.Signal
}

// turns is guarded by the pacer's lock.
type turns struct {
	most    int
	all     load
	upkeep  load
	ofClass [classes]int
	served  [classes]time.Duration // when each last had a turn under way
	ofPeer  map[uint64]load
	// waiting has at most one entry for each task.
	waiting [classes][]waiter

	// resting counts the rests that each class has yet to wait out.
	resting [classes]int

	boost boost // of busyBytes
	// usual is how long a turn takes with no boost.
	usual time.Duration
	// crowded says that work has waited for the allowance in this period. took is for the turns that have ended, and are yet to be judged.
	crowded bool
	took    time.Duration
	ended   int
}

// LimitTurns sets how many turns may be under way, however small they are and however quiet the server is.
func (p *Pacer) LimitTurns(most int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turns.most = max(most, 1)
}

// Turn waits until the work fits the server's one allowance. The caller does the work, and then calls done.
// It must not ask for another turn in between.
func (p *Pacer) Turn(w Work) (done func()) {
	admitted := p.rt.NewSignal()
	p.changeTurns(func(t *turns) {
		queue := t.waiting[w.Class]
		place := sort.Search(len(queue), func(i int) bool { return queue[i].Rank < w.Rank })
		t.waiting[w.Class] = slices.Insert(queue, place, waiter{w, admitted})
	})
	admitted.Wait(env.Forever)
	began := p.rt.Elapsed()
	return func() { p.endTurn(w, began) }
}

func (p *Pacer) endTurn(w Work, began time.Duration) {
	now := p.rt.Elapsed()
	p.changeTurns(func(t *turns) {
		t.count(-1, w)
		if t.crowded {
			t.took, t.ended = t.took+now-began, t.ended+1
		}
	})
}

// restClass starts no more of a class for a while. The caller holds the lock.
func (p *Pacer) restClass(class Class, rest time.Duration) {
	p.turns.resting[class]++
	p.rt.Go(func() {
		env.Sleep(p.rt, rest)
		p.changeTurns(func(t *turns) { t.resting[class]-- })
	})
}

func (p *Pacer) changeTurns(change func(*turns)) {
	now := p.rt.Elapsed()
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.turns)
	p.admit(now)
}

func (t *turns) count(turns int, w Work) {
	t.all = t.all.plus(turns, w)
	t.ofClass[w.Class] += turns
	if w.Class == Upkeep {
		t.upkeep = t.upkeep.plus(turns, w)
	}
	if w.Peer != 0 {
		t.ofPeer[w.Peer] = t.ofPeer[w.Peer].plus(turns, w)
	}
}

// admit starts what fits: the lowest class first, and within a class by rank, and then in the order of arrival.
// A class that has just been served is likely to ask again, so those after it leave half the turns free.
func (p *Pacer) admit(now time.Duration) {
	t, full, outranked := &p.turns, false, false
	for class := range classes {
		allowed := load{t.most, int64(t.most) * (turnBytes + turnOverhead)}
		if class != LastCopy && p.holdsBack(now) {
			bytes := int64(busyBytes * t.boost)
			if class != Upkeep {
				bytes += t.upkeep.bytes // or one batch of coding would stop all repair for as long as it takes
			}
			allowed.bytes = max(min(bytes, allowed.bytes), busyBytes)
		}
		if outranked {
			allowed.turns = max(allowed.turns/2, 1)
		}
		if t.ofClass[class] > 0 {
			t.served[class] = now
		}
		for i := 0; i < len(t.waiting[class]) && t.resting[class] == 0; {
			w := t.waiting[class][i]
			peer := t.ofPeer[w.Peer]
			if t.all.turns > 0 && now-t.served[class] < starving {
				full = full || t.all.turns >= allowed.turns || t.all.bytes >= allowed.bytes
				if full {
					break
				}
				if 2*peer.turns >= allowed.turns || 2*peer.bytes >= allowed.bytes {
					i++
					continue
				}
			}
			t.waiting[class] = slices.Delete(t.waiting[class], i, i+1)
			t.count(1, w.Work)
			t.served[class] = now
			w.admitted.Notify()
			if (class == Repair || class == Move) && p.fullCores > 0 && p.holdsBack(now) {
				p.restClass(class, time.Duration(float64(w.cost())/(fullRate*p.fullCores)*float64(time.Second)))
			}
		}
		if len(t.waiting[class]) > 0 && p.holdsBack(now) {
			t.crowded = true
			p.notePaced()
		}
		outranked = outranked || t.served[class] > 0 && now-t.served[class] < starving
	}
}
