package holder

import "time"

// intake follows when a group's copies came, closely enough to tell how much of them is due for coding. Holder.mu guards it.
type intake struct {
	copies int64     // how many it had at the last look
	newest time.Time // when that number last rose
	// kept is the bytes of the copies that were left when the coder last had none to wait for. They are too small to be coded.
	kept int64
}

// dueShare returns the share of a group's copies that is older than code-after, if they came at an even rate from the oldest to the newest.
func (h *Holder) dueShare(k *coder, copies int64) float64 {
	if copies > k.intake.copies {
		k.intake.newest = h.Runtime.Now()
	}
	k.intake.copies = copies
	if k.oldest.IsZero() {
		return 0
	}
	oldest, newest, codeAfter := h.age(k.oldest), h.age(k.intake.newest), h.applied.Settings.CodingAge()
	switch {
	case oldest < codeAfter:
		return 0
	case newest >= codeAfter:
		return 1
	}
	return float64(oldest-codeAfter) / float64(oldest-newest)
}
