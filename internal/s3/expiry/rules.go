// Package expiry reads and shows a bucket's lifecycle rules in S3's XML. Package server/lifecycle carries them out.
package expiry

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// The limits on a bucket's rules.
const (
	MaxBytes         = 1 << 20
	maxLifecycleBulk = 512 << 10 // of the rules as they are stored
	MaxRules         = 1000
	maxRuleID        = 255
	maxKeptVersions  = 1_000_000
)

// TransitionSizeHeader changes nothing where there are no transitions, but reads back as it was put.
const (
	TransitionSizeHeader   = "X-Amz-Transition-Default-Minimum-Object-Size"
	sizeOfAll, sizeByClass = "all_storage_classes_128K", "varies_by_storage_class"
)

// Document is a LifecycleConfiguration.
type Document struct {
	XMLName   xml.Name        `xml:"LifecycleConfiguration"`
	Namespace string          `xml:"xmlns,attr"`
	Rules     []lifecycleRule `xml:"Rule"`
	Unknown   *xml.Name       `xml:",any"`
}

type lifecycleRule struct {
	ID                             string
	Prefix                         *string
	Filter                         *lifecycleFilter
	Status                         string
	Expiration                     *expiration
	NoncurrentVersionExpiration    *noncurrentExpiration
	AbortIncompleteMultipartUpload *uploadExpiration
	Unknown                        *xml.Name `xml:",any"`
}

type lifecycleFilter struct {
	Prefix  *string
	And     *lifecycleFilter
	Unknown *xml.Name `xml:",any"`
}

type expiration struct {
	Days                      *int32
	Date                      string `xml:",omitempty"`
	ExpiredObjectDeleteMarker *bool
	Unknown                   *xml.Name `xml:",any"`
}

type noncurrentExpiration struct {
	NoncurrentDays, NewerNoncurrentVersions *int32
	Unknown                                 *xml.Name `xml:",any"`
}

type uploadExpiration struct {
	DaysAfterInitiation *int32
	Unknown             *xml.Name `xml:",any"`
}

func orZero[T any](p *T) T { return *cmp.Or(p, new(T)) }

// orNil undoes orZero.
func orNil[T comparable](v T) *T {
	var zero T
	if v == zero {
		return nil
	}
	return &v
}

// Parse returns the rules. size is the request's TransitionSizeHeader, and a rule with no ID gets one from callID.
func (d *Document) Parse(size, callID string) ([]config.LifecycleRule, error) {
	if d.Unknown != nil || len(d.Rules) == 0 || len(d.Rules) > MaxRules {
		return nil, s3err.BadRequest("MalformedXML",
			"LifecycleConfiguration must hold from 1 to 1,000 Rule elements, and nothing else.")
	}
	size = cmp.Or(size, sizeOfAll)
	if size != sizeOfAll && size != sizeByClass {
		return nil, s3err.InvalidArgument(fmt.Sprintf("%s must be %s or %s.", TransitionSizeHeader, sizeOfAll, sizeByClass))
	}
	var rules []config.LifecycleRule
	for i := range d.Rules {
		rule, err := d.Rules[i].parse()
		if err != nil {
			return nil, err
		}
		rule.Spelling = d.Rules[i].spelling()
		if size == sizeByClass {
			rule.Spelling |= config.SizeByClass
		}
		rule.ID = cmp.Or(rule.ID, fmt.Sprintf("%s-%d", callID, i+1))
		if slices.ContainsFunc(rules, func(other config.LifecycleRule) bool { return other.ID == rule.ID }) {
			return nil, s3err.InvalidArgument(fmt.Sprintf("Two lifecycle rules have the ID %q.", rule.ID))
		}
		rules = append(rules, rule)
	}
	if config.BulkOfLifecycle(rules) > maxLifecycleBulk {
		return nil, s3err.BadRequest("EntityTooLarge", "A bucket's lifecycle rules are at most 512 KiB, without their XML.")
	}
	return rules, nil
}

// Show undoes Parse.
func Show(rules []config.LifecycleRule) Document {
	document := Document{Namespace: spec.Namespace}
	for i := range rules {
		document.Rules = append(document.Rules, showRule(&rules[i]))
	}
	return document
}

// TransitionSize returns the size that Parse was given.
func TransitionSize(rules []config.LifecycleRule) string {
	if rules[0].Spelling.Has(config.SizeByClass) {
		return sizeByClass
	}
	return sizeOfAll
}

// parse refuses by name whatever Baton would not carry out.
func (r *lifecycleRule) parse() (rule config.LifecycleRule, _ error) {
	filter, current := orZero(r.Filter), orZero(r.Expiration)
	noncurrent, uploads := orZero(r.NoncurrentVersionExpiration), orZero(r.AbortIncompleteMultipartUpload)
	all := orZero(filter.And)
	unknown := cmp.Or(r.Unknown, filter.Unknown, all.Unknown, current.Unknown, noncurrent.Unknown, uploads.Unknown)
	if unknown != nil {
		return rule, s3err.NotImplemented("the element " + unknown.Local + " in a lifecycle rule")
	}
	rule = config.LifecycleRule{
		Days: orZero(current.Days), LoneMarkers: orZero(current.ExpiredObjectDeleteMarker),
		NoncurrentDays: orZero(noncurrent.NoncurrentDays), KeepNewer: orZero(noncurrent.NewerNoncurrentVersions),
		AbortDays: orZero(uploads.DaysAfterInitiation),
	}
	if current.Date != "" {
		date, err := time.Parse(time.RFC3339, current.Date)
		if err != nil || !date.Truncate(24*time.Hour).Equal(date) || date.Year() <= 1970 || date.Year() > 2200 {
			return rule, s3err.InvalidArgument("A lifecycle rule's Date must be a midnight in UTC, such as 2030-01-01T00:00:00Z.")
		}
		rule.Date = config.TimeOf(date)
	}
	badDays := func(days *int32) bool { return days != nil && (*days < 1 || *days > config.MaxLifecycleDays) }
	switch {
	case r.Status != "Enabled" && r.Status != "Disabled":
		return rule, s3err.BadRequest("MalformedXML", "A lifecycle rule's Status must be Enabled or Disabled.")
	case r.Prefix != nil && r.Filter != nil, filter.And != nil && orZero(filter.Prefix) != "", all.And != nil:
		return rule, s3err.BadRequest("MalformedXML", "A lifecycle rule may have only one Prefix.")
	case r.Prefix == nil && r.Filter == nil, filter.And != nil && all.Prefix == nil:
		return rule, s3err.BadRequest("MalformedXML",
			"A lifecycle rule must say which files it is for: with a Prefix, or with an empty Filter for all.")
	case rule.Date != 0 && current.Days != nil, rule.LoneMarkers && (rule.Date != 0 || current.Days != nil):
		return rule, s3err.BadRequest("MalformedXML",
			"Expiration may have only one of Days, Date and ExpiredObjectDeleteMarker.")
	case slices.ContainsFunc([]*int32{current.Days, noncurrent.NoncurrentDays, uploads.DaysAfterInitiation}, badDays):
		return rule, s3err.InvalidArgument(fmt.Sprintf("A lifecycle rule's days must be from 1 to %d.",
			config.MaxLifecycleDays))
	case noncurrent.NewerNoncurrentVersions != nil && rule.KeepNewer < 1, rule.KeepNewer > maxKeptVersions:
		return rule, s3err.InvalidArgument(fmt.Sprintf("NewerNoncurrentVersions must be from 1 to %d.", maxKeptVersions))
	case rule == config.LifecycleRule{} && r.Expiration == nil:
		return rule, s3err.BadRequest("InvalidRequest", "A lifecycle rule needs at least one action.")
	}
	rule.ID, rule.Disabled, rule.BarePrefix = r.ID, r.Status == "Disabled", r.Prefix != nil
	rule.Prefix = cmp.Or(orZero(r.Prefix), orZero(filter.Prefix), orZero(all.Prefix))
	if len(rule.ID) > maxRuleID || len(rule.Prefix) > spec.MaxKeyBytes {
		return rule, s3err.InvalidArgument("A lifecycle rule's ID is at most 255 bytes, and its Prefix at most 1,024.")
	}
	return rule, nil
}

func (r *lifecycleRule) spelling() (s config.Spelling) {
	filter, current := orZero(r.Filter), orZero(r.Expiration)
	switch {
	case filter.And != nil:
		s |= config.PrefixInAnd
	case r.Filter != nil && filter.Prefix == nil:
		s |= config.EmptyFilter
	}
	switch marker := current.ExpiredObjectDeleteMarker; {
	case marker != nil && !*marker:
		s |= config.FalseMarker
	case r.Expiration != nil && current == expiration{}:
		s |= config.EmptyExpiration
	}
	return s
}

func showRule(r *config.LifecycleRule) lifecycleRule {
	current := expiration{Days: orNil(r.Days), ExpiredObjectDeleteMarker: orNil(r.LoneMarkers)}
	if r.Spelling.Has(config.FalseMarker) {
		current.ExpiredObjectDeleteMarker = new(false)
	}
	if r.Date != 0 {
		current.Date = spec.XMLTime(r.Date.Std())
	}
	noncurrent := noncurrentExpiration{NoncurrentDays: orNil(r.NoncurrentDays),
		NewerNoncurrentVersions: orNil(r.KeepNewer)}
	shown := lifecycleRule{
		ID: r.ID, Status: "Enabled", Filter: &lifecycleFilter{Prefix: &r.Prefix},
		Expiration: orNil(current), NoncurrentVersionExpiration: orNil(noncurrent),
		AbortIncompleteMultipartUpload: orNil(uploadExpiration{DaysAfterInitiation: orNil(r.AbortDays)}),
	}
	if r.Disabled {
		shown.Status = "Disabled"
	}
	// A rule with no action at all could not be put back.
	if r.Spelling.Has(config.EmptyExpiration) || shown.NoncurrentVersionExpiration == nil && r.AbortDays == 0 {
		shown.Expiration = &current
	}
	switch {
	case r.BarePrefix:
		shown.Prefix, shown.Filter = &r.Prefix, nil
	case r.Spelling.Has(config.EmptyFilter):
		shown.Filter.Prefix = nil
	case r.Spelling.Has(config.PrefixInAnd):
		shown.Filter = &lifecycleFilter{And: shown.Filter}
	}
	return shown
}
