package s3

import (
	"net/http"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// modified returns a file's time as clients see it, in whole seconds.
func modified(r *record.Record) time.Time {
	return time.Unix(0, r.Meta.Modified).Truncate(time.Second).UTC()
}

// changedSince reports whether a client that has a file of some date may have another one. Where the date cannot tell, it may.
func (c *readConditions) changedSince(r *record.Record, date time.Time) bool {
	if modified(r).Equal(date) {
		return r.Meta.SharedSecond && !c.ofID
	}
	if since := r.CurrentSince(); !c.ofVersion && since != r.VersionID() && !date.After(time.Unix(0, since.Date())) {
		return true // a newer version was current until then
	}
	return modified(r).After(date)
}

// answerDate returns the answer's Date, which is read from the clock once.
func (q *request) answerDate() time.Time {
	if q.date.IsZero() {
		q.date = q.Now().UTC()
	}
	return q.date
}

// setLastModified shows no date after the answer's own (RFC 9110, 8.8.2.1). A file has one if the clocks were ahead.
// Only just after a promotion may it show one, which the other site may have shown already.
func (q *request) setLastModified(r *record.Record) {
	shown := modified(r)
	if latest := q.Backend.Config().Site.LatestDate(q.answerDate()); shown.After(latest) {
		shown = latest
	}
	q.Set("Last-Modified", shown.Format(http.TimeFormat))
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

// readConditions are the conditional headers of a GET or HEAD. Zero values are absent ones.
type readConditions struct {
	match, noneMatch, ifRange      string
	modifiedSince, unmodifiedSince time.Time
	// ofVersion says that the read names a version, and ofID that this is not null, so that it never was another file.
	ofVersion, ofID bool
}

// conditionHeaders names the headers that give a read's conditions.
type conditionHeaders struct{ match, noneMatch, modifiedSince, unmodifiedSince string }

func ownConditions() conditionHeaders {
	return conditionHeaders{"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since"}
}

func sourceConditions() conditionHeaders {
	const prefix = spec.CopySourceHeader + "-If-"
	return conditionHeaders{prefix + "Match", prefix + "None-Match", prefix + "Modified-Since", prefix + "Unmodified-Since"}
}

func (n conditionHeaders) all() []string {
	return []string{n.match, n.noneMatch, n.modifiedSince, n.unmodifiedSince}
}

func (q *request) parseReadConditions(n conditionHeaders) (c readConditions, err error) {
	c = readConditions{match: q.Header(n.match), noneMatch: q.Header(n.noneMatch), ifRange: q.Header("If-Range")}
	c.ofVersion = q.Query.Has(spec.VersionParam) || q.source != nil && !q.source.version.IsZero()
	c.ofID = c.ofVersion && q.Query.Get(spec.VersionParam) != "null" && (q.source == nil || !q.source.version.Null)
	if c.modifiedSince, err = q.dateHeader(n.modifiedSince); err != nil {
		return c, err
	}
	if !c.modifiedSince.IsZero() && c.modifiedSince.After(q.Now()) {
		c.modifiedSince = time.Time{} // nobody can know that a file has not changed since then
	}
	c.unmodifiedSince, err = q.dateHeader(n.unmodifiedSince)
	return c, err
}

func (q *request) dateHeader(name string) (time.Time, error) {
	value := q.Header(name)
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

// failed reports whether the answer is 412. Here and in unchanged, a tag overrules a date.
func (c *readConditions) failed(r *record.Record) bool {
	if c.match != "" {
		return !etagListed(c.match, r.Meta.ETag, false)
	}
	return !c.unmodifiedSince.IsZero() && c.changedSince(r, c.unmodifiedSince)
}

// unchanged reports whether the answer is 304.
func (c *readConditions) unchanged(r *record.Record) bool {
	if c.noneMatch != "" {
		return etagListed(c.noneMatch, r.Meta.ETag, true)
	}
	return !c.modifiedSince.IsZero() && !c.changedSince(r, c.modifiedSince)
}

// allowsRange reports whether If-Range lets a Range apply. A date never does: two versions can share one,
// and the client would splice them.
func (c *readConditions) allowsRange(r *record.Record) bool {
	return c.ifRange == "" || c.ifRange == spec.Quoted(r.Meta.ETag)
}

// writeCondition returns the Write.If that the request asks for, or nil.
func (q *request) writeCondition() (func(*record.Record) error, error) {
	match, noneMatch := q.R.Header["If-Match"] != nil, q.R.Header["If-None-Match"] != nil
	switch {
	case noneMatch && match:
		return nil, s3err.NotImplemented("If-None-Match together with If-Match on a write")
	case noneMatch:
		return ifVersion(q.Header(extension.IfVersionHeader), ifNoneMatch(q.Header("If-None-Match"))), nil
	case match:
		return ifVersion(q.Header(extension.IfVersionHeader), ifMatch(q.Header("If-Match"))), nil
	}
	return nil, nil
}

// expectation is zero unless the write's condition is one of the two usual ones.
func (q *request) expectation() coord.Expectation {
	etag := strings.Trim(q.Header("If-Match"), `" `)
	if strings.ContainsAny(etag, `*,"`) {
		etag = ""
	}
	return coord.Expectation{Absent: q.Header("If-None-Match") == "*", ETag: etag}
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

func ifMatch(list string) func(*record.Record) error {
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
