//go:build !race

package rpc

import (
	"testing"

	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/secret"
)

func TestTheAllocationsOfACall(t *testing.T) {
	l, config, limits := listen(), secret.Generate().TLS(), defaultLimits()
	limits.Pool = buffer.NewPool(8 << 20)
	client := limits.NewClient(config)
	defer client.Close()
	defer limits.Serve(l, config, echo).Close()
	address, outcomes := l.Addr().String(), make(chan outcome, 1)
	done := func(reply *wire.Reply, err error) { outcomes <- outcome{reply, err} }
	for size, most := range map[int]float64{0: 7, 300_000: 30} {
		req := stage(make([]byte, size))
		got := testing.AllocsPerRun(200, func() {
			client.Send(address, req, patience, done)
			answer := <-outcomes
			must(answer.reply, answer.err).Release()
		})
		if got > most {
			t.Errorf("a call with %d bytes allocates %v objects at its two ends, and may take %v", size, got, most)
		}
	}
}
