// Package pushes keeps the bytes that gateways push to a holder, until a server orders them stored (rules G4 and G5).
// It touches no disk, so a gateway's key cannot fill one.
package pushes

import (
	"crypto/subtle"
	"maps"
	"sync"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

const (
	// life is how long a push is kept.
	life = 2 * time.Second
	// moment is how long an order waits for its push, which it often overtakes. Writers take that much for noise when they compare holders.
	moment = 5 * time.Millisecond
	// mostPushes bounds those of one life.
	mostPushes = 1 << 16
)

// Outcome is what has become of a push.
type Outcome string

// The outcomes.
const (
	Used    Outcome = "used"
	Expired Outcome = "expired" // no order came, or its server had given up
	Refused Outcome = "refused" // there was no room
	Wrong   Outcome = "wrong"   // its bytes were not the server's
)

// Pool is safe for concurrent use.
type Pool struct {
	rt    env.Runtime
	limit int64

	mu     sync.Mutex
	used   int64
	byName map[wire.PushName]*push
	// aging has the pushes of the last life, the oldest first, even if they have been taken. A task runs while there are any.
	aging  []*push
	counts map[Outcome]int64
}

// push is made by the first of its bytes and its order. The pool's lock guards it.
type push struct {
	name  wire.PushName
	made  time.Duration
	inlet *Inlet        // nil until it begins
	data  buffer.Buffer // empty until it has ended, and for good if it was refused or has broken off
	ended env.Latch
}

// NewPool returns a pool of so many bytes.
func NewPool(rt env.Runtime, limit int64) *Pool {
	counts := map[Outcome]int64{Used: 0, Expired: 0, Refused: 0, Wrong: 0}
	return &Pool{rt: rt, limit: limit, byName: map[wire.PushName]*push{}, counts: counts}
}

// Counts returns how often each outcome has come about.
func (p *Pool) Counts() map[Outcome]int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.counts)
}

// Inlet is one connection's way into the pool. It may hold no more than it leaves free, so one takes half at most.
type Inlet struct {
	pool *Pool
	used int64 // guarded by the pool
}

// NewInlet returns an inlet, which needs no closing.
func (p *Pool) NewInlet() *Inlet { return &Inlet{pool: p} }

func cost(size int) int64 { return int64(max(size, buffer.PageSize)) }

// charge needs the lock.
func (in *Inlet) charge(bytes int64) { in.used, in.pool.used = in.used+bytes, in.pool.used+bytes }

// Receive takes a push of some size, and has fill read its bytes. It does not call that if it refuses the push.
// A push of no bytes says that the gateway has none to give.
func (in *Inlet) Receive(name wire.PushName, size int, fill func([]byte) error) error {
	p := in.pool
	b := in.begin(name, size)
	if b == nil {
		return nil
	}
	defer b.ended.Open()
	data := p.rt.Buffers().Get(size)
	err := fill(data.Bytes())
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil && p.byName[name] == b {
		b.data = data
	} else {
		in.charge(-cost(size)) // only now, or connections that stall could hold any amount
		data.Release()
	}
	return err
}

// begin returns nil unless the bytes are wanted. It remembers even a push that finds no room, so that its server need not wait.
func (in *Inlet) begin(name wire.PushName, size int) *push {
	p := in.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.named(name)
	if b == nil || b.inlet != nil {
		p.counts[Refused]++
		return nil
	}
	b.inlet = in
	if size == 0 || in.used+cost(size) > p.limit-p.used-cost(size) {
		p.counts[Refused]++
		b.ended.Open()
		return nil
	}
	in.charge(cost(size))
	return b
}

// named needs the lock. It returns nil if there are too many pushes for another.
func (p *Pool) named(name wire.PushName) *push {
	if p.byName[name] == nil && len(p.aging) < mostPushes {
		if len(p.aging) == 0 {
			p.rt.Go(p.sweep)
		}
		p.byName[name] = &push{name: name, made: p.rt.Elapsed()}
		p.aging = append(p.aging, p.byName[name])
	}
	return p.byName[name]
}

// remove needs the lock. It gives its caller the bytes, if the push still has any.
func (p *Pool) remove(b *push) (data buffer.Buffer) {
	if p.byName[b.name] == b {
		delete(p.byName, b.name)
	}
	if data, b.data = b.data, data; data.Len() > 0 {
		b.inlet.charge(-cost(data.Len()))
	}
	return data
}

// take gives its caller the bytes that an order describes, if the status is OK. A push serves one order.
func (p *Pool) take(order *wire.PutPush) (none buffer.Buffer, _ wire.Status) {
	p.mu.Lock()
	b := p.named(order.Name)
	p.mu.Unlock()
	if b == nil {
		return none, wire.Absent
	}
	if !b.ended.Wait(p.rt, moment) {
		return none, wire.Awaited
	}
	p.mu.Lock()
	data := p.remove(b)
	p.mu.Unlock()
	if data.Len() == 0 {
		return none, wire.Absent
	}
	mac := order.Key.MAC(data.Bytes())
	p.mu.Lock()
	defer p.mu.Unlock()
	if subtle.ConstantTimeCompare(mac[:], order.MAC[:]) != 1 {
		p.counts[Wrong]++
		data.Release()
		return none, wire.Absent
	}
	p.counts[Used]++
	return data, wire.OK
}

func (p *Pool) sweep() {
	for more := true; more; more = p.expire() {
		env.Sleep(p.rt, env.UntilTick(p.rt, life/4))
	}
}

// expire reports whether any push is left to age.
func (p *Pool) expire() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; len(p.aging) > 0 && p.rt.Elapsed()-p.aging[0].made >= life; p.aging = p.aging[1:] {
		if unused := p.remove(p.aging[0]); unused.Len() > 0 {
			p.counts[Expired]++
			unused.Release()
		}
	}
	return len(p.aging) > 0
}

// Register adds the handler of orders, which hands the bytes to that of PutCopy.
func (p *Pool) Register(m *wire.Mux) {
	m.On(wire.KindPutPush, func(req *wire.Request) *wire.Reply {
		data, status := p.take(req.PutPush)
		if status != wire.OK {
			return &wire.Reply{Status: status}
		}
		defer data.Release()
		return m.Handle(&wire.Request{From: req.From, To: req.To, Left: req.Left, PutCopy: &req.PutPush.Copy, Payload: data})
	})
}
