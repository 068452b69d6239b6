package mux

import (
	"bufio"
	"context"
	"io"
	"net"
	"os"
	"time"

	"baton.example/baton/internal/proto/wire"
)

// The passes of a download travel beside its bytes, and the first of them before its head. The gateway sends a receipt
// for each in turn. The server sends the bytes that follow the passes only once it has the last receipt, or a refusal.

// gotBlob is the count of a receipt that is no refusal, and early that of a pass which stands for nothing yet (rule G7).
const gotBlob, early = 1, 1

// Passes is the gateway's end of an answer that has passes. Its Lend returns only the bytes that the server sends.
type Passes struct{ *call }

func (c *Client) readPass(h header, from *bufio.Reader) error {
	message, pass := make([]byte, h.length), new(wire.Pass)
	if _, err := io.ReadFull(from, message); err != nil {
		return err
	}
	if _, err := pass.UnmarshalMsg(message); err != nil {
		return h.malformed()
	}
	if download := c.find(h.call); download != nil && !download.receivePass(pass, h.count == early) {
		return h.malformed()
	}
	return nil
}

// receivePass reports false if the server had no right to send it.
func (c *call) receivePass(p *wire.Pass, isEarly bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if isEarly {
		c.early = p
		signal(c.arrived)
		return c.takesPasses
	}
	if c.begun {
		signal(c.arrived)
	} else {
		c.passing = true
	}
	c.passes = append(c.passes, p)
	return c.takesPasses && len(c.passes) <= wire.PassesAhead
}

// awaitEarlyPass returns nil if the answer begins first, or the call ends.
func (c *call) awaitEarlyPass() *wire.Pass {
	for c.takesPasses && c.ctx.Err() == nil {
		c.mu.Lock()
		pass, over := c.early, c.begun || c.failure != nil
		c.mu.Unlock()
		if pass != nil || over {
			return pass
		}
		select {
		case <-c.arrived:
		case <-c.ctx.Done():
		}
	}
	return nil
}

// hasPasses is for a call whose head has come.
func (c *call) hasPasses() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.passing
}

// NextPass returns nil if none has come, unless it is to wait.
func (p *Passes) NextPass(wait bool) (*wire.Pass, error) {
	for p.ctx.Err() == nil {
		if pass, err := p.takePass(); pass != nil || err != nil || !wait {
			return pass, err
		}
		select {
		case <-p.arrived:
		case <-p.ctx.Done():
		}
	}
	return nil, context.Cause(p.ctx)
}

func (c *call) takePass() (pass *wire.Pass, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(c.passes) > 0:
		pass, c.passes = c.passes[0], c.passes[1:]
		return pass, nil
	case c.left == 0:
		return nil, io.ErrUnexpectedEOF
	}
	return nil, c.failure
}

// Receipt tells the server that the blob of its oldest pass is in hand, or else that it must send all the rest.
func (p *Passes) Receipt(got bool) {
	p.mu.Lock()
	open := p.left > 0 && p.failure == nil
	p.passing = got
	p.mu.Unlock()
	h := header{kind: kindReceipt, call: p.id}
	if got {
		h.count = gotBlob
	}
	if open {
		p.client.out.post(h)
	}
}

// PassStream is the connection of a call, as its handler sees it.
type PassStream interface {
	// TakesPasses reports whether the gateway has offered to. Only then may the other methods be called.
	TakesPasses() bool
	// Pass must first be called before anything is written. If a pass is the only one, the answer has no body.
	Pass(p *wire.Pass, only bool)
	// PassEarly tells the gateway at once of a pass that will probably follow.
	PassEarly(p *wire.Pass)
	// Receipt waits for that of the oldest pass.
	Receipt(timeout time.Duration) (got bool, _ error)
}

func (s *stream) TakesPasses() bool { return s.receipts != nil }

func (s *stream) Pass(p *wire.Pass, only bool) {
	message, _ := p.MarshalMsg(nil) // it cannot fail
	s.passed, s.onlyPass = true, only
	s.session.out.enqueue(header{kind: kindPass, call: s.id, length: uint32(len(message))}, message)
	if s.sent > 0 { // or it leaves with the head
		s.session.out.flush()
	}
}

func (s *stream) PassEarly(p *wire.Pass) {
	message, _ := p.MarshalMsg(nil) // it cannot fail
	s.session.out.enqueue(header{kindPass, s.id, uint32(len(message)), early}, message)
	s.session.out.flush()
}

func (s *stream) Receipt(timeout time.Duration) (got bool, _ error) {
	due := time.NewTimer(timeout)
	defer due.Stop()
	select {
	case got = <-s.receipts:
		return got, nil
	case <-due.C:
		return false, os.ErrDeadlineExceeded
	case <-s.ctx.Done():
	}
	if len(s.receipts) > 0 { // a gateway that has the last blob need not wait for the call's end
		return <-s.receipts, nil
	}
	return false, net.ErrClosed
}

// receive reports false for a receipt that no pass can have called for.
func (s *stream) receive(receipt header) bool {
	select {
	case s.receipts <- receipt.count == gotBlob:
		return true
	default:
		return false
	}
}
