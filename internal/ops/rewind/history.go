package rewind

import (
	"time"

	"baton.example/baton/internal/ops/remote"
)

// history is what a listing shows of one key, as of the time to which it is to go back.
type history struct {
	// then is the newest version that is no later than the time, or zero.
	now, then remote.Version
	oldest    int64 // the date of the oldest version
	laterNull bool  // the null version is from after the time
}

func isAfter(date int64, t time.Time) bool { return date != 0 && time.Unix(0, date).After(t) }

// add takes the key's versions, newest first.
func (h *history) add(v *remote.Version, to time.Time) {
	h.oldest = v.BatonWritten
	if isAfter(v.BatonWritten, to) {
		h.laterNull = h.laterNull || v.ID == remote.NullVersion
	} else if h.then.ID == "" {
		h.then = *v
	}
}

// past is what is known of a bucket's time before format 6, whose versions have no tenures.
type past struct {
	// restored and copied say that a restore, or a standby's worker, may have written some of those versions.
	restored, copied bool
}

// isCertain reports whether no version that has gone since can have been current at the time.
func (h *history) isCertain(to time.Time, bucket past) bool {
	key, then := h.now.BatonTenure, h.then.BatonTenure
	switch {
	case h.then.ID == "" && key.Born != 0:
		return isAfter(key.Born, to)
	case h.then.ID == "": // the key's versions began before format 6
		return key.Cut <= h.oldest && !h.laterNull && !bucket.restored
	case isAfter(then.Back, to) && !isAfter(then.Away, to):
		return false
	case h.then.IsLatest:
		return true
	case then.Until != 0:
		return isAfter(then.Until, to)
	}
	// It was replaced before format 6, so nothing says by which version. A standby's cut tells only of its own losses.
	return !isAfter(key.Cut, to) && !bucket.copied
}
