// Package cond judges a file by the conditional headers of a read or a write.
package cond

import (
	"fmt"
	"net/http"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/transport"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// Modified returns a file's time as clients see it, in whole seconds.
func Modified(r *record.Record) time.Time {
	return time.Unix(0, r.Meta.Modified).Truncate(time.Second).UTC()
}

// ChangedSince reports whether a client that has a file of some date may have another one. Where the date cannot tell, it may.
func (c *Read) ChangedSince(r *record.Record, date time.Time) bool {
	if Modified(r).Equal(date) {
		return r.Meta.SharedSecond && !c.ofID
	}
	if since := r.CurrentSince(); !c.ofVersion && since != r.VersionID() && !date.After(time.Unix(0, since.Date())) {
		return true // a newer version was current until then
	}
	return Modified(r).After(date)
}

// etagListed reports whether a list of entity tags, or "*", covers etag. As in S3, the quotes are optional.
func etagListed(list, etag string, allowWeak bool) bool {
	for tag := range strings.SplitSeq(list, ",") {
		tag = strings.TrimSpace(tag)
		if allowWeak {
			tag = strings.TrimPrefix(tag, "W/")
		}
		if tag == "*" || strings.Trim(tag, `"`) == etag {
			return true
		}
	}
	return false
}

// Read holds the conditional headers of a GET or HEAD. Zero values are absent ones.
type Read struct {
	match, noneMatch, ifRange      string
	modifiedSince, unmodifiedSince time.Time
	// ofVersion says that the read names a version, and ofID that this is not null, so that it never was another file.
	ofVersion, ofID bool
}

// Headers names the headers that give a read's conditions.
type Headers struct{ match, noneMatch, modifiedSince, unmodifiedSince string }

// Own returns those about the request's own file.
func Own() Headers {
	return Headers{"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"}
}

// OnSource returns those about a copy's source.
func OnSource() Headers {
	const prefix = spec.CopySourceHeader + "-If-"
	return Headers{prefix + "Match", prefix + "None-Match", prefix + "Modified-Since", prefix + "Unmodified-Since"}
}

// All lists the names.
func (n Headers) All() []string {
	return []string{n.match, n.noneMatch, n.modifiedSince, n.unmodifiedSince}
}

// ParseRead takes the version that a copy's source names, or zero.
func ParseRead(x *transport.Exchange, n Headers, source record.VersionRef, now func() time.Time) (c Read, err error) {
	c = Read{match: x.Header(n.match), noneMatch: x.Header(n.noneMatch), ifRange: x.Header("If-Range")}
	c.ofVersion = x.Query.Has(spec.VersionParam) || !source.IsZero()
	c.ofID = c.ofVersion && x.Query.Get(spec.VersionParam) != "null" && !source.Null
	if c.modifiedSince, err = dateHeader(x, n.modifiedSince); err != nil {
		return c, err
	}
	if !c.modifiedSince.IsZero() && c.modifiedSince.After(now()) {
		c.modifiedSince = time.Time{} // nobody can know that a file has not changed since then
	}
	c.unmodifiedSince, err = dateHeader(x, n.unmodifiedSince)
	return c, err
}

func dateHeader(x *transport.Exchange, name string) (time.Time, error) {
	value := x.Header(name)
	if value == "" {
		return time.Time{}, nil
	}
	t, err := http.ParseTime(value)
	if err != nil {
		t, err = time.Parse("Mon, 2 Jan 2006 15:04:05 GMT", value) // as Java writes it
	}
	if err != nil && strings.HasPrefix(name, "If-") {
		return time.Time{}, nil // HTTP has a read ignore it
	} else if err != nil {
		return t, s3err.InvalidArgument(name + " is not an HTTP date.")
	}
	return t, nil
}

// Failed reports whether the answer is 412. Here and in Unchanged, a tag overrules a date.
func (c *Read) Failed(r *record.Record) bool {
	if c.match != "" {
		return !etagListed(c.match, r.Meta.ETag, false)
	}
	return !c.unmodifiedSince.IsZero() && c.ChangedSince(r, c.unmodifiedSince)
}

// Unchanged reports whether the answer is 304.
func (c *Read) Unchanged(r *record.Record) bool {
	if c.noneMatch != "" {
		return etagListed(c.noneMatch, r.Meta.ETag, true)
	}
	return !c.modifiedSince.IsZero() && !c.ChangedSince(r, c.modifiedSince)
}

// AllowsRange reports whether If-Range lets a Range apply. A date never does: two versions can share one,
// and the client would splice them.
func (c *Read) AllowsRange(r *record.Record) bool {
	return c.ifRange == "" || c.ifRange == spec.Quoted(r.Meta.ETag)
}

// OfWrite returns the Write.If that the request asks for, or nil.
func OfWrite(x *transport.Exchange) (func(*record.Record) error, error) {
	match, noneMatch := x.R.Header["If-Match"] != nil, x.R.Header["If-None-Match"] != nil
	switch {
	case noneMatch && match:
		return nil, s3err.NotImplemented("If-None-Match together with If-Match on a write")
	case noneMatch:
		return ifVersion(x.Header(extension.IfVersionHeader), ifNoneMatch(x.Header("If-None-Match"))), nil
	case match:
		return ifVersion(x.Header(extension.IfVersionHeader), IfMatch(x.Header("If-Match"))), nil
	}
	return nil, nil
}

// Expectation is zero unless the write's condition is one of the two usual ones.
func Expectation(x *transport.Exchange) coord.Expectation {
	etag := strings.Trim(x.Header("If-Match"), `" `)
	if strings.ContainsAny(etag, `*,"`) {
		etag = ""
	}
	return coord.Expectation{Absent: x.Header("If-None-Match") == "*", ETag: etag}
}

// ifVersion narrows a condition to one version of the key, unless version is empty.
func ifVersion(version string, condition func(*record.Record) error) func(*record.Record) error {
	return func(present *record.Record) error {
		err := condition(present)
		if err == nil && version != "" && !isVersion(present, version) {
			return object.ErrPrecondition
		}
		return err
	}
}

func ifNoneMatch(list string) func(*record.Record) error {
	return func(present *record.Record) error {
		if present.Live && etagListed(list, present.Meta.ETag, true) {
			return object.ErrPrecondition
		}
		return nil
	}
}

// IfMatch is the condition of a write with that header.
func IfMatch(list string) func(*record.Record) error {
	return func(present *record.Record) error {
		if !present.Live {
			return object.ErrNoSuchKey
		}
		if !etagListed(list, present.Meta.ETag, false) {
			return object.ErrPrecondition
		}
		return nil
	}
}

// SourceOf names a record's version together with its tags. That is its id, never null, until its tags are changed.
func SourceOf(r *record.Record) string {
	if !r.HasVersion() {
		return extension.NoVersion
	}
	source := r.Source()
	id := record.VersionRef{ID: source.Origin}.String()
	if source.Tagged == 0 {
		return id
	}
	return fmt.Sprintf("%s.%x", id, source.Tagged)
}

// isVersion reports whether a key's head is the one that IfVersionHeader names.
func isVersion(head *record.Record, version string) bool {
	return version == SourceOf(head) || head.Live && record.WithoutReign(version) == head.CurrentSince().String()
}
