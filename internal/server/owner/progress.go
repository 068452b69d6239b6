package owner

import (
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/records"
	"baton.example/baton/internal/sys/assert"
)

// Pulled notes that the pull under u has ended. The caller merges nothing more for that pull.
func (o *Owner) Pulled(u wire.Under) {
	o.progress(u, func(h *holding) {
		assert.That(u.Window <= h.Fence, "window %d is pulled under the fence %d", u.Window, h.Fence)
		h.pulled = u.Window
		if h.PulledIn != o.Boot && o.ownedBeforeBoot(o.Feed.Current().Route(u.Route)) {
			h.PulledIn = o.Boot
			o.save(h)
		}
	})
}

// Finished records that this server has merged the other owners of u's window and has all the bytes.
func (o *Owner) Finished(u wire.Under) {
	o.progress(u, func(h *holding) {
		assert.That(u.Window >= h.Finished, "window %d is finished after %d", u.Window, h.Finished)
		h.Finished = u.Window
		o.save(h)
	})
}

func (o *Owner) progress(u wire.Under, note func(*holding)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if h := o.admitAnswer(u); h != nil {
		note(h)
		o.unreported.Insert(u.Route)
		o.Progressed()
	}
}

// Progress returns what the config does not show yet: all of it, or only what no earlier call has returned.
// They may be reported only once the ticket has succeeded.
func (o *Owner) Progress(all bool) ([]wire.RouteProgress, *records.Ticket) {
	o.mu.Lock()
	ids := o.unreported.Keys()
	if all {
		ids = o.held.Keys()
	}
	o.unreported.Clear()
	o.mu.Unlock()

	var news []wire.RouteProgress
	for _, id := range ids {
		s, r := o.Milestones(id), o.Feed.Current().Route(id)
		if r != nil && (s.Pulled > r.AllPulled || s.Finished > r.Floor()) {
			news = append(news, wire.RouteProgress{Route: id, Pulled: s.Pulled, Finished: s.Finished})
		}
	}
	// Finished must be on disk before it is reported. So must a third source's merge that was queued as the pull ended:
	// the other owners finish on the belief that nothing from earlier windows will appear here any more.
	// With no news the wait still counts: a server whose disk has stalled must fall silent, so that it is taken to be down.
	return news, o.Store.Submit(records.Batch{})
}
