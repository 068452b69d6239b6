package gateway

import (
	"testing"
	"time"
)

func TestAGatewayPushesOverAFullLinkAndNotOverOneThatStalls(t *testing.T) {
	for grace, want := range map[time.Duration]bool{0: true, 400 * time.Millisecond: true, 2 * time.Second: false} {
		own := NewTransport(nil)
		own.Grace = graceOf(grace)
		if got := NewShared(own, "", "", 0).mayPush(); got != want {
			t.Errorf("with a grace of %v, pushing is %v", grace, got)
		}
	}
}

func TestReadsThatWaitForBusyServersStopNoPush(t *testing.T) {
	const memory = 64 << 20
	s := NewShared(nil, "", "", memory)
	s.memoryFor(lead{}).Borrow(memory, true)
	if !s.memoryFor(lead{pushes: true}).Borrow(1<<20, false) {
		t.Error("the reads' loans leave no memory for pushes")
	}
}
