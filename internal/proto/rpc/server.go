package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

const (
	// maxHandlers and Limits.HandledBytes bound the requests in progress. Past either, the answer is NotReady.
	maxHandlers = 8192
	// noticeBytes is room in a full queue for the frames that say a reply was dropped.
	noticeBytes = maxPartBytes + 1<<20
	// stalledTicks is how long a client may leave its replies unread before it is dropped.
	stalledTicks = 50
	// acceptPause follows a failed accept, which means that descriptors or memory have run out.
	acceptPause = 50 * time.Millisecond
)

// Server answers calls on one listener.
type Server struct {
	listener     net.Listener
	config       *tls.Config
	limits       Limits
	handler      wire.Handler
	open         context.Context
	close        context.CancelFunc
	callers      sync.Map // *caller to struct{}
	workers      workers
	handledBytes atomic.Int64
	buffers      *bufferPool
}

// Serve starts answering connections from listener, which it takes over.
func Serve(listener net.Listener, config *tls.Config, handler wire.Handler) *Server {
	return defaultLimits().Serve(listener, config, handler)
}

// Serve starts a server that keeps to the limits.
func (l Limits) Serve(listener net.Listener, config *tls.Config, handler wire.Handler) *Server {
	s := &Server{listener: listener, config: config, limits: l, handler: handler, buffers: newBufferPool()}
	s.workers.do = s.answer
	s.open, s.close = context.WithCancel(context.Background())
	go s.accept()
	go everyTick(s.open.Done(), s.checkCallers)
	return s
}

// Close closes the listener and every connection. It does not wait for handlers, whose replies are dropped.
func (s *Server) Close() {
	s.close()
	_ = s.listener.Close()
	for c := range s.callers.Range {
		c.(*caller).link.close()
	}
	s.workers.stop()
}

func (s *Server) accept() {
	for {
		conn, err := s.listener.Accept()
		switch {
		case err == nil:
			go s.serve(newLink(conn, tls.Server, s.config, s.buffers))
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptPause)
		}
	}
}

// serve ends quietly at any error: the client sees the same one, and can tell whoever made the call.
func (s *Server) serve(l *link) {
	defer l.close()
	defer context.AfterFunc(s.open, l.close)()
	if l.greet() != nil {
		return
	}
	c := &caller{link: l, outbox: newOutbox(), queueBytes: s.limits.QueueBytes}
	defer c.outbox.close()
	s.callers.Store(c, struct{}{})
	defer s.callers.Delete(c)
	go func() {
		_ = c.outbox.drain(l)
		l.close()
	}()
	for frames := (frameReader{from: l.stream}); ; {
		f, err := frames.next()
		if err != nil || s.open.Err() != nil {
			return
		}
		j := job{c, f}
		c.unanswered.Add(1)
		if !s.charge(j.bytes()) || !s.workers.start(j) {
			s.finish(j, tooBusy())
		}
	}
}

// charge counts bytes as in progress, and reports whether they are within the limit. Either way the caller takes them off again.
func (s *Server) charge(bytes int64) bool { return s.handledBytes.Add(bytes) <= s.limits.HandledBytes }

func tooBusy() *wire.Reply {
	return &wire.Reply{Status: wire.NotReady, Problem: "too many requests are in progress"}
}

// job is a request on its way to a handler.
type job struct {
	caller *caller
	frame  frame
}

func (j job) bytes() int64 { return int64(len(j.frame.message) + len(j.frame.payload)) }

func (s *Server) answer(j job) {
	req := &wire.Request{}
	if err := j.frame.decode(req); err != nil {
		s.finish(j, wire.Fail(err))
		return
	}
	req.SetCargo(buffer.Of(j.frame.payload))
	if fetched := req.FetchedBytes(); fetched > 0 {
		defer s.handledBytes.Add(-fetched)
		if !s.charge(fetched) {
			s.finish(j, tooBusy())
			return
		}
	}
	s.finish(j, s.handler(req))
}

func (s *Server) finish(j job, reply *wire.Reply) {
	j.caller.reply(j.frame.id, reply)
	j.caller.unanswered.Add(-1)
	s.handledBytes.Add(-j.bytes())
}

func (s *Server) checkCallers() {
	for c := range s.callers.Range {
		c.(*caller).check()
	}
}

// caller is a client's connection.
type caller struct {
	link       *link
	outbox     *outbox
	queueBytes int64
	unanswered atomic.Int32
	stalled    int // in ticks; only check uses it
}

func (c *caller) reply(id callID, reply *wire.Reply) {
	err := c.outbox.push(outgoing{id: id, message: reply, payload: reply.Cargo().Bytes()}, c.queueBytes)
	if err == nil {
		return
	}
	// The request has been handled, so the notice must not be a status that says it was refused.
	notice := outgoing{id: id}
	if !errors.Is(err, ErrBusy) {
		notice.message = wire.Fail(err)
	}
	if c.outbox.push(notice, noticeBytes) != nil {
		c.link.close()
	}
}

// check runs at each tick. A client that may be waiting hears that the server is alive; an idle one costs no traffic.
func (c *caller) check() {
	read, wrote, queued := c.link.socket.didRead.Swap(false), c.link.socket.didWrite.Swap(false), c.outbox.bytes.Load() > 0
	if queued && !wrote {
		c.stalled++
		if c.stalled >= stalledTicks {
			c.link.close()
		}
		return
	}
	c.stalled = 0
	if !wrote && (read || c.unanswered.Load() > 0) {
		_ = c.outbox.push(outgoing{id: heartbeatID}, c.queueBytes) // a full queue is sending anyway
	}
}
