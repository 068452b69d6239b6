package s3

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"slices"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/server/access"
)

// This file has all that a session's policy forbids. It allows nothing: a session's call must pass as its parent's too.

// assumeRole takes no turn, since it waits for nothing and costs little more than a refusal.
func (q *request) assumeRole() error {
	switch {
	case q.config.Site.Standby:
		return q.refuseAsStandby()
	case q.claim.Session != nil:
		return s3err.New(http.StatusForbidden, "AccessDenied", "A session cannot begin another. Call AssumeRole with an access key.")
	case q.config.Format < format.Seven:
		return s3err.BadRequest("InvalidAction", "Sessions can begin only once the cluster's upgrade has ended, and baton status shows format 7.")
	case q.Query.Has(extension.ReserveParam):
		// A gateway takes any POST for a write, and asks first. This one changes nothing, so it may try another server.
		q.ext.TellTime(&q.Exchange)
		q.Set(extension.RepeatableHeader, rand.Text())
		return q.respond(http.StatusOK)
	}
	params, err := sigv4.ParseQuery(q.R.URL.RawQuery + "&" + string(q.claim.STSBody))
	if err != nil {
		return err
	}
	session, err := sts.ParseCall(params, q.Now())
	if err != nil {
		return err
	}
	if q.access.Expires != 0 {
		session.Expires = min(session.Expires, q.access.Expires.Std().Unix())
	}
	token, credentials := q.auth.Mint(q.claim.AccessKey, q.access, session)
	q.claim.Session = session // for the logs
	q.Set("Cache-Control", "no-store")
	return q.respondXML(http.StatusOK, sts.Answer(session, token, credentials, q.trace.id()))
}

// policyNeed has the actions of which an operation needs one, and those for a call that names a version.
type policyNeed struct{ current, version sts.Actions }

const anyWrite = sts.PutObject | sts.DeleteObject | sts.DeleteObjectVersion | sts.AbortMultipartUpload

// policyNeeds is by the operation's name. No policy allows one that is missing here.
var policyNeeds = map[string]policyNeed{
	"GetObject":               {sts.GetObject, sts.GetObjectVersion},
	"HeadObject":              {sts.GetObject, sts.GetObjectVersion},
	"GetObjectAttributes":     {sts.GetObject, sts.GetObjectVersion},
	"GetObjectTagging":        {sts.GetObjectTagging, sts.GetObjectVersionTagging},
	"PutObjectTagging":        {sts.PutObjectTagging, sts.PutObjectVersionTagging},
	"DeleteObjectTagging":     {sts.DeleteObjectTagging, sts.DeleteObjectVersionTagging},
	"GetObjectAcl":            {sts.GetObjectACL, sts.GetObjectVersionACL},
	"PutObjectAcl":            {sts.PutObjectACL, sts.PutObjectVersionACL},
	"DeleteObject":            {sts.DeleteObject, sts.DeleteObjectVersion},
	"GetObjectRetention":      {current: sts.GetObjectRetention},
	"PutObjectRetention":      {current: sts.PutObjectRetention},
	"GetObjectLegalHold":      {current: sts.GetObjectLegalHold},
	"PutObjectLegalHold":      {current: sts.PutObjectLegalHold},
	"PutObject":               {current: sts.PutObject},
	"PostObject":              {current: sts.PutObject},
	"CopyObject":              {current: sts.PutObject},
	"CreateMultipartUpload":   {current: sts.PutObject},
	"UploadPart":              {current: sts.PutObject},
	"UploadPartCopy":          {current: sts.PutObject},
	"CompleteMultipartUpload": {current: sts.PutObject},
	"AbortMultipartUpload":    {current: sts.AbortMultipartUpload},
	"ListParts":               {current: sts.ListMultipartUploadParts},
	"ListObjects":             {current: sts.ListBucket},
	"ListObjectsV2":           {current: sts.ListBucket},
	"ListObjectVersions":      {current: sts.ListBucketVersions},
	"ListMultipartUploads":    {current: sts.ListBucketMultipartUploads},
	"BatonReserve":            {current: anyWrite}, // the write is judged when it comes

	"HeadBucket":                 {current: sts.FindBucket},
	"GetBucketLocation":          {current: sts.FindBucket},
	"GetBucketVersioning":        {current: sts.FindBucket},
	"GetObjectLockConfiguration": {current: sts.FindBucket},
	"BatonRoutes":                {current: sts.FindBucket},
	"DeleteObjects":              {current: sts.FindBucket}, // permitDeletion judges each key
	"ListBuckets":                {current: sts.FindBucket}, // it shows only those that the policy reaches
}

func errOutsidePolicy() error {
	return s3err.New(http.StatusForbidden, "AccessDenied", "The session's policy does not allow this.")
}

// policy is empty, and so allows everything, unless the caller is a session that has one.
func (q *request) policy() sts.Policy {
	if q.claim.Session == nil {
		return nil
	}
	return q.claim.Session.Policy
}

func (q *request) permit(oneOf sts.Actions, bucket, name string) error {
	if !q.policy().Allows(oneOf, bucket, name) {
		return errOutsidePolicy()
	}
	return nil
}

// permitSession follows the parent's authorization, which has read a copy's source.
func (q *request) permitSession(op *operation) error {
	switch {
	case q.claim.Session == nil:
		return nil
	case q.usesOperatorsExtension(op):
		return s3err.New(http.StatusForbidden, "AccessDenied", "Backups, restores, events and usage need an access key, and not a session.")
	case len(q.policy()) == 0:
		return nil
	}
	need, name := policyNeeds[op.name], q.nameFor(op)
	oneOf := need.current
	// The rest of a download is asked for by its version, but its ticket covers only bytes that were being sent.
	namesVersion := q.Query.Has(spec.VersionParam) && q.resumes == nil
	if namesVersion && need.version != 0 {
		oneOf = need.version
	}
	switch {
	case op.name == "ListBuckets", op.need == access.Download && !namesVersion && q.found.Publishes(name):
		return nil
	case oneOf == sts.FindBucket, oneOf == anyWrite && name == "":
		if !q.policy().Reaches(q.Bucket) {
			return errOutsidePolicy()
		}
		return nil
	}
	return cmp.Or(q.permit(oneOf, q.Bucket, name), q.permitSideEffects(op, name))
}

// permitSideEffects judges what a write does by its headers. As in S3, to compare an ETag is to read.
func (q *request) permitSideEffects(op *operation, name string) error {
	var source, tags, retention, hold, condition error
	if from := q.source; from != nil && from.version.IsZero() {
		source = q.permit(sts.GetObject, from.bucket, from.key)
	} else if from != nil {
		source = q.permit(sts.GetObjectVersion, from.bucket, from.key)
	}
	if op.writes() && q.Header(tagsHeader) != "" {
		tags = q.permit(sts.PutObjectTagging, q.Bucket, name)
	}
	if op.writes() && q.Header(spec.LockModeHeader) != "" {
		retention = q.permit(sts.PutObjectRetention, q.Bucket, name)
	}
	if op.writes() && q.Header(spec.LegalHoldHeader) == record.HoldOn.String() {
		hold = q.permit(sts.PutObjectLegalHold, q.Bucket, name)
	}
	if match := q.Header("If-Match"); op.writes() && match != "" && match != "*" {
		condition = q.permit(sts.GetObject, q.Bucket, name)
	}
	return cmp.Or(source, tags, retention, hold, condition)
}

// permitDeletion judges one key of a DeleteObjects.
func (q *request) permitDeletion(file keyToDelete) error {
	action := sts.DeleteObject
	if file.VersionID != "" {
		action = sts.DeleteObjectVersion
	}
	if file.ETag != nil && *file.ETag != "*" {
		return cmp.Or(q.permit(action, q.Bucket, file.Key), q.permit(sts.GetObject, q.Bucket, file.Key))
	}
	return q.permit(action, q.Bucket, file.Key)
}

// usesOperatorsExtension reports whether a call asks for anything of Baton's own but routes and reservations.
func (q *request) usesOperatorsExtension(op *operation) bool {
	isOperators := func(p sigv4.Param) bool {
		return strings.Contains(p.Name, "baton-") && p.Name != extension.RoutesParam && p.Name != extension.ReserveParam
	}
	_, listed := policyNeeds[op.name]
	return !listed && strings.HasPrefix(op.name, "Baton") || slices.ContainsFunc(q.Query, isOperators) ||
		q.R.Header[extension.WorkerHeader] != nil || q.R.Header[extension.TagsHeader] != nil || q.R.Header[extension.UpkeepHeader] != nil
}

// sessionName is empty unless the caller's session has been verified.
func (q *request) sessionName() string {
	if q.claim.Session == nil {
		return ""
	}
	return q.claim.Session.Name
}
