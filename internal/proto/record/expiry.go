package record

import "time"

// renewalsPerExpiry is how often, within one expiry, an upload that is being sent has its record dated afresh.
const renewalsPerExpiry = 8

// sinceRenewal returns the age of an upload's record. One from format 1 has no date, and goes by the upload's id.
func (id UploadID) sinceRenewal(state *Record, now time.Time) time.Duration {
	return now.Sub(time.Unix(0, max(id.Created().UnixNano(), state.Meta.Modified)))
}

// NeedsRenewal reports whether an upload that is being sent must date its record afresh. An expiry of zero is none.
func (id UploadID) NeedsRenewal(state *Record, now time.Time, expiry time.Duration) bool {
	return expiry > 0 && id.sinceRenewal(state, now) > expiry/renewalsPerExpiry
}

// Abandoned reports whether the upload has been sent nothing for the expiry. It allows for what was sent
// after the last renewal and before another was needed.
func (id UploadID) Abandoned(state *Record, now time.Time, expiry time.Duration) bool {
	return expiry > 0 && id.sinceRenewal(state, now) > expiry+expiry/renewalsPerExpiry
}
