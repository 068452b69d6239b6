package s3

import (
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/s3/admission"
)

// maxDrained is the longest body that we read and discard before refusing its request. Closing the connection instead would
// cost more, and a client that is still sending might see a reset and not our answer.
const maxDrained = 4 << 20

// gate is an admission.Gate.
type gate interface {
	Enter(ctx context.Context, t *admission.Seat, bucket string) bool
	Yield(*admission.Seat)
	Leave(*admission.Seat)
}

// refusals holds a prebuilt response and pooled buffers, so that shedding a request is cheap.
type refusals struct {
	slowDown []byte // under overload most answers are this, so it is made once
	buffers  sync.Pool
}

type drainBuffer [128 << 10]byte

func newRefusals() *refusals {
	return &refusals{
		slowDown: []byte(xml.Header + "<Error><Code>SlowDown</Code><Message>This server is overloaded. Nothing has changed; reduce the request rate.</Message></Error>"),
		buffers:  sync.Pool{New: func() any { return new(drainBuffer) }},
	}
}

// serveInTurn comes after authorization, so that nobody can make another team's bucket look noisy.
func (q *request) serveInTurn(op *operation) error {
	q.trace.enter(stepQueue)
	q.seat.Write, q.seat.Bytes = op.method != http.MethodGet && op.method != http.MethodHead, q.announcedBytes()
	if q.r.Method == http.MethodPost && q.query.Has(extension.ReserveParam) {
		q.seat.Reserves, q.seat.Bytes = true, q.clientsBytes()
	}
	q.seat.Rerouted = q.found != nil && changesHands(q.route(), q.Now())
	if !q.limits.gate.Enter(q.r.Context(), &q.seat, q.bucket) {
		q.shed()
		return nil
	}
	q.trace.enter(stepRecord)
	q.turn.q = q
	defer q.turn.end()
	switch {
	case op.lists():
		return q.serveListing(op)
	case op.name == "BatonExport":
		return q.withDocument("", heavyBytes, func() error { return op.serve(q) })
	}
	return op.serve(q)
}

// awaitShare takes a part of a budget, in any unit. It fails with SlowDown.
func (q *request) awaitShare(b *budget, group string, amount int64, patience time.Duration) (share, error) {
	s := b.emptyShare(group)
	if s.tryGrow(amount) {
		return s, nil
	}
	q.limits.gate.Yield(&q.seat) // or waiting calls would take every seat
	ctx, cancel := context.WithTimeout(q.r.Context(), patience)
	defer cancel()
	q.trace.enter(stepQueue)
	defer q.trace.enter(stepRecord)
	return b.await(ctx, group, amount)
}

func (q *request) shed() {
	q.trace.code = "SlowDown"
	q.set(extension.OverloadHeader, "1")
	answer := func() {
		_ = q.respondWith(http.StatusServiceUnavailable, "application/xml", q.refusals.slowDown) // nothing more can be said to this client
	}
	if q.expectsContinue() && q.stillSending() {
		q.answerAndLinger(answer)
		return
	}
	q.drain()
	answer()
}

func (q *request) drain() {
	if n := q.announcedBytes(); n <= 0 || n > maxDrained || q.expectsContinue() {
		return
	}
	buffer := q.refusals.buffers.Get().(*drainBuffer)
	for err, began := error(nil), time.Now(); err == nil && time.Since(began) < q.limits.prompt; {
		_, err = q.r.Body.Read(buffer[:])
	}
	q.refusals.buffers.Put(buffer)
	_, _ = io.Copy(io.Discard, q.r.Body) // the client is slow, so discard the remainder through a small buffer
}
