package record

import "slices"

//msgp:vartuple RunEnd

// Runs is the history of a log: its last runs, oldest first. The End of the current one is not set.
type Runs []RunEnd

// RunEnd says how far a log had got when a run ended.
type RunEnd struct {
	Run Run
	End Seq
	// Work is a count of the store's changes by then, which a start alone does not move.
	Work uint64
}

// KeptRuns bounds a history. It is the longest array that this package decodes.
const KeptRuns = 1 << 14

// Begin returns the history with a new run that begins at head. The oldest run makes room, unless the newer half have
// done no work. Those are starts that failed, and may go on for ever, while the position that others hold is from
// before them. So one from their middle goes instead.
func (h Runs) Begin(e Run, head Seq, work uint64) Runs {
	h = slices.Clone(h[max(0, len(h)-KeptRuns):])
	if len(h) > 0 {
		h[len(h)-1].End, h[len(h)-1].Work = head, work
	}
	if len(h) == KeptRuns {
		goes := 0
		if h[KeptRuns/2].Work == work {
			goes = KeptRuns * 3 / 4
		}
		h = slices.Delete(h, goes, goes+1)
	}
	return append(h, RunEnd{Run: e})
}

// Current returns the run that is being written.
func (h Runs) Current() Run { return h[len(h)-1].Run }

// Continues reports whether a log that has got to head provably holds everything up to p.
// It is false for a position from another log, or from after the moment to which this one was rolled back.
func (h Runs) Continues(p Position, head Seq) bool {
	if p.Run == h.Current() {
		return p.Seq <= head
	}
	for _, e := range slices.Backward(h) {
		if e.Run == p.Run {
			return p.Seq <= e.End
		}
	}
	return false
}
