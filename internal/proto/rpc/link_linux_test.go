package rpc

import (
	"testing"

	"golang.org/x/sys/unix"

	"baton.example/baton/internal/proto/wire"
)

func TestKernelSaysWhenItsBytesAreStuck(t *testing.T) {
	r := newRig(t, echo)
	tap := r.tap()
	l := r.rawLink()
	tap.held.Lock()
	defer tap.held.Unlock()
	must(l.Write([]byte("few enough for the peer's kernel")))
	if l.unacknowledged() {
		t.Error("bytes that only the peer's process has yet to read count as stuck")
	}
	more := make([]byte, 1<<20)
	r.eventually("the kernel backs off", func() bool { return l.tryWrite(more) == 0 && l.unacknowledged() })
}

func TestSmallCallsPassListingsAndLeaveTheMachineFirst(t *testing.T) {
	release := make(chan struct{})
	r := newRig(t, func(req *wire.Request) *wire.Reply {
		if req.List != nil {
			<-release
		}
		return &wire.Reply{}
	})
	must(r.call(ping(), patience))
	outcomes := make(chan outcome, 1)
	r.send(&wire.Request{List: &wire.List{Files: 2100}}, patience, outcomes)
	must(r.call(ping(), patience))
	r.expectConnections(2)
	close(release)
	must(0, (<-outcomes).err)

	p := r.client.peer(r.address)
	p.mu.Lock()
	defer p.mu.Unlock()
	for s, want := range map[*session]bool{p.main.current: false, p.express.current: true} {
		_ = must(s.link.socket.SyscallConn()).Control(func(fd uintptr) {
			if priority := must(unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_PRIORITY)); priority > 0 != want {
				t.Errorf("express %v: the priority is %d", want, priority)
			}
		})
	}
}
