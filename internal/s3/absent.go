package s3

import (
	"encoding/xml"
	"net/http"
)

// Baton has no tags or policies. These calls answer as S3 does for a bucket that has never used them.

// requireTarget fails unless the file or bucket in the request's path exists.
func (q *request) requireTarget() error {
	if q.key == "" {
		return q.Backend.HeadBucket(q.caller, q.bucket)
	}
	_, err := q.readFile(false)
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
		return &apiError{http.StatusNotFound, code, "The bucket has no such configuration, and Baton cannot set one."}
	}
}

// absentSettings returns the reads of settings that cannot be changed. Clients ask for them before they copy, purge or describe.
func absentSettings() []operation {
	read := func(on target, selector string, serve func(*request) error) operation {
		op := operation{target: on, method: http.MethodGet, selector: selector, need: needsRead, serve: serve}
		if on == onKey {
			op.params = []string{versionParam}
		}
		return op
	}
	return []operation{
		read(onKey, "acl", (*request).getACL),
		read(onKey, "tagging", fixed("Tagging", "<TagSet></TagSet>")),
		read(onBucket, "accelerate", fixed("AccelerateConfiguration", "")),
		read(onBucket, "acl", (*request).getACL),
		read(onBucket, "encryption", unset("ServerSideEncryptionConfigurationNotFoundError")),
		read(onBucket, "logging", fixed("BucketLoggingStatus", "")),
		read(onBucket, "notification", fixed("NotificationConfiguration", "")),
		read(onBucket, "object-lock", unset("ObjectLockConfigurationNotFoundError")),
		read(onBucket, "ownershipControls", fixed("OwnershipControls", "<Rule><ObjectOwnership>"+ownerEnforced+"</ObjectOwnership></Rule>")),
		read(onBucket, "policy", unset("NoSuchBucketPolicy")),
		read(onBucket, "policyStatus", unset("NoSuchBucketPolicy")),
		read(onBucket, "publicAccessBlock", unset("NoSuchPublicAccessBlockConfiguration")),
		read(onBucket, "replication", unset("ReplicationConfigurationNotFoundError")),
		read(onBucket, "requestPayment", fixed("RequestPaymentConfiguration", "<Payer>BucketOwner</Payer>")),
		read(onBucket, "tagging", unset("NoSuchTagSet")),
		read(onBucket, "website", unset("NoSuchWebsiteConfiguration")),
	}
}
