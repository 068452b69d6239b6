package s3

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"strings"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

// This file has the calls and the headers of object lock.

const (
	bucketLockHeader = "X-Amz-Bucket-Object-Lock-Enabled"
	bypassHeader     = "X-Amz-Bypass-Governance-Retention"
	lockEnabled      = "Enabled"
)

func malformedLock(message string) error { return s3err.BadRequest("MalformedXML", message) }

// bypass is for an admin's own key. Anybody else's header is ignored, so it fails only a call that needs it.
func (q *request) bypass() (none record.Bypass) {
	if q.access.Admin && q.claim.Session == nil && strings.EqualFold(q.Header(bypassHeader), "true") {
		return record.BypassGovernance
	}
	return none
}

// asksForLocks reads the header of a CreateBucket.
func (q *request) asksForLocks() (bool, error) {
	value := strings.ToLower(q.Header(bucketLockHeader))
	if value != "" && value != "true" && value != "false" {
		return false, s3err.InvalidArgument("x-amz-bucket-object-lock-enabled must be true or false.")
	}
	return value == "true", nil
}

// currentBucket needs no control plane. A change of a bucket's versioning or lock fences the owners, whom HeadBucket asks.
func (q *request) currentBucket() (*config.Bucket, error) {
	if err := q.Backend.HeadBucket(q.caller, q.Bucket); err != nil {
		return nil, err
	}
	return q.bucketIn(q.Backend.Config(), access.Find)
}

func (q *request) requireLocks() error {
	if q.found != nil && q.found.Locks {
		return nil
	}
	b, err := q.currentBucket()
	if err == nil && !b.Locks {
		return s3err.BadRequest("InvalidRequest", "Bucket is missing Object Lock Configuration.")
	}
	return err
}

type lockConfiguration struct {
	XMLName           xml.Name `xml:"ObjectLockConfiguration"`
	Namespace         string   `xml:"xmlns,attr"`
	ObjectLockEnabled string
	Rule              *lockRule
	Unknown           *xml.Name `xml:",any"`
}

type lockRule struct {
	DefaultRetention struct {
		Mode        string
		Days, Years *int32
		Unknown     *xml.Name `xml:",any"`
	}
	Unknown *xml.Name `xml:",any"`
}

// retention is zero for a nil rule.
func (r *lockRule) retention() (d config.DefaultRetention, _ error) {
	if r == nil {
		return d, nil
	}
	given := &r.DefaultRetention
	if r.Unknown != nil || given.Unknown != nil || (given.Days == nil) == (given.Years == nil) {
		return d, malformedLock("Rule must hold only a DefaultRetention, with a Mode and either Days or Years.")
	}
	if err := d.Mode.UnmarshalText([]byte(given.Mode)); err != nil {
		return d, malformedLock("Nothing was changed, because " + err.Error() + ".")
	}
	if given.Days != nil {
		d.Days = *given.Days
	} else {
		d.Years = *given.Years
	}
	if err := d.Check(); err != nil {
		return d, s3err.BadRequest("InvalidRetentionPeriod", "Nothing was changed, because "+err.Error()+".")
	}
	return d, nil
}

func (q *request) putLockConfiguration() error {
	var document lockConfiguration
	if err := q.readDocument(maxSettingBytes, &document); err != nil {
		return err
	}
	if document.ObjectLockEnabled != lockEnabled || document.Unknown != nil {
		return malformedLock("ObjectLockConfiguration must hold an ObjectLockEnabled that is Enabled, and otherwise only a Rule.")
	}
	retention, err := document.Rule.retention()
	if err != nil {
		return err
	}
	if err := q.Backend.EnableLocks(q.caller, q.Bucket, retention); err != nil {
		return err
	}
	return q.respond(http.StatusOK)
}

func (q *request) getLockConfiguration() error {
	b, err := q.currentBucket()
	if err != nil {
		return err
	}
	if !b.Locks {
		return s3err.New(http.StatusNotFound, "ObjectLockConfigurationNotFoundError", "The bucket has no object lock.")
	}
	document := lockConfiguration{Namespace: spec.Namespace, ObjectLockEnabled: lockEnabled}
	if d := b.Retention; d.Mode != 0 {
		document.Rule = new(lockRule)
		shown := &document.Rule.DefaultRetention
		shown.Mode = d.Mode.String()
		if d.Days != 0 {
			shown.Days = &d.Days
		} else {
			shown.Years = &d.Years
		}
	}
	return q.respondXML(http.StatusOK, document)
}

// parseRetention takes a mode and a date, or neither. It puts what is wrong with their form in the words of malformed.
// Only a restore may bring a retention that has ended.
func (q *request) parseRetention(mode, date string, malformed func(string) error) (r record.Retention, _ error) {
	if mode == "" && date == "" {
		return r, nil
	}
	if mode == "" || date == "" {
		return r, malformed("A retention needs both a mode and a date.")
	}
	if err := r.Mode.UnmarshalText([]byte(mode)); err != nil {
		return r, malformed("Nothing was changed, because " + err.Error() + ".")
	}
	until, err := time.Parse(time.RFC3339, date)
	if err != nil || until.UTC().Year() > 9999 {
		return r, malformed("A retention's date is in ISO 8601, such as 2030-01-31T00:00:00Z.")
	}
	if !until.After(q.Now()) && !q.caller.Restores() {
		return r, s3err.InvalidArgument("A retention's date must be in the future.")
	}
	r.Until = until.UnixMilli()
	return r, nil
}

// lockOfNewFile returns the lock that a write brings. A copy never has its source's.
func (q *request) lockOfNewFile() (l record.Lock, err error) {
	invalid := func(message string) error { return s3err.InvalidArgument(message) }
	if l.Retention, err = q.parseRetention(q.Header(spec.LockModeHeader), q.Header(spec.LockDateHeader), invalid); err != nil {
		return l, err
	}
	if hold := q.Header(spec.LegalHoldHeader); hold != "" {
		if err := l.Hold.UnmarshalText([]byte(hold)); err != nil {
			return l, invalid("Nothing was changed, because " + err.Error() + ".")
		}
	}
	if l.Mode != 0 || l.Hold == record.HoldOn {
		return l, q.requireLocks()
	}
	if q.found == nil || !q.found.Locks { // some tools say OFF to any bucket
		l.Hold = 0
	}
	return l, nil
}

// setLock tells of a version's lock in the answer to a download.
func (q *request) setLock(l record.Lock) {
	if l == (record.Lock{}) || q.isPublicsOnly() {
		return
	}
	if l.Mode != 0 && q.policy().Allows(sts.GetObjectRetention, q.Bucket, q.Key) {
		q.Set(spec.LockModeHeader, l.Mode.String())
		q.Set(spec.LockDateHeader, l.Date())
	}
	if l.Hold != 0 && q.policy().Allows(sts.GetObjectLegalHold, q.Bucket, q.Key) {
		q.Set(spec.LegalHoldHeader, l.Hold.String())
	}
}

// appendLock lists a version's lock for a backup.
func appendLock(b []byte, l record.Lock) []byte {
	if l == (record.Lock{}) {
		return b
	}
	b = append(b, "<BatonLock"...)
	if l.Mode != 0 {
		b = fmt.Appendf(b, ` mode="%v" until="%d"`, l.Mode, l.Until)
	}
	if l.Hold != 0 {
		b = fmt.Appendf(b, ` hold="%v"`, l.Hold)
	}
	return append(b, "/>"...)
}

// These two documents take any name, since the SDKs and S3's reference disagree on it.
type (
	retentionDocument struct {
		XMLName               xml.Name
		Mode, RetainUntilDate string
		Unknown               *xml.Name `xml:",any"`
	}
	legalHoldDocument struct {
		XMLName xml.Name
		Status  string
		Unknown *xml.Name `xml:",any"`
	}
)

// readLock returns that of the version which the request names, if has accepts it.
func (q *request) readLock(has func(record.Lock) bool) (none record.Lock, _ error) {
	if err := q.requireLocks(); err != nil {
		return none, err
	}
	file, err := q.readFile(object.Read{})
	if err != nil {
		return none, err
	}
	if !has(file.Meta.Lock()) {
		return none, s3err.New(http.StatusNotFound, "NoSuchObjectLockConfiguration", "The version has no such lock.")
	}
	q.setVersion(versionHeader, q.found, file.Version)
	return file.Meta.Lock(), nil
}

func (q *request) getRetention() error {
	l, err := q.readLock(func(l record.Lock) bool { return l.Mode != 0 })
	if err != nil {
		return err
	}
	name := xml.Name{Space: spec.Namespace, Local: "Retention"}
	return q.respondXML(http.StatusOK, retentionDocument{XMLName: name, Mode: l.Mode.String(), RetainUntilDate: l.Date()})
}

func (q *request) getLegalHold() error {
	l, err := q.readLock(func(l record.Lock) bool { return l.Hold != 0 })
	if err != nil {
		return err
	}
	return q.respondXML(http.StatusOK, legalHoldDocument{XMLName: xml.Name{Space: spec.Namespace, Local: "LegalHold"}, Status: l.Hold.String()})
}

// readLockDocument reads the body of a change to a version's lock.
func (q *request) readLockDocument(document any) error {
	if err := q.readDocument(maxSettingBytes, document); err != nil {
		return err
	}
	return q.requireLocks()
}

func (q *request) putRetention() error {
	var document retentionDocument
	if err := q.readLockDocument(&document); err != nil {
		return err
	}
	if !strings.HasSuffix(document.XMLName.Local, "Retention") || document.Unknown != nil {
		return malformedLock("The body must be a Retention, which holds only a Mode and a RetainUntilDate.")
	}
	next, err := q.parseRetention(document.Mode, document.RetainUntilDate, malformedLock)
	if err != nil {
		return err
	}
	return q.changeVersion(http.StatusOK, func(file object.Read) (record.VersionRef, error) {
		return q.Backend.SetRetention(q.caller, file, next)
	})
}

func (q *request) putLegalHold() error {
	var document legalHoldDocument
	if err := q.readLockDocument(&document); err != nil {
		return err
	}
	var hold record.LegalHold
	if !strings.HasSuffix(document.XMLName.Local, "LegalHold") || document.Unknown != nil || hold.UnmarshalText([]byte(document.Status)) != nil {
		return malformedLock("The body must be a LegalHold, which holds only a Status that is ON or OFF.")
	}
	return q.changeVersion(http.StatusOK, func(file object.Read) (record.VersionRef, error) {
		return q.Backend.SetLegalHold(q.caller, file, hold)
	})
}
