//go:build !linux || 386

package congestion

import "net"

// Suit does nothing: only Linux is commonly set to BBR, and on 386 it has no getsockopt call of its own.
func Suit(net.Conn) {}
