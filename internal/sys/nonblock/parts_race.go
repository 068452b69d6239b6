//go:build race

package nonblock

import "syscall"

// TryWriteParts leaves the parts to Write, whose reads of them the race detector can see.
func TryWriteParts(syscall.RawConn, [][]byte) int { return 0 }
