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
