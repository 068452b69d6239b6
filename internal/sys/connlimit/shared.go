package connlimit

import (
	"context"
	"net"
	"net/http"
	"time"
)

// TakeOver hijacks the connection of a request from a known caller, unless KeepFor would refuse that.
// The connection goes on counting, as one of that caller's, until done closes it.
// Otherwise the server would not know that it is full, and idle connections could lock everybody out.
func TakeOver(w http.ResponseWriter, r *http.Request, caller string) (_ net.Conn, done func(), ok bool) {
	k, limited := r.Context().Value(keeperKey{}).(keeper)
	held := new(seat)
	if limited && !k.seats.keep(held, caller) {
		return nil, nil, false
	}
	leave := func() {}
	if limited {
		k.open.Add(1)
		leave = func() {
			k.seats.leave(held)
			k.open.Add(-1)
		}
	}
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		leave()
		return nil, nil, false
	}
	return conn, func() {
		_ = socketOf(conn).Close()
		leave()
	}, true
}

// Call counts a request that has come on a connection which was taken over, as if it had a connection of its own.
// Closing conn must end that request alone. ctx is derived from that of the request which took over.
//
// Calls have as many places as connections do, so that idle connections cannot keep them out. Those that are kept share
// one bound with the connections.
func Call(ctx context.Context, conn net.Conn) (_ context.Context, done func(), ok bool) {
	k, limited := ctx.Value(keeperKey{}).(keeper)
	if !limited {
		return ctx, func() {}, true
	}
	if k.calls.Add(1) > k.limit {
		k.calls.Add(-1)
		return nil, nil, false
	}
	t := &seat{conn: conn, cancel: func() {}}
	k.idleSince.Store(conn, time.Now())
	k.evictSoonIfFull()
	return context.WithValue(ctx, keeperKey{}, keeper{k.connections, t}), func() {
		k.seats.leave(t)
		k.idleSince.Delete(conn)
		k.calls.Add(-1)
	}, true
}
