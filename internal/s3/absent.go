package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

// These calls are about features that Baton lacks. They answer as S3 does for a bucket that has never used those.

// requireTarget fails unless the file or bucket in the request's path exists.
func (q *request) requireTarget() error {
	if q.Key == "" {
		return q.Backend.HeadBucket(q.caller, q.Bucket)
	}
	_, err := q.readFile(object.Read{})
	return err
}

// fixed serves a setting that is the same everywhere. content is XML.
func fixed(element, content string) func(*request) error {
	return func(q *request) error {
		if err := q.requireTarget(); err != nil {
			return err
		}
		return q.respondXML(http.StatusOK, struct {
			XMLName xml.Name
			Content string `xml:",innerxml"`
		}{xml.Name{Space: "http://s3.amazonaws.com/doc/2006-03-01/", Local: element}, content})
	}
}

// unset serves a setting for which S3 has an error code until it is set.
func unset(code string) func(*request) error {
	return func(q *request) error {
		if err := q.requireTarget(); err != nil {
			return err
		}
		return s3err.New(http.StatusNotFound, code, "The bucket has no such configuration, and Baton cannot set one.")
	}
}

// absentSettings returns the reads of settings that cannot be changed. Clients ask for them before they copy, purge or describe.
func absentSettings() []operation {
	read := func(name string, on target, selector string, serve func(*request) error) operation {
		op := operation{name: name, target: on, method: http.MethodGet, selector: selector, need: access.Read, serve: serve}
		if on == onKey {
			op.params = []string{spec.VersionParam}
		}
		return op
	}
	return []operation{
		read("GetObjectAcl", onKey, "acl", (*request).getACL),
		read("GetBucketAccelerateConfiguration", onBucket, "accelerate", fixed("AccelerateConfiguration", "")),
		read("GetBucketAcl", onBucket, "acl", (*request).getACL),
		read("GetBucketLogging", onBucket, "logging", fixed("BucketLoggingStatus", "")),
		read("GetBucketNotificationConfiguration", onBucket, "notification", fixed("NotificationConfiguration", "")),
		read("GetBucketOwnershipControls", onBucket, "ownershipControls",
			fixed("OwnershipControls", "<Rule><ObjectOwnership>"+ownerEnforced+"</ObjectOwnership></Rule>")),
		read("GetBucketReplication", onBucket, "replication", unset("ReplicationConfigurationNotFoundError")),
		read("GetBucketRequestPayment", onBucket, "requestPayment",
			fixed("RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>")),
		read("GetBucketWebsite", onBucket, "website", unset("NoSuchWebsiteConfiguration")),
	}
}
