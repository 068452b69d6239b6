package record

import "slices"

//msgp:vartuple EpochEnd

// Epochs is the history of a log: its last epochs, oldest first. The End of the current one is not set.
type Epochs []EpochEnd

// EpochEnd says how far a log had got when an epoch ended.
type EpochEnd struct {
	Epoch Epoch
	End   Seq
}

// Begin returns the history with a new epoch that begins at head, and with no more than keep epochs.
func (h Epochs) Begin(e Epoch, head Seq, keep int) Epochs {
	h = slices.Clone(h[max(0, len(h)+1-keep):])
	if len(h) > 0 {
		h[len(h)-1].End = head
	}
	return append(h, EpochEnd{Epoch: e})
}

// Current returns the epoch that is being written.
func (h Epochs) Current() Epoch { return h[len(h)-1].Epoch }

// Continues reports whether a log that has got to head provably holds everything up to p.
// It is false for a position from another log, or from after the moment to which this one was rolled back.
func (h Epochs) Continues(p Position, head Seq) bool {
	if p.Epoch == h.Current() {
		return p.Seq <= head
	}
	for _, e := range slices.Backward(h) {
		if e.Epoch == p.Epoch {
			return p.Seq <= e.End
		}
	}
	return false
}
