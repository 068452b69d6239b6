package upload

import (
	"cmp"
	"sync"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// looksPerExpiry is how often a part that is arriving looks whether its upload is due for renewal.
const looksPerExpiry = 16

// expiryNotice is the longest that it goes without a look, since the expiry may be lowered.
const expiryNotice = time.Second

// expiryWatch holds a new upload-expiry back. Uploads have been dated only as often as the old one needed.
type expiryWatch struct {
	mu     sync.Mutex
	known  bool
	expiry time.Duration
	from   time.Duration // a Runtime.Elapsed
}

// steady reports whether an expiry has held for long enough to go by. A changed one must have run once in full.
// The first that this process sees may be new too, but to wait that long after every start would end no upload.
func (w *expiryWatch) steady(expiry, now time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.known {
		w.from = now + min(expiry, 5*expiryNotice)
	} else if expiry != w.expiry {
		w.from = now + expiry
	}
	w.known, w.expiry = true, expiry
	return now >= w.from
}

// keepAlive keeps an upload from expiring until stop is called, by dating the upload's record afresh.
// That and the expiry are both swaps of the record, so an expiry that was decided before a renewal fails.
func (m *multipart) keepAlive(state record.Record) (stop func()) {
	m.renewIfDue(&state)
	var stopped env.Latch
	pause := func() time.Duration {
		return min(max(cmp.Or(m.files.Config().Settings.UploadExpiry, time.Hour)/looksPerExpiry, time.Millisecond), expiryNotice)
	}
	m.rt.Go(func() {
		for !stopped.Wait(m.rt, pause()) {
			m.renewIfDue(&state)
		}
	})
	return stopped.Open
}

// renewIfDue takes the upload's record as last seen. It costs nothing in an upload that ends well within the expiry.
// A failure does not fail the part: there are several more renewals to come before the expiry.
func (m *multipart) renewIfDue(seen *record.Record) {
	now, expiry := m.peers.ClusterTime(), m.files.Config().Settings.UploadExpiry
	if !m.ID.NeedsRenewal(seen, now, expiry) {
		return
	}
	seen.Meta.Modified = now.UnixNano()
	// Another part may have renewed the upload, or a Complete may have claimed it.
	state, err := m.state()
	if err != nil || claimOf(&state).Claimed() {
		return
	}
	if !m.ID.NeedsRenewal(&state, now, expiry) {
		*seen = state
		return
	}
	_, _ = m.swap(state.Origin, m.become(record.UploadStateOf(&state)))
}
