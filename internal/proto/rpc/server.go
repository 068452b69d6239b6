package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/workers"
)

const (
	// maxHandlers and Limits.HandledBytes bound the requests in progress. Past either, the answer is NotReady.
	maxHandlers = 8192
	// Urgent requests may take one part in urgentShare more, so that no flood of others shuts them out.
	urgentShare = 4
	// acceptPause follows a failed accept, which means that descriptors or memory have run out.
	acceptPause = 50 * time.Millisecond
)

// Server answers calls on one listener.
type Server struct {
	*endpoint
	listener     net.Listener
	handler      wire.Handler
	workers      *workers.Pool[job]
	handledBytes atomic.Int64
}

// Serve starts answering connections from a TCP listener, which it takes over.
func Serve(listener net.Listener, config *tls.Config, handler wire.Handler) *Server {
	return defaultLimits().Serve(listener, config, handler)
}

// Serve starts a server that keeps to the limits.
func (l Limits) Serve(listener net.Listener, config *tls.Config, handler wire.Handler) *Server {
	s := &Server{endpoint: newEndpoint(config, l), listener: listener, handler: handler}
	s.workers = workers.New(2*maxHandlers, s.answer)
	go s.accept()
	go everyTick(s.open.Done(), s.watchlist.check)
	return s
}

// Close closes the listener and every connection. It does not wait for handlers, whose replies are dropped.
func (s *Server) Close() {
	s.close()
	_ = s.listener.Close()
	s.workers.Stop()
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
				s.serve(newLink(conn, s.endpoint))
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
	c := &caller{link: l, queueBytes: s.limits.QueueBytes}
	defer c.outbox.close()
	defer c.ended.Store(true)
	c.watch.check, c.outbox.failed = c.check, func(error) { l.close() }
	s.watchlist.add(&c.watch)
	if l.greet(serverSide) != nil {
		return
	}
	l.beforeRead = func() { s.watchlist.add(&c.watch) }
	c.greeted.Store(true)
	l.setExpress(true) // until its first bulk call shows that it is a main connection
	c.outbox.open(l)
	defer l.frames.release()
	for {
		f, err := l.frames.next()
		if err != nil || s.open.Err() != nil {
			f.payload.Release()
			return
		}
		s.begin(c, f)
	}
}

// begin starts work on a request. It runs on the goroutine that reads the connection, and does not block.
func (s *Server) begin(c *caller, f frame) {
	j := job{caller: c, id: f.id, request: &wire.Request{}}
	c.unanswered.Add(1)
	if err := f.decode(j.request); err != nil {
		f.payload.Release()
		s.finish(j, wire.Fail(err))
		return
	}
	j.bytes = max(int64(len(f.message)+f.payload.Len())+j.request.FetchedBytes(), s.limits.HandledBytes/maxHandlers)
	if c.link.express && j.request.Kind().Bulk() {
		c.link.setExpress(false)
	}
	j.request.SetCargo(f.payload)
	switch {
	case !s.charge(j):
		s.finish(j, tooBusy())
	case j.request.Kind().Prompt():
		s.answer(j)
	case !s.workers.Start(j):
		s.finish(j, tooBusy())
	}
}

// charge counts a job as in progress, and reports whether it is within the limit. Either way the caller takes it off again.
func (s *Server) charge(j job) bool {
	excess := s.handledBytes.Add(j.bytes) - s.limits.HandledBytes
	return excess <= 0 || excess <= s.limits.HandledBytes/urgentShare && j.request.Urgent()
}

func tooBusy() *wire.Reply {
	return &wire.Reply{Status: wire.NotReady, Problem: "too many requests are in progress"}
}

// job is a request on its way to a handler.
type job struct {
	caller  *caller
	id      callID
	request *wire.Request
	bytes   int64 // that it was charged
}

func (s *Server) answer(j job) { s.finish(j, s.handler(j.request)) }

func (s *Server) finish(j job, reply *wire.Reply) {
	c := j.caller
	j.request.Payload.Release()
	if s.open.Err() != nil {
		c.outbox.close() // the connection may not have closed yet
	}
	c.reply(j.id, reply)
	s.handledBytes.Add(-j.bytes)
	if c.unanswered.Add(-1) > 0 {
		c.outbox.flushSoon() // the other replies may share the write
	} else {
		c.outbox.flushNow(keptBytes / 2)
	}
}
