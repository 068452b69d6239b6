//go:build !inject

// Package inject lets a build with the tag "inject" suffer a slow disk or a cut network on a signal, so that the storm
// can measure them without root. In every other build it does nothing.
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
