package object

import (
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// looksPerExpiry is how often a part that is arriving looks whether its upload is due for renewal.
const looksPerExpiry = 16

// keepAlive keeps an upload from expiring until stop is called, by dating the upload's record afresh.
// That and the expiry are both swaps of the record, so an expiry that was decided before a renewal fails.
func (m *multipart) keepAlive(state record.Record) (stop func()) {
	m.renewIfDue(&state)
	var stopped env.Latch
	if expiry := m.Config().Settings.UploadExpiry; expiry > 0 {
		m.rt.Go(func() {
			for !stopped.Wait(m.rt, max(expiry/looksPerExpiry, time.Millisecond)) {
				m.renewIfDue(&state)
			}
		})
	}
	return stopped.Open
}

// renewIfDue takes the upload's record as last seen. It costs nothing in an upload that ends well within the expiry.
// A failure does not fail the part: there are several more renewals to come before the expiry.
func (m *multipart) renewIfDue(seen *record.Record) {
	now, expiry := m.peers.ClusterTime(), m.Config().Settings.UploadExpiry
	if !m.ID.NeedsRenewal(seen, now, expiry) {
		return
	}
	seen.Meta.Modified = now.UnixNano()
	// Another part may have renewed the upload, or a Complete may have claimed it.
	state, err := m.state()
	if err != nil || claimed(&state) {
		return
	}
	if !m.ID.NeedsRenewal(&state, now, expiry) {
		*seen = state
		return
	}
	_, _ = m.swap(state.Origin, bodiless(record.Meta{Headers: state.Meta.Headers}))
}
