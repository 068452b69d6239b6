// Package spec has what S3 itself lays down, and several parts of the front end need: limits, names, ranges and XML.
package spec

import (
	"unicode/utf8"

	"baton.example/baton/internal/s3/s3err"
)

// The limits on what one request may hold. docs/reference/s3.md states them.
const (
	MaxHeaderBytes   = 32 << 10
	MaxKeyBytes      = 1024
	MaxObjectBytes   = 5 << 30
	MaxXMLBytes      = 4 << 20
	MaxMetadataBytes = 2 << 10 // user metadata, names without their prefix
	MaxStoredBytes   = 8 << 10 // all the headers stored with a file
	MaxPageKeys      = 1000    // in a listing, and in DeleteObjects
	MaxPageBuckets   = 10000
)

// The names that say which file, version or part a call is about.
const (
	CopySourceHeader = "X-Amz-Copy-Source"
	VersionParam     = "versionId"
	UploadsParam     = "uploads"
	UploadIDParam    = "uploadId"
	PartNumberParam  = "partNumber"
)

// CheckKey says why S3 would refuse a key.
func CheckKey(key string) error {
	if len(key) > MaxKeyBytes {
		return s3err.BadRequest("KeyTooLongError", "A key is at most 1,024 bytes.")
	}
	if !utf8.ValidString(key) {
		return s3err.BadRequest("InvalidURI", "A key must be UTF-8.")
	}
	return nil
}

// Quoted returns an ETag as it is sent.
func Quoted(etag string) string { return `"` + etag + `"` }
