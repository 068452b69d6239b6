package sim

import (
	"testing"
	"time"
)

func TestABootThatDiesUnheardLeavesNoDoubt(t *testing.T) {
	s := scripted(t, 6, time.Hour, "b")
	n := s.nodes[0]
	before := *s.config.Server(n.id)
	s.kill(n)
	s.boot(n)
	s.awaitOrFail(t, "the registration", func() bool { return s.config.Server(n.id).Boot > before.Boot })
	s.kill(n)
	s.boot(n)
	s.awaitOrFail(t, "the boot", n.serving)
	if s.config.Server(n.id).Doubted != before.Doubted {
		t.Error("the disk is in doubt, though its machine never crashed")
	}
}
