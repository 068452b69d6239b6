package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/internal/server/object"
)

// Baton has no versions, tags, policies or lifecycle rules. These calls answer as S3 does for a bucket that has never used them.

// nullVersion is the id of a file's only version in a bucket without versioning.
const nullVersion = "null"

func (q *request) listVersions() error {
	marker, versionMarker := q.query.Get("key-marker"), q.query.Get("version-id-marker")
	if versionMarker != "" && (versionMarker != nullVersion || marker == "") {
		return invalidArgument("version-id-marker must be null, and needs a key-marker.")
	}
	l, w, err := q.listObjects(marker, "", fileForm{"Version", soleOwner(), "<VersionId>" + nullVersion + "</VersionId><IsLatest>true</IsLatest>"})
	if err != nil {
		return err
	}
	result := struct {
		XMLName             xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListVersionsResult"`
		KeyMarker           exactText
		VersionIDMarker     string    `xml:"VersionIdMarker"`
		NextKeyMarker       exactText `xml:",omitempty"`
		NextVersionIDMarker string    `xml:"NextVersionIdMarker,omitempty"`
		objectList
	}{KeyMarker: l.encode(marker), VersionIDMarker: versionMarker, objectList: *l}
	if w.truncated {
		result.NextKeyMarker, result.NextVersionIDMarker = l.encode(w.last), nullVersion
	}
	return q.respondXML(http.StatusOK, result)
}

// requireTarget fails unless the file or bucket in the request's path exists.
func (q *request) requireTarget() error {
	if q.key == "" {
		return q.Backend.HeadBucket(q.caller, q.bucket)
	}
	_, err := q.Backend.Read(q.caller, object.Read{Bucket: q.bucket, Key: q.key})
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
		return operation{target: on, method: http.MethodGet, selector: selector, need: needsRead, serve: serve}
	}
	return []operation{
		read(onKey, "acl", (*request).getACL),
		read(onKey, "tagging", fixed("Tagging", "<TagSet></TagSet>")),
		read(onBucket, "accelerate", fixed("AccelerateConfiguration", "")),
		read(onBucket, "acl", (*request).getACL),
		read(onBucket, "encryption", unset("ServerSideEncryptionConfigurationNotFoundError")),
		read(onBucket, "lifecycle", unset("NoSuchLifecycleConfiguration")),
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
		read(onBucket, "versioning", fixed("VersioningConfiguration", "")),
		read(onBucket, "website", unset("NoSuchWebsiteConfiguration")),
	}
}
