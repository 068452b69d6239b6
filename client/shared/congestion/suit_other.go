//go:build !linux

package congestion

import "net"

// Suit does nothing: only Linux is commonly set to BBR.
func Suit(net.Conn) {}
