package config

import (
	"slices"
	"time"
)

//msgp:vartuple LifecycleRule

// MaxLifecycleDays keeps every span of a rule within a time.Duration.
const MaxLifecycleDays = 100 * 365

// NextMidnight returns the time in UTC from which S3 counts a rule's days. Counted from the date itself, a rule of one day
// would delete yesterday's files before a nightly job has read them.
func NextMidnight(date Time) Time {
	const day = Time(24 * time.Hour)
	return date - date%day + day
}

// LifecycleRule says what of the keys with a prefix expires. The fields are S3's, and zero turns each off.
type LifecycleRule struct {
	ID, Prefix string
	Disabled   bool
	// BarePrefix says that the rule was given in S3's older form, which has no Filter.
	BarePrefix bool

	// Days and Date expire a current file. LoneMarkers removes a delete marker that has no other version beside it.
	Days        int32
	Date        Time
	LoneMarkers bool
	// A noncurrent version is removed once it has been so for NoncurrentDays, and KeepNewer are newer.
	NoncurrentDays, KeepNewer int32
	// AbortDays ends a multipart upload.
	AbortDays int32

	// Spelling is zero before format 6.
	Spelling Spelling `json:",omitempty"`
}

// Spelling is how a rule was put, where that means nothing. Tools compare what they read with what they have put.
type Spelling uint8

// The flags of a Spelling.
const (
	EmptyFilter     Spelling = 1 << iota // its Filter has no Prefix
	PrefixInAnd                          // its Prefix is within an And
	EmptyExpiration                      // it has an Expiration that expires nothing
	FalseMarker                          // its ExpiredObjectDeleteMarker is false
	SizeByClass                          // the least size for a transition was to vary by storage class
)

// Has reports whether a flag is set.
func (s Spelling) Has(flag Spelling) bool { return s&flag != 0 }

// HasDate reports whether any of some rules has a Date.
func HasDate(rules []LifecycleRule) bool {
	return slices.ContainsFunc(rules, func(r LifecycleRule) bool { return r.Date != 0 })
}

// SetLifecycle adds a bucket's new rules to a delta that is to follow c. If any has a Date, now is the cluster's time.
func (d *Delta) SetLifecycle(c *Config, b *Bucket, rules []LifecycleRule, now Time) {
	var offset Time
	if HasDate(rules) && c.Calendar != nil {
		offset = now - Time(c.Calendar.Counted)
	}
	d.ChangeOptions(b, ItsLifecycle, func(o *Options) { o.Lifecycle, o.RulesOffset = rules, offset })
}

// BulkOfLifecycle returns what lifecycle rules add to a config's.
func BulkOfLifecycle(rules []LifecycleRule) (n int) {
	for i := range rules {
		n += rules[i].Msgsize()
	}
	return n
}

// IsValid reports whether the rule's numbers are in range.
func (r LifecycleRule) IsValid() bool {
	least, longest := min(r.Days, r.NoncurrentDays, r.AbortDays), max(r.Days, r.NoncurrentDays, r.AbortDays)
	return least >= 0 && longest <= MaxLifecycleDays && r.KeepNewer >= 0 && r.Date >= 0
}

// WithdrawsRules reports whether a change of a bucket's rules takes away or alters one that was in force.
func WithdrawsRules(old, next []LifecycleRule) bool {
	return slices.ContainsFunc(old, func(r LifecycleRule) bool { return !r.Disabled && !slices.Contains(next, r) })
}

// mostWindowsForRules leaves the rest of a chain to stand-ins, versioning and deletion. None completes while an owner is down.
const mostWindowsForRules = 16

// HasRoomToFenceRules reports whether a change of a bucket's rules may renew its routes.
func (c *Config) HasRoomToFenceRules(b *Bucket) bool {
	return !slices.ContainsFunc(b.Routes, func(r RouteRef) bool { return len(c.Route(r.ID).Windows) >= mostWindowsForRules })
}
