package sts

import (
	"slices"
	"strings"
)

//msgp:vartuple Statement

// Actions is a set of IAM's actions.
type Actions uint32

// The actions. Tokens hold these values, so a new one goes at the end.
const (
	GetObject Actions = 1 << iota
	GetObjectVersion
	GetObjectTagging
	GetObjectVersionTagging
	GetObjectACL
	GetObjectVersionACL
	PutObject
	PutObjectTagging
	PutObjectVersionTagging
	PutObjectACL
	PutObjectVersionACL
	DeleteObject
	DeleteObjectVersion
	DeleteObjectTagging
	DeleteObjectVersionTagging
	AbortMultipartUpload
	ListMultipartUploadParts
	ListBucket
	ListBucketVersions
	ListBucketMultipartUploads
	// FindBucket stands for the calls that show only that a bucket exists. Whatever Reaches a bucket allows them too.
	FindBucket
	GetObjectRetention
	PutObjectRetention
	GetObjectLegalHold
	PutObjectLegalHold

	// Listings are the actions whose resource is a bucket, and which have a prefix.
	Listings = ListBucket | ListBucketVersions | ListBucketMultipartUploads
)

// actionNamed has every action that a policy may name, in lower case.
var actionNamed = map[string]Actions{
	"s3:getobject": GetObject, "s3:getobjectversion": GetObjectVersion,
	"s3:getobjecttagging": GetObjectTagging, "s3:getobjectversiontagging": GetObjectVersionTagging,
	"s3:getobjectacl": GetObjectACL, "s3:getobjectversionacl": GetObjectVersionACL,
	"s3:putobject":        PutObject,
	"s3:putobjecttagging": PutObjectTagging, "s3:putobjectversiontagging": PutObjectVersionTagging,
	"s3:putobjectacl": PutObjectACL, "s3:putobjectversionacl": PutObjectVersionACL,
	"s3:deleteobject": DeleteObject, "s3:deleteobjectversion": DeleteObjectVersion,
	"s3:deleteobjecttagging": DeleteObjectTagging, "s3:deleteobjectversiontagging": DeleteObjectVersionTagging,
	"s3:abortmultipartupload": AbortMultipartUpload, "s3:listmultipartuploadparts": ListMultipartUploadParts,
	"s3:listbucket": ListBucket, "s3:listbucketversions": ListBucketVersions,
	"s3:listbucketmultipartuploads": ListBucketMultipartUploads,
	"s3:listallmybuckets":           FindBucket, "s3:getbucketlocation": FindBucket, "s3:getbucketversioning": FindBucket,
	"s3:getbucketobjectlockconfiguration": FindBucket,
	"s3:getobjectretention":               GetObjectRetention, "s3:putobjectretention": PutObjectRetention,
	"s3:getobjectlegalhold": GetObjectLegalHold, "s3:putobjectlegalhold": PutObjectLegalHold,
	// In S3 these add nothing without s3:GetObject, which is all that Baton asks for.
	"s3:getobjectattributes": FindBucket, "s3:getobjectversionattributes": FindBucket,
}

// Policy narrows a session to what one of its statements allows. An empty one does not narrow it.
type Policy []Statement

// Statement allows some actions. In its patterns, * stands for any text.
type Statement struct {
	Actions   Actions
	Resources []string // patterns of BUCKET or BUCKET/KEY
	Prefixes  []string // patterns of a listing's prefix. With none, any is allowed.
}

// Allows reports whether the policy allows one of some actions. name is a file's key, or for Listings the prefix.
func (p Policy) Allows(oneOf Actions, bucket, name string) bool {
	if len(p) == 0 {
		return true
	}
	resource := bucket
	if oneOf&Listings == 0 {
		resource = bucket + "/" + name
	}
	for _, s := range p {
		if s.Actions&oneOf != 0 && matchesAny(s.Resources, resource) && (len(s.Prefixes) == 0 || matchesAny(s.Prefixes, name)) {
			return true
		}
	}
	return false
}

// Reaches reports whether the policy names a bucket, or any file that could be in it.
func (p Policy) Reaches(bucket string) bool {
	reaches := func(pattern string) bool {
		start, _, open := strings.Cut(pattern, "*")
		named, _, whole := strings.Cut(start, "/")
		return named == bucket || open && !whole && strings.HasPrefix(bucket, start)
	}
	return len(p) == 0 || slices.ContainsFunc(p, func(s Statement) bool { return slices.ContainsFunc(s.Resources, reaches) })
}

func matchesAny(patterns []string, text string) bool {
	for _, pattern := range patterns {
		if matches(pattern, text) {
			return true
		}
	}
	return false
}

// matches never goes back: the first place where a part of the pattern fits leaves the most for the others.
func matches(pattern, text string) bool {
	part, pattern, open := strings.Cut(pattern, "*")
	if !open {
		return text == part
	}
	text, found := strings.CutPrefix(text, part)
	for found {
		if part, pattern, open = strings.Cut(pattern, "*"); !open {
			return strings.HasSuffix(text, part)
		}
		_, text, found = strings.Cut(text, part)
	}
	return false
}
