package wire

import (
	"fmt"

	"baton.example/baton/internal/sys/assert"
)

//msgp:ignore Mux

// Mux hands each request to the handler of its kind. It must not change once it has begun to answer.
type Mux struct{ handlers [kindCount]Handler }

// On gives a kind its handler.
func (m *Mux) On(kind Kind, h Handler) {
	assert.True(m.handlers[kind] == nil, "a kind of request has one handler")
	m.handlers[kind] = h
}

// Wrap puts front before the handler that a kind already has.
func (m *Mux) Wrap(kind Kind, front func(next Handler, req *Request) *Reply) {
	next := m.handlers[kind]
	assert.True(next != nil, "only a kind that has a handler is wrapped")
	m.handlers[kind] = func(req *Request) *Reply { return front(next, req) }
}

// Handle is a Handler.
func (m *Mux) Handle(req *Request) *Reply {
	kind := req.Kind()
	if h := m.handlers[kind]; h != nil {
		return h(req)
	}
	return Fail(fmt.Errorf("this process answers no request of the kind %v", kind))
}

// Has reports whether a kind has a handler.
func (m *Mux) Has(kind Kind) bool { return m.handlers[kind] != nil }
