package s3

import (
	"net/http"
	"slices"
	"strings"

	"baton.example/baton/client/shared/extension"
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
	target   target
	method   string
	selector string // the query parameter that picks it, if any
	need     need
	serve    func(*request) error
	params   []string
	headers  []string // those that refuseFeature could refuse, and the x-amz-* that go with them
}

// operations returns every call that is served. The first match wins.
func operations() []operation {
	digests := []string{"X-Amz-Decoded-Content-Length", "X-Amz-Trailer", sdkAlgorithmHeader, algorithmHeader}
	for _, a := range checksumAlgorithms() {
		digests = append(digests, a.header)
	}
	conditions := []string{"If-Match", "If-None-Match"}
	reservation := []string{extension.ReservationHeader}
	writeConditions := slices.Concat(conditions, reservation)
	putHeaders := slices.Concat(digests, writeConditions)
	readHeaders := append(ownConditions().all(), "Range", "If-Range", checksumModeHeader)
	sourceHeaders := append(sourceConditions().all(), copySourceHeader)
	copyHeaders := slices.Concat(sourceHeaders, writeConditions, []string{directiveHeader, algorithmHeader})
	completeHeaders := slices.Concat(digests, writeConditions, []string{checksumTypeHeader, objectSizeHeader})
	partNumber := []string{partNumberParam}
	version := []string{versionParam}
	readParams := []string{partNumberParam, versionParam}
	for _, name := range contentHeaders() {
		readParams = append(readParams, overridePrefix+strings.ToLower(name))
	}
	listParams := []string{"prefix", "delimiter", "max-keys", "encoding-type"}
	return append(absentSettings(), []operation{
		{onKey, http.MethodGet, uploadIDParam, needsWrite, (*request).listParts, []string{"max-parts", "part-number-marker"}, nil},
		{onKey, http.MethodGet, "attributes", needsRead, (*request).getAttributes, version, append(ownConditions().all(), attributesHeader, maxPartsHeader, partMarkerHeader)},
		{onKey, http.MethodPut, "acl", needsWrite, (*request).putACL, version, digests},
		{onKey, http.MethodPut, uploadIDParam, needsWrite, (*request).uploadPart, partNumber, slices.Concat(digests, reservation)},
		{onKey, http.MethodDelete, uploadIDParam, needsWrite, (*request).abortUpload, nil, nil},
		{onKey, http.MethodPost, extension.ReserveParam, needsWrite, (*request).reserve, []string{uploadsParam, uploadIDParam, partNumberParam, versionParam}, conditions},
		{onCopy, http.MethodPost, extension.ReserveParam, needsWrite, (*request).reserve, []string{uploadIDParam, partNumberParam}, slices.Concat(conditions, sourceHeaders, []string{copyRangeHeader})},
		{onKey, http.MethodPost, uploadIDParam, needsWrite, (*request).completeUpload, nil, completeHeaders},
		{onKey, http.MethodPost, uploadsParam, needsWrite, (*request).createUpload, nil, []string{algorithmHeader, checksumTypeHeader, extension.ReservationHeader}},
		{onCopy, http.MethodPut, uploadIDParam, needsWrite, (*request).copyPart, partNumber, slices.Concat(sourceHeaders, reservation, []string{copyRangeHeader})},
		{onCopy, http.MethodPut, "", needsWrite, (*request).copyObject, nil, copyHeaders},
		{onKey, http.MethodGet, "", needsRead, (*request).getObject, readParams, readHeaders},
		{onKey, http.MethodHead, "", needsRead, (*request).getObject, readParams, readHeaders},
		{onKey, http.MethodPut, "", needsWrite, (*request).putObject, nil, putHeaders},
		{onKey, http.MethodDelete, "", needsWrite, (*request).deleteObject, version, writeConditions},
		{onBucket, http.MethodGet, extension.RoutesParam, needsRoutes, (*request).getRoutes, nil, nil},
		{onBucket, http.MethodGet, extension.UsageParam, needsRead, (*request).getUsage, nil, nil},
		{onBucket, http.MethodGet, "cors", needsRead, (*request).getBucketCORS, nil, nil},
		{onBucket, http.MethodPut, "cors", needsAdmin, (*request).putBucketCORS, nil, digests},
		{onBucket, http.MethodDelete, "cors", needsAdmin, (*request).deleteBucketCORS, nil, nil},
		{onBucket, http.MethodGet, "versioning", needsRead, (*request).getBucketVersioning, nil, nil},
		{onBucket, http.MethodPut, "versioning", needsAdmin, (*request).putBucketVersioning, nil, digests},
		{onBucket, http.MethodGet, "lifecycle", needsRead, (*request).getBucketLifecycle, nil, nil},
		{onBucket, http.MethodPut, "lifecycle", needsAdmin, (*request).putBucketLifecycle, nil, digests},
		{onBucket, http.MethodDelete, "lifecycle", needsAdmin, (*request).deleteBucketLifecycle, nil, nil},
		{onBucket, http.MethodGet, "location", needsRead, (*request).getBucketLocation, nil, nil},
		{onBucket, http.MethodGet, "uploads", needsRead, (*request).listUploads, []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}, nil},
		{onBucket, http.MethodPut, "acl", needsAdmin, (*request).putACL, nil, digests},
		{onBucket, http.MethodGet, "versions", needsRead, (*request).listVersions, slices.Concat(listParams, []string{"key-marker", "version-id-marker"}), nil},
		{onBucket, http.MethodGet, "list-type", needsRead, (*request).listObjectsV2, slices.Concat(listParams, []string{"continuation-token", "start-after", "fetch-owner"}), nil},
		{onBucket, http.MethodGet, "", needsRead, (*request).listObjectsV1, slices.Concat(listParams, []string{"marker"}), nil},
		{onBucket, http.MethodHead, "", needsRead, (*request).headBucket, nil, nil},
		{onBucket, http.MethodPut, "", needsCreate, (*request).createBucket, nil, digests},
		{onBucket, http.MethodDelete, "", needsAdmin, (*request).deleteBucket, nil, nil},
		{onBucket, http.MethodPost, extension.ReserveParam, needsWrite, (*request).reserveByBody, []string{"delete"}, digests},
		{onBucket, http.MethodPost, "delete", needsWrite, (*request).deleteObjects, nil, slices.Concat(digests, reservation)},
		{onBucket, http.MethodPost, "", needsWrite, (*request).postObject, nil, slices.Concat(digests, reservation)},
		{onService, http.MethodGet, extension.ExportParam, needsRead, (*request).getExport, nil, nil},
		{onService, http.MethodGet, "", needsKey, (*request).listBuckets, []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, nil},
	}...)
}

// operation picks the request's operation, and makes sure that the request asks for nothing that it lacks.
func (q *request) operation() (*operation, error) {
	if q.reservesRepeatable() {
		return &operation{method: http.MethodPost, need: needsWrite, serve: (*request).confirmRepeatable}, nil
	}
	on := onService
	if q.key != "" && q.r.Header[copySourceHeader] != nil {
		on = onCopy
	} else if q.key != "" {
		on = onKey
	} else if q.bucket != "" {
		on = onBucket
	}
	for i := range q.operations {
		op := &q.operations[i]
		if op.target == on && op.method == q.r.Method && (op.selector == "" || q.query.Has(op.selector)) {
			if err := q.screenParams(op); err != nil {
				return nil, err
			}
			return op, q.screenHeaders(op)
		}
	}
	return nil, notImplemented("this " + q.r.Method + " request")
}
