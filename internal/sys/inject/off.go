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

// LinksFaulty reports whether writes must go through Conn.
func LinksFaulty() bool { return false }

// Sync precedes a sync of the file at a path, and done follows it.
func Sync(string) (done func(), _ error) { return func() {}, nil }

// Write precedes a write of the buffers to a file.
func Write([][]byte) {}

// Device stands for work that takes a healthy device the given time.
func Device(time.Duration) {}
