//go:build !386

package congestion

import (
	"net"
	"syscall"
	"testing"
	"time"
)

func TestOnlyANearbyConnectionLosesBBR(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for within, keeps := range map[time.Duration]bool{0: true, time.Minute: false} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		name := ""
		_ = raw.Control(func(fd uintptr) {
			if err = syscall.SetsockoptString(int(fd), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "bbr"); err == nil {
				suit(int(fd), within)
				name = algorithm(int(fd))
			}
		})
		if err != nil {
			t.Skip("this machine offers no BBR:", err)
		}
		if name == "" || (name == "bbr") != keeps {
			t.Errorf("if nearby means within %v, the connection has %q", within, name)
		}
	}
}
