package mux

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent bounds the bytes that a socket holds and has yet to send. If that fails, the socket works as it is.
func limitUnsent(socket syscall.RawConn, bytes int) {
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}
