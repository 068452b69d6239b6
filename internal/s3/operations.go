package s3

import (
	"net/http"
	"slices"
	"strings"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/s3/metadata"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/server/access"
)

// target is what a path names.
type target int

const (
	onService target = iota
	onBucket
	onKey
	onCopy // a key, and a source in a header
)

// operation is one S3 call, with what it honours. screen.go judges whatever else a request holds.
type operation struct {
	name     string // S3's, for the access log
	target   target
	method   string
	selector string // the query parameter that picks it, if any
	need     access.Action
	serve    func(*request) error
	params   []string
	headers  []string // those that refuseFeature could refuse, and the x-amz-* that go with them
}

// operations returns every call that is served. The first match wins.
func operations() []operation {
	digests := []string{"X-Amz-Decoded-Content-Length", "X-Amz-Trailer", checksum.SDKAlgorithmHeader, checksum.AlgorithmHeader}
	for _, a := range checksum.Algorithms() {
		digests = append(digests, a.Header)
	}
	conditions := []string{"If-Match", "If-None-Match"}
	reservation := []string{extension.ReservationHeader}
	writeConditions := slices.Concat(conditions, reservation)
	lock := []string{spec.LockModeHeader, spec.LockDateHeader, spec.LegalHoldHeader}
	putHeaders := slices.Concat(digests, writeConditions, lock)
	readHeaders := append(cond.Own().All(), "Range", "If-Range", checksum.ModeHeader)
	sourceHeaders := append(cond.OnSource().All(), spec.CopySourceHeader)
	copyHeaders := slices.Concat(sourceHeaders, writeConditions, lock, []string{directiveHeader, checksum.AlgorithmHeader})
	completeHeaders := slices.Concat(digests, writeConditions, []string{checksum.TypeHeader, objectSizeHeader})
	partNumber := []string{spec.PartNumberParam}
	version := []string{spec.VersionParam}
	readParams := []string{spec.PartNumberParam, spec.VersionParam}
	for _, name := range metadata.ContentHeaders() {
		readParams = append(readParams, overridePrefix+strings.ToLower(name))
	}
	listParams := []string{"prefix", "delimiter", "max-keys", "encoding-type"}
	return append(absentSettings(), []operation{
		{"BatonReserveCopy", onKey, http.MethodPost, extension.CopyParam, access.Write, (*request).reserveCopy, nil, nil},
		{"BatonReadOriginal", onKey, http.MethodGet, extension.CopyParam, access.Read, (*request).readOriginal,
			version, []string{"Range"}},
		{"BatonWriteCopy", onKey, http.MethodPut, extension.CopyParam, access.Write, (*request).writeCopy,
			[]string{spec.UploadIDParam}, reservation},
		{"BatonListCopies", onKey, http.MethodPost, extension.CopyVersionsParam, access.Read,
			(*request).listVersionsToCopy, nil, nil},
		{"BatonEditCopies", onKey, http.MethodPut, extension.CopyVersionsParam, access.Write,
			(*request).editCopiedVersions, nil, reservation},
		{"GetObjectTagging", onKey, http.MethodGet, "tagging", access.Read, (*request).getObjectTagging, version, nil},
		{"PutObjectTagging", onKey, http.MethodPut, "tagging", access.Write,
			(*request).putObjectTagging, version, digests},
		{"DeleteObjectTagging", onKey, http.MethodDelete, "tagging", access.Write,
			(*request).deleteObjectTagging, version, nil},
		{"GetObjectRetention", onKey, http.MethodGet, "retention", access.Read, (*request).getRetention, version, nil},
		{"PutObjectRetention", onKey, http.MethodPut, "retention", access.Write, (*request).putRetention, version, digests},
		{"GetObjectLegalHold", onKey, http.MethodGet, "legal-hold", access.Read, (*request).getLegalHold, version, nil},
		{"PutObjectLegalHold", onKey, http.MethodPut, "legal-hold", access.Write, (*request).putLegalHold, version, digests},
		{"GetObjectLockConfiguration", onBucket, http.MethodGet, "object-lock", access.Find, // mc asks before it uploads
			(*request).getLockConfiguration, nil, nil},
		{"PutObjectLockConfiguration", onBucket, http.MethodPut, "object-lock", access.Administer,
			(*request).putLockConfiguration, nil, digests},
		{"GetBucketTagging", onBucket, http.MethodGet, "tagging", access.Read,
			(*request).getBucketTagging, nil, nil},
		{"PutBucketTagging", onBucket, http.MethodPut, "tagging", access.Administer,
			(*request).putBucketTagging, nil, digests},
		{"DeleteBucketTagging", onBucket, http.MethodDelete, "tagging", access.Administer,
			removing(config.ItsTags), nil, nil},
		{"GetBucketPolicy", onBucket, http.MethodGet, "policy", access.Read,
			(*request).getBucketPolicy, nil, nil},
		{"PutBucketPolicy", onBucket, http.MethodPut, "policy", access.Administer,
			(*request).putBucketPolicy, nil, digests},
		{"DeleteBucketPolicy", onBucket, http.MethodDelete, "policy", access.Administer,
			removing(config.ItsPolicy), nil, nil},
		{"GetPublicAccessBlock", onBucket, http.MethodGet, "publicAccessBlock", access.Read,
			(*request).getPublicBlock, nil, nil},
		{"PutPublicAccessBlock", onBucket, http.MethodPut, "publicAccessBlock", access.Administer,
			(*request).putPublicBlock, nil, digests},
		{"DeletePublicAccessBlock", onBucket, http.MethodDelete, "publicAccessBlock", access.Administer,
			removing(config.ItsPublicBlock), nil, nil},
		{"GetBucketEncryption", onBucket, http.MethodGet, "encryption", access.Read,
			(*request).getBucketEncryption, nil, nil},
		{"PutBucketEncryption", onBucket, http.MethodPut, "encryption", access.Administer,
			(*request).putBucketEncryption, nil, digests},
		{"DeleteBucketEncryption", onBucket, http.MethodDelete, "encryption", access.Administer,
			(*request).deleteBucketEncryption, nil, nil},
		{"GetBucketPolicyStatus", onBucket, http.MethodGet, "policyStatus", access.Read,
			(*request).getPolicyStatus, nil, nil},
		{"ListParts", onKey, http.MethodGet, spec.UploadIDParam, access.Write, (*request).listParts,
			[]string{"max-parts", "part-number-marker"}, nil},
		{"GetObjectAttributes", onKey, http.MethodGet, "attributes", access.Read, (*request).getAttributes,
			version, append(cond.Own().All(), attributesHeader, maxPartsHeader, partMarkerHeader)},
		{"PutObjectAcl", onKey, http.MethodPut, "acl", access.Write, (*request).putACL, version, digests},
		{"UploadPart", onKey, http.MethodPut, spec.UploadIDParam, access.Write, (*request).uploadPart,
			partNumber, slices.Concat(digests, reservation)},
		{"AbortMultipartUpload", onKey, http.MethodDelete, spec.UploadIDParam, access.Write, (*request).abortUpload, nil, nil},
		{"BatonReserve", onKey, http.MethodPost, extension.ReserveParam, access.Write, (*request).reserve,
			[]string{spec.UploadsParam, spec.UploadIDParam, spec.PartNumberParam, spec.VersionParam}, slices.Concat(conditions, lock)},
		{"BatonReserve", onCopy, http.MethodPost, extension.ReserveParam, access.Write, (*request).reserve,
			[]string{spec.UploadIDParam, spec.PartNumberParam}, slices.Concat(conditions, sourceHeaders, lock, []string{copyRangeHeader})},
		{"CompleteMultipartUpload", onKey, http.MethodPost, spec.UploadIDParam, access.Write, (*request).completeUpload,
			nil, completeHeaders},
		{"CreateMultipartUpload", onKey, http.MethodPost, spec.UploadsParam, access.Write, (*request).createUpload,
			nil, slices.Concat(reservation, lock, []string{checksum.AlgorithmHeader, checksum.TypeHeader})},
		{"UploadPartCopy", onCopy, http.MethodPut, spec.UploadIDParam, access.Write, (*request).copyPart,
			partNumber, slices.Concat(sourceHeaders, reservation, []string{copyRangeHeader})},
		{"CopyObject", onCopy, http.MethodPut, "", access.Write, (*request).copyObject, nil, copyHeaders},
		{"GetObject", onKey, http.MethodGet, "", access.Download, (*request).getObject, readParams, readHeaders},
		{"HeadObject", onKey, http.MethodHead, "", access.Download, (*request).getObject, readParams, readHeaders},
		{"PutObject", onKey, http.MethodPut, "", access.Write, (*request).putObject, nil, putHeaders},
		{"DeleteObject", onKey, http.MethodDelete, "", access.Write, (*request).deleteObject, version, writeConditions},
		{"BatonRoutes", onBucket, http.MethodGet, extension.RoutesParam, access.Route, (*request).getRoutes, nil, nil},
		{"BatonUsage", onBucket, http.MethodGet, extension.UsageParam, access.Read, (*request).getUsage, nil, nil},
		{"GetBucketCors", onBucket, http.MethodGet, "cors", access.Read, (*request).getBucketCORS, nil, nil},
		{"PutBucketCors", onBucket, http.MethodPut, "cors", access.Administer, (*request).putBucketCORS, nil, digests},
		{"DeleteBucketCors", onBucket, http.MethodDelete, "cors", access.Administer, (*request).deleteBucketCORS, nil, nil},
		{"GetBucketVersioning", onBucket, http.MethodGet, "versioning", access.Find, (*request).getBucketVersioning,
			nil, nil},
		{"PutBucketVersioning", onBucket, http.MethodPut, "versioning", access.Administer, (*request).putBucketVersioning,
			nil, digests},
		{"GetBucketLifecycleConfiguration", onBucket, http.MethodGet, "lifecycle", access.Read,
			(*request).getBucketLifecycle, nil, nil},
		{"PutBucketLifecycleConfiguration", onBucket, http.MethodPut, "lifecycle", access.Administer,
			(*request).putBucketLifecycle, nil, digests},
		{"DeleteBucketLifecycle", onBucket, http.MethodDelete, "lifecycle", access.Administer,
			(*request).deleteBucketLifecycle, nil, nil},
		{"GetBucketLocation", onBucket, http.MethodGet, "location", access.Find, (*request).getBucketLocation, nil, nil},
		{"ListMultipartUploads", onBucket, http.MethodGet, "uploads", access.List, (*request).listUploads,
			[]string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}, nil},
		{"PutBucketAcl", onBucket, http.MethodPut, "acl", access.Administer, (*request).putACL, nil, digests},
		{"ListObjectVersions", onBucket, http.MethodGet, "versions", access.List, (*request).listVersions,
			slices.Concat(listParams, []string{"key-marker", "version-id-marker"}), nil},
		{"ListObjectsV2", onBucket, http.MethodGet, "list-type", access.List, (*request).listObjectsV2,
			slices.Concat(listParams, []string{"continuation-token", "start-after", "fetch-owner"}), nil},
		{"ListObjects", onBucket, http.MethodGet, "", access.List, (*request).listObjectsV1,
			slices.Concat(listParams, []string{"marker"}), nil},
		{"HeadBucket", onBucket, http.MethodHead, "", access.Find, (*request).headBucket, nil, nil},
		{"CreateBucket", onBucket, http.MethodPut, "", access.Administer, (*request).createBucket,
			nil, slices.Concat(digests, []string{bucketLockHeader})},
		{"DeleteBucket", onBucket, http.MethodDelete, "", access.Administer, (*request).deleteBucket, nil, nil},
		{"BatonReserve", onBucket, http.MethodPost, extension.ReserveParam, access.WriteSome, (*request).reserveByBody,
			[]string{"delete"}, digests},
		{"DeleteObjects", onBucket, http.MethodPost, "delete", access.WriteSome, (*request).deleteObjects,
			nil, slices.Concat(digests, reservation)},
		{"PostObject", onBucket, http.MethodPost, "", access.Write, (*request).postObject,
			nil, slices.Concat(digests, reservation, lock)},
		{"BatonChanges", onService, http.MethodPost, extension.ChangesParam, access.SignIn, (*request).runPass,
			nil, digests},
		{"BatonResync", onService, http.MethodPost, extension.ResyncParam, access.SignIn, (*request).listForResync,
			nil, digests},
		{"BatonExport", onService, http.MethodGet, extension.ExportParam, access.Read, (*request).getExport, nil, nil},
		{"ListBuckets", onService, http.MethodGet, "", access.SignIn, (*request).listBuckets,
			[]string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, nil},
	}...)
}

// operation picks the request's operation, and makes sure that the request asks for nothing that it lacks.
func (q *request) operation() (*operation, error) {
	if q.reservesRepeatable() {
		serve := (*request).confirmRepeatable
		return &operation{name: "BatonReserve", method: http.MethodPost, need: access.Write, serve: serve}, nil
	}
	op := q.match(q.R.Method)
	if op == nil {
		return nil, s3err.NotImplemented("this " + q.R.Method + " request")
	}
	if err := q.screenParams(op); err != nil {
		return &operation{name: "Unknown"}, err // the parameter may select a call that Baton lacks
	}
	return op, q.screenHeaders(op)
}

// match returns the operation that a method and the request's path and query select, or nil.
func (q *request) match(method string, ignoredParams ...string) *operation {
	on := onService
	switch named := q.Key != "" && q.claim.Form == nil; {
	case named && q.R.Header[spec.CopySourceHeader] != nil:
		on = onCopy
	case named:
		on = onKey
	case q.Bucket != "":
		on = onBucket
	}
	for i := range q.operations {
		op := &q.operations[i]
		if op.target != on || op.method != method {
			continue
		}
		if op.selector == "" || q.Query.Has(op.selector) && !slices.Contains(ignoredParams, op.selector) {
			return op
		}
	}
	return nil
}
