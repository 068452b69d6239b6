package handover

import (
	"time"

	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// finishEvery is how often the routes that lack only inline bodies are checked.
const finishEvery = 250 * time.Millisecond

// finish records each window as finished once the inline bodies of all that was merged for it are here.
func (h *Handover) finish() {
	for !h.Tasks.Stopped() {
		h.mu.Lock()
		assignments := h.fetching.Values()
		h.mu.Unlock()
		if len(assignments) == 0 {
			h.finisher.Wait(env.Forever)
			continue
		}
		for _, a := range pace.Paced(h.Peers.Pacer, pace.Chore, assignments) {
			if !h.hasBytes(a) {
				continue
			}
			h.mu.Lock()
			h.advance(a, gotBytes)
			h.mu.Unlock()
		}
		h.Tasks.Sleep(finishEvery)
	}
}

// hasBytes reports whether every key of the route has had its inline body here at some moment since the merge.
// Keys that came to lack one later are left out, or a busy route would never finish: two owners took their bodies under this very window.
func (h *Handover) hasBytes(a *assignment) bool {
	r := h.Feed.Current().Route(a.under.Route)
	if r == nil {
		return false
	}
	has := true
	err := h.Owner.MissingIn(r.Span.Bucket, func(w owner.Missing) bool {
		has = !r.Span.Has(w.Key) || w.Since > a.merged
		return has
	})
	if err != nil {
		h.Log.Error("cannot read the missing bodies", "error", err)
	}
	return has && err == nil
}
