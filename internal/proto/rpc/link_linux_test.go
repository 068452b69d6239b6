package rpc

import "testing"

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
