package coord

import (
	"io"

	"baton.example/baton/internal/record"
)

// renewer keeps an upload from expiring while one of its parts arrives, by dating the upload's record afresh.
// That and the expiry are both swaps of the record, so an expiry that was decided before a renewal fails.
type renewer struct {
	upload *multipart
	state  record.Record // the upload's record, as last seen
	body   io.Reader
}

// Read reads the part's body.
func (r *renewer) Read(p []byte) (int, error) {
	n, err := r.body.Read(p)
	r.renewIfDue()
	return n, err
}

// renewIfDue costs nothing in an upload that ends well within the expiry, as nearly all do.
// A failure does not fail the part: there are several more renewals to come before the expiry.
func (r *renewer) renewIfDue() {
	m := r.upload
	now := m.Peers.ClusterTime()
	if !m.ID.NeedsRenewal(&r.state, now, m.Config().Settings.UploadExpiry) {
		return
	}
	r.state.Meta.Modified = now.UnixNano()
	// Another part may have renewed the upload, or a Complete may have claimed it.
	state, err := m.state()
	if err != nil || claimed(&state) {
		return
	}
	if !m.ID.NeedsRenewal(&state, now, m.Config().Settings.UploadExpiry) {
		r.state = state
		return
	}
	_, _ = m.swap(state.Origin, bodiless(record.Meta{Headers: state.Meta.Headers}))
}
