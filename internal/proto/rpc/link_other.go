//go:build !linux

package rpc

// unacknowledged cannot ask the kernel here, so every silent connection is replaced.
func (l *link) unacknowledged() bool { return true }

func (l *link) setExpress(on bool) { l.express = on }
