package transport

import (
	"context"
	"crypto/rand"
	"net"
	"net/http"
	"time"

	"baton.example/baton/internal/proto/mux"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/sys/arrival"
	"baton.example/baton/internal/sys/connlimit"
	"baton.example/baton/internal/sys/cork"
)

// challengeKey finds, in a request's context, a *string with the challenge that its connection has yet to answer.
// A call on a shared connection has none.
type challengeKey struct{}

// NewChallenge returns a challenge that is good once, and only on this connection, so that no handshake can be replayed.
// It is empty if the connection is shared already.
func (x *Exchange) NewChallenge() string {
	challenge := rand.Text()
	if pending, ok := x.R.Context().Value(challengeKey{}).(*string); ok {
		*pending = challenge
		return challenge
	}
	return ""
}

// TakeChallenge uses up the connection's challenge, and returns the proof that is due for it. That is empty if there is none.
func (x *Exchange) TakeChallenge(secretKey, cluster string) (proof string) {
	if pending, ok := x.R.Context().Value(challengeKey{}).(*string); ok && *pending != "" {
		proof, *pending = mux.Proof(secretKey, cluster, *pending, x.conn), ""
	}
	return proof
}

// Sharer is a gateway that has proved its key.
type Sharer struct {
	AccessKey string
	// Trusted is asked for each message.
	Trusted func() bool
	// Replaced is asked for each call. Once it reports true, gateways are sent away, so that a balancer takes them elsewhere.
	Replaced func() bool
	Passes   interface {
		blob.Sealer
		Answer(*wire.HolderCall) *wire.Reply
	}
	Push mux.PushReceiver
}

// sealerKey finds a Sharer's Passes in the context of its calls.
type sealerKey struct{}

// Sealer returns nil unless the request is a download on a shared connection, whose gateway takes passes.
// No header can say that: an old gateway would forward a client's, and then serve the pass as the file.
func (x *Exchange) Sealer() blob.Sealer {
	if socket, ok := x.socket().(*cork.Conn); ok && x.mayMoveWholeBlobs() {
		if stream, ok := socket.Conn.(mux.PassStream); ok && stream.TakesPasses() {
			return x.R.Context().Value(sealerKey{}).(blob.Sealer)
		}
	}
	return nil
}

// PassEarly is for a request that has a Sealer.
func (x *Exchange) PassEarly(p *wire.Pass) {
	x.socket().(*cork.Conn).Conn.(mux.PassStream).PassEarly(p)
}

// Share switches the request's connection to package mux, and serves its calls until it ends.
// Each counts among the server's connections, and has the deadlines and the spool of a request with one of its own.
func (x *Exchange) Share(gateway Sharer) error {
	conn, done, ok := connlimit.TakeOver(x.w, x.R, gateway.AccessKey)
	if !ok {
		x.WriteHeader(http.StatusServiceUnavailable)
		return nil
	}
	defer done()
	const switching = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + mux.Protocol + "\r\n\r\n"
	_ = conn.SetWriteDeadline(time.Now().Add(strangersBodyWait))
	if _, err := conn.Write([]byte(switching)); err != nil {
		return err
	}
	arrival.StopDating(conn)
	ctx := context.WithValue(x.R.Context(), sealerKey{}, gateway.Passes)
	return x.port.shared.Serve(context.WithValue(ctx, challengeKey{}, nil), conn, mux.Host{
		Server: ctx.Value(http.ServerContextKey).(*http.Server), Trusted: gateway.Trusted, Push: gateway.Push,
		Admit: func(ctx context.Context, answer net.Conn) (context.Context, func(), bool) {
			if gateway.Replaced() {
				x.port.shared.GoAway()
			}
			return connlimit.Call(context.WithValue(ctx, connKey{}, answer), answer)
		},
		Holder: func(ctx context.Context, call *wire.HolderCall, send func(*wire.Reply)) {
			if memory, err := x.port.downloads.quick.Admit(ctx, x.R.RemoteAddr, call.Bytes()); err == nil {
				defer memory.Release()
				reply := gateway.Passes.Answer(call)
				defer reply.Release()
				send(reply)
			}
		},
	})
}
