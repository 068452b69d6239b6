// Package congestion takes BBR off TCP connections within a data centre.
//
// BBR paces a connection at the rate that it has lately measured. A connection that has carried only small messages
// has a low one, so its next large message can take 100 ms on an idle link. That suits long paths, where BBR is kept.
// journal/a-calm-tail.md has the figures.
package congestion

import (
	"context"
	"net"
)

// Dial returns a dialer's DialContext, followed by Suit.
func Dial(d *net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := d.DialContext(ctx, network, address)
		if err == nil {
			Suit(conn)
		}
		return conn, err
	}
}
