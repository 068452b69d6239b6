package config

import (
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

func TestAPositionIsHeldAgainstTheDoubtedBootThatFollowedIt(t *testing.T) {
	c := apply(t, new(Config), Delta{Format: format.Six})
	var boots []Version
	for i, start := range []record.Seq{1, 50, 200, 300} {
		c = apply(t, c, Delta{Boots: []Boot{{Name: "s1", Intact: true, InDoubt: i == 1 || i == 2, Log: record.Position{Seq: start}}}})
		boots = append(boots, c.Version)
	}
	for _, saved := range []struct {
		boot    int
		seq     record.Seq
		refutes bool
	}{{0, 50, false}, {0, 51, true}, {1, 200, false}, {1, 201, true}, {2, 400, false}, {3, 400, false}} {
		if c.Server(1).Refutes(boots[saved.boot], record.Position{Seq: saved.seq}) != saved.refutes {
			t.Errorf("it is not so that %+v", saved)
		}
	}
}
