package rpc

import "golang.org/x/sys/unix"

// unacknowledged reports whether the kernel is waiting to send something again. It waits longer each time, so a new
// connection will get through sooner.
func (l *link) unacknowledged() bool {
	waiting := true
	raw, _ := l.socket.SyscallConn() // it fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		waiting = err != nil || info.Retransmits > 0 || info.Backoff > 0 || info.Probes > 0
	})
	return waiting
}

// setExpress has the machine send the connection's packets before others, or no longer. On a full link, small calls
// would otherwise wait behind the files' bytes of all the other connections.
func (l *link) setExpress(on bool) {
	const interactive = 6 // the highest that needs no privilege
	priority := 0
	l.express = on
	if on {
		priority = interactive
	}
	raw, _ := l.socket.SyscallConn()
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY, priority) }) // it is only a hint
}
