//go:build !inject

package inject

import (
	"net"
	"time"
)

// Enabled says whether this build obeys the signals.
const Enabled = false

// Conn wraps a connection between two processes of the cluster.
func Conn(c net.Conn) net.Conn { return c }

// Sync precedes a sync, and its result follows it.
func Sync() (done func()) { return func() {} }

// Device stands for work that takes a healthy device the given time.
func Device(time.Duration) {}
