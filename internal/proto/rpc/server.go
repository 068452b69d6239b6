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
	// acceptPause follows a failed accept, which means that descriptors or memory have run out.
	acceptPause = 50 * time.Millisecond
)

// Server answers calls on one listener.
type Server struct {
	*endpoint
	listener     net.Listener
	handler      wire.Handler
	callers      sync.Map // *caller to struct{}
	workers      workers
	handledBytes atomic.Int64
}

// Serve starts answering connections from a TCP listener, which it takes over.
func Serve(listener net.Listener, config *tls.Config, handler wire.Handler) *Server {
	return defaultLimits().Serve(listener, config, handler)
}

// Serve starts a server that keeps to the limits.
func (l Limits) Serve(listener net.Listener, config *tls.Config, handler wire.Handler) *Server {
	s := &Server{endpoint: newEndpoint(config, l), listener: listener, handler: handler}
	s.workers.do = s.answer
	go s.accept()
	go everyTick(s.open.Done(), s.watchlist.check)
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

// accept leaves connections past the limit in the kernel's backlog, where they take no descriptor.
func (s *Server) accept() {
	accepted := make(chan struct{}, s.limits.Connections)
	for {
		accepted <- struct{}{}
		conn, err := s.listener.Accept()
		switch {
		case err == nil:
			go func() {
				s.serve(newLink(conn.(*net.TCPConn), s.endpoint))
				<-accepted
			}()
		case errors.Is(err, net.ErrClosed):
			return
		default:
			<-accepted
			time.Sleep(acceptPause)
		}
	}
}

// serve ends quietly at any error: the client sees the same one, and can tell whoever made the call.
func (s *Server) serve(l *link) {
	defer l.close()
	defer context.AfterFunc(s.open, l.close)()
	c := &caller{link: l, outbox: newOutbox(), queueBytes: s.limits.QueueBytes}
	defer c.outbox.close()
	defer c.ended.Store(true)
	c.watch.check = c.check
	s.watchlist.add(&c.watch)
	if l.greet(tls.Server) != nil {
		return
	}
	l.socket.didRead.Store(false)
	l.socket.onRead = func() { s.watchlist.add(&c.watch) }
	c.greeted.Store(true)
	s.callers.Store(c, struct{}{})
	defer s.callers.Delete(c)
	go func() {
		_ = c.outbox.drain(l)
		l.close()
	}()
	for {
		f, err := l.frames.next()
		if err != nil || s.open.Err() != nil {
			return
		}
		j := job{c, f}
		c.unanswered.Add(1)
		s.watchlist.add(&c.watch)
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
