package record

import "slices"

//msgp:vartuple RunEnd

// Runs is the history of a log: its last runs, oldest first. The End of the current one is not set.
type Runs []RunEnd

// RunEnd says how far a log had got when a run ended.
type RunEnd struct {
	Run Run
	End Seq
}

// Begin returns the history with a new run that begins at head, and with no more than keep runs.
func (h Runs) Begin(e Run, head Seq, keep int) Runs {
	h = slices.Clone(h[max(0, len(h)+1-keep):])
	if len(h) > 0 {
		h[len(h)-1].End = head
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
