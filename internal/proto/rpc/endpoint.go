package rpc

import (
	"context"
	"crypto/tls"
	"sync"

	"baton.example/baton/internal/sys/assert"
)

// endpoint is what all the connections of one Client or Server share.
type endpoint struct {
	config       *tls.Config
	limits       Limits
	open         context.Context
	close        context.CancelFunc
	writeBuffers sync.Pool // of *writeBuffer
	readBuffers  sync.Pool // of *[transferBytes]byte
	handshakes   turnstile
	watchlist    watchlist
}

func newEndpoint(config *tls.Config, limits Limits) *endpoint {
	assert.True(limits.Connections > 0, "a client or server may have a connection")
	e := &endpoint{config: config, limits: limits, handshakes: newTurnstile()}
	e.readBuffers.New = func() any { return new([transferBytes]byte) }
	e.writeBuffers.New = func() any { return &writeBuffer{} }
	e.open, e.close = context.WithCancel(context.Background())
	return e
}
