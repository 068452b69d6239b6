package world

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinylib/msgp/msgp"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/buffer"
)

// The errors of a call, besides wire.ErrTimeout.
var (
	ErrRefused = errors.New("connection refused")
	ErrReset   = errors.New("connection reset")
)

// Packet is a request or a reply that is about to travel.
type Packet struct {
	From, To string
	Request  *wire.Request
	Reply    *wire.Reply // nil while the request travels

	Delay time.Duration
	Lost  bool
	// Reset loses the packet and tells the caller that the connection broke.
	Reset bool
	// Repeat, if positive, is how much later a request arrives a second time.
	Repeat time.Duration
}

// Network joins processes. An address is the name of a process. Every message passes through the real codec.
// A payload stays in its sender's memory until it arrives, so a sender that frees or changes it too soon is found out.
type Network struct {
	// Meddle, if set, sees every packet and decides its fate. Without it all arrive, out of order, within a millisecond.
	Meddle func(*Packet)

	w         *World
	listeners map[string]*listener
	cuts      map[link]int
}

type link struct{ from, to string }

type listener struct {
	process *Process
	handler wire.Handler
	serving []*call
}

// NewNetwork returns a network on which nobody listens.
func NewNetwork(w *World) *Network {
	return &Network{w: w, listeners: map[string]*listener{}, cuts: map[link]int{}}
}

// Listen serves requests to p's name until p dies. Then its calls are reset, and new ones are refused.
func (n *Network) Listen(p *Process, handler wire.Handler) {
	l := &listener{process: p, handler: handler}
	n.listeners[p.Name] = l
	p.atDeath = append(p.atDeath, func() {
		for _, c := range l.serving {
			c.fail(ErrReset)
		}
	})
}

// Cut loses all that one host sends to another, until it is mended. Cuts of one link add up.
func (n *Network) Cut(from, to string) (mend func()) {
	n.cuts[link{from, to}]++
	return func() { n.cuts[link{from, to}]-- }
}

// From returns the network as p uses it.
func (n *Network) From(p *Process) wire.Network { return port{n, p} }

type port struct {
	n *Network
	p *Process
}

type call struct {
	port
	to      string
	request *wire.Request
	done    func(*wire.Reply, error) // nil once it has been called
	timeout event
}

func (p port) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if p.p.dead {
		return
	}
	c := &call{port: p, to: address, request: req, done: done}
	c.timeout = event{process: p.p, run: func() { c.end(nil, wire.ErrTimeout) }}
	p.n.w.schedule(&c.timeout, timeout)
	c.travel(&Packet{From: p.p.Name, To: address, Request: req}, req.Cargo(), c.arrive)
}

// travel borrows the cargo, and lends it to arrive.
func (c *call) travel(packet *Packet, cargo buffer.Buffer, arrive func(buffer.Buffer)) {
	n := c.n
	packet.Delay, packet.Lost = n.latency(), n.cuts[link{packet.From, packet.To}] > 0
	if n.Meddle != nil {
		n.Meddle(packet)
	}
	switch {
	case packet.Lost:
	case packet.Reset:
		c.fail(ErrReset)
	default:
		n.carry(cargo, packet.Delay, arrive)
		if packet.Repeat > 0 && packet.Reply == nil {
			n.carry(cargo, packet.Delay+packet.Repeat, arrive)
		}
	}
}

func (n *Network) carry(cargo buffer.Buffer, delay time.Duration, arrive func(buffer.Buffer)) {
	held := cargo.Share()
	n.w.After(delay, func() {
		arrive(held)
		held.Release()
	})
}

func (n *Network) latency() time.Duration { return n.w.Between(100*time.Microsecond, time.Millisecond) }

// arrive encodes the request only now, so that a sender that changes it in flight is found out.
func (c *call) arrive(cargo buffer.Buffer) {
	l := c.n.listeners[c.to]
	if l == nil || l.process.dead {
		c.fail(ErrRefused)
		return
	}
	req := &wire.Request{}
	c.n.recode(c.request, req)
	req.SetCargo(l.process.buffers.Copy(cargo.Bytes()))
	l.serving = append(l.serving, c)
	l.process.Go(func() {
		began := l.process.Elapsed()
		reply := l.handler(req)
		assert.True(!req.Kind().Prompt() || l.process.Elapsed() == began, "the handler of a prompt kind never waits")
		req.Payload.Release()
		i := slices.Index(l.serving, c)
		l.serving = slices.Delete(l.serving, i, i+1)
		c.travel(&Packet{From: c.to, To: c.p.Name, Request: req, Reply: reply}, reply.Cargo(), func(cargo buffer.Buffer) {
			copied := &wire.Reply{}
			c.n.recode(reply, copied)
			copied.SetCargo(req.Kind(), c.p.buffers.Copy(cargo.Bytes()))
			c.endAfter(0, copied, nil)
		})
		reply.Release()
	})
}

func (n *Network) recode(from msgp.Marshaler, into msgp.Unmarshaler) {
	encoded, err := from.MarshalMsg(nil)
	if err == nil {
		_, err = into.UnmarshalMsg(encoded)
	}
	clear(encoded) // a frame's memory is reused, so no message may point into it
	if err != nil {
		n.w.Fail(fmt.Errorf("a %T does not survive the codec: %w", from, err))
	}
}

// fail tells the caller, if it can hear the other host.
func (c *call) fail(err error) {
	if c.n.cuts[link{c.to, c.p.Name}] == 0 {
		c.endAfter(c.n.latency(), nil, err)
	}
}

func (c *call) endAfter(d time.Duration, reply *wire.Reply, err error) {
	c.n.w.schedule(&event{process: c.p, run: func() { c.end(reply, err) }}, d)
}

func (c *call) end(reply *wire.Reply, err error) {
	done := c.done
	if done == nil {
		reply.Release()
		return
	}
	c.done = nil
	c.n.w.cancel(&c.timeout)
	done(reply, err)
}
