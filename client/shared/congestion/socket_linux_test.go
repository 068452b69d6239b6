//go:build !386

package congestion

import (
	"net"
	"testing"
	"time"
)

func TestOnlyAFarConnectionGetsBBR(t *testing.T) {
	for within, far := range map[time.Duration]bool{0: true, time.Minute: false} {
		plain, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = plain.Close() })
		control(plain, func(fd uintptr) { err = choose(fd, "bbr") })
		if err != nil {
			t.Skip("this machine offers no BBR:", err)
		}
		l := wrap(plain)
		l.nearby = within
		dialled, err := Dial(new(net.Dialer))(t.Context(), "tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		name := ""
		control(accepted, func(fd uintptr) { name = algorithm(fd) })
		_, _ = dialled.Close(), accepted.Close()
		if name == "" || (name == "bbr") != far {
			t.Errorf("if nearby means within %v, the connection has %q", within, name)
		}
	}
}
