//go:build !linux || 386

package congestion

import "time"

// Only Linux is commonly set to BBR, and on 386 it has no getsockopt call of its own.

func setBBRAside(uintptr) string { return "" }

func restoreIfFar(uintptr, string, time.Duration) {}
