package handover

import (
	"time"

	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// finishEvery is how often the routes that lack only bytes are checked.
const finishEvery = 250 * time.Millisecond

// finish records each window as finished once the bytes of all that was merged for it are here.
func (h *Handover) finish() {
	for !h.Tasks.Stopped() {
		h.mu.Lock()
		duties := h.fetching.Values()
		h.mu.Unlock()
		if len(duties) == 0 {
			h.finisher.Wait(env.Forever)
			continue
		}
		for _, d := range pace.Gently(h.Peers.Pacer, pace.Chore, duties) {
			if !h.hasBytes(d) {
				continue
			}
			h.mu.Lock()
			if !d.ended {
				h.Owner.Finished(d.under)
				h.fetching.Delete(d.under.Route)
				h.Changed.Add(d.under.Route)
			}
			h.mu.Unlock()
		}
		h.Tasks.Sleep(finishEvery)
	}
}

// hasBytes reports whether every key of the route has had its bytes here at some moment since the merge.
// Later wants are left out, or a busy route would never finish: their writes staged bytes under this very window.
func (h *Handover) hasBytes(d *duty) bool {
	r := h.Feed.Current().Route(d.under.Route)
	if r == nil {
		return false
	}
	has := true
	err := h.Store.WantedIn(r.Span.Bucket, func(w records.Want) bool {
		has = !r.Span.Has(w.Key) || w.Since > d.merged
		return has
	})
	if err != nil {
		h.Log.Error("cannot read the missing blobs", "error", err)
	}
	return has && err == nil
}
