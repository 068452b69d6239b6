package record

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
)

// A holder counts a disk as lost unless it continues the position of the last boot. Two such disks make a group wait for a salvage.
func TestAPositionFromBetweenTwoCrashLoopsIsKept(t *testing.T) {
	const head = 7
	var h Runs
	for run := range Run(KeptRuns) {
		h = append(h, RunEnd{run + 1, head, head})
	}
	h = h.Begin(h.Current()+1, head, head)
	booted := Position{h.Current(), head}
	for range KeptRuns / 4 {
		h = h.Begin(h.Current()+1, head, head)
	}
	var broken error
	if !h.Continues(booted, head) {
		broken = errors.New("a log that has lost nothing has forgotten the run of its last boot")
	}
	known.Bug(t, broken)
}
