package rpc

import (
	"context"
	"crypto/tls"
)

// endpoint is what all the connections of one Client or Server share.
type endpoint struct {
	config     *tls.Config
	limits     Limits
	open       context.Context
	close      context.CancelFunc
	buffers    *bufferPool
	handshakes turnstile
	watchlist  watchlist
}

func newEndpoint(config *tls.Config, limits Limits) *endpoint {
	e := &endpoint{config: config, limits: limits, buffers: newBufferPool(), handshakes: newTurnstile()}
	e.open, e.close = context.WithCancel(context.Background())
	return e
}
