package sim

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
)

func TestAServerThatIsCutOffRefusesTheCallsThatItHasTaken(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	s.Run(aWhile)
	n := s.nodes[0]
	s.cutApart(n)
	began := s.Elapsed()
	if s.try(n, putOf("b", "f", 1)) == nil {
		t.Fatal("a server has written by itself")
	}
	var broken error
	if waited := s.Elapsed() - began; waited > 10*time.Second {
		broken = fmt.Errorf("the call waited for %v", waited)
	}
	known.Bug(t, broken)
}
