package blob

import "time"

// word is what the controller has said of one blob that waits for room.
type word struct {
	at      time.Duration
	garbage bool // some is about to be released
	dealt   bool // it suffices for this blob
}

// hope decides when a blob has waited for garbage in vain.
//
// Owners report garbage for up to adviceLag after an older blob has taken its room. So at each release the next blob
// is dealt garbage that is gone, and only a deal that lasts longer than that is firm.
type hope struct {
	dealtFrom time.Duration // when the present deal began, or zero
	dealtAt   time.Duration // when there last was one
	firmAt    time.Duration // when there last was a firm one, or the wait began
}

// endsAt takes the controller's last word, and reports whether the blob should have its last try.
func (h *hope) endsAt(last word) bool {
	if last.dealt {
		h.dealtAt = last.at
		if h.dealtFrom == 0 {
			h.dealtFrom = last.at
		}
		if last.at-h.dealtFrom >= adviceLag {
			h.firmAt = last.at
		}
		return false
	}
	h.dealtFrom = 0
	if !last.garbage { // the deal may have ended with a release whose room has yet to show
		return last.at >= max(h.firmAt, h.dealtAt)+adviceLag
	}
	return last.at >= h.firmAt+adviceLag
}
