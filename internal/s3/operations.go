package s3

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
)

// target is what a path names.
type target int

const (
	onService target = iota
	onBucket
	onKey
	onCopy // a key, and a source in a header
)

// operation is one S3 call, with everything that it honours. A request that holds anything else is refused.
type operation struct {
	target   target
	method   string
	selector string // the query parameter that picks it, if any
	need     need
	serve    func(*request) error
	params   []string
	// headers lists those for which changesMeaning holds. A name that ends in "-" is a prefix.
	headers []string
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
	putHeaders := slices.Concat(digests, writeConditions, []string{metadataPrefix})
	readHeaders := append(ownConditions().all(), "Range", "If-Range", checksumModeHeader)
	sourceHeaders := append(sourceConditions().all(), copySourceHeader)
	copyHeaders := slices.Concat(sourceHeaders, writeConditions, []string{metadataPrefix, directiveHeader, algorithmHeader})
	completeHeaders := slices.Concat(digests, writeConditions, []string{checksumTypeHeader, objectSizeHeader})
	partNumber := []string{partNumberParam}
	readParams := []string{partNumberParam}
	for _, name := range contentHeaders() {
		readParams = append(readParams, overridePrefix+strings.ToLower(name))
	}
	listParams := []string{"prefix", "delimiter", "max-keys", "encoding-type"}
	return []operation{
		{onKey, http.MethodGet, uploadIDParam, needsWrite, (*request).listParts, []string{"max-parts", "part-number-marker"}, nil},
		{onKey, http.MethodGet, "attributes", needsRead, (*request).getAttributes, nil, []string{attributesHeader, maxPartsHeader, partMarkerHeader}},
		{onKey, http.MethodGet, "tagging", needsRead, (*request).getTagging, nil, nil},
		{onKey, http.MethodPut, uploadIDParam, needsWrite, (*request).uploadPart, partNumber, slices.Concat(digests, reservation)},
		{onKey, http.MethodDelete, uploadIDParam, needsWrite, (*request).abortUpload, nil, nil},
		{onKey, http.MethodPost, extension.ReserveParam, needsWrite, (*request).reserve, []string{uploadsParam, uploadIDParam, partNumberParam}, conditions},
		{onCopy, http.MethodPost, extension.ReserveParam, needsWrite, (*request).reserve, []string{uploadIDParam, partNumberParam}, slices.Concat(conditions, []string{copySourceHeader})},
		{onKey, http.MethodPost, uploadIDParam, needsWrite, (*request).completeUpload, nil, completeHeaders},
		{onKey, http.MethodPost, uploadsParam, needsWrite, (*request).createUpload, nil, []string{metadataPrefix, algorithmHeader, checksumTypeHeader, extension.ReservationHeader}},
		{onCopy, http.MethodPut, uploadIDParam, needsWrite, (*request).copyPart, partNumber, slices.Concat(sourceHeaders, reservation, []string{copyRangeHeader})},
		{onCopy, http.MethodPut, "", needsWrite, (*request).copyObject, nil, copyHeaders},
		{onKey, http.MethodGet, "", needsRead, (*request).getObject, readParams, readHeaders},
		{onKey, http.MethodHead, "", needsRead, (*request).getObject, readParams, readHeaders},
		{onKey, http.MethodPut, "", needsWrite, (*request).putObject, nil, putHeaders},
		{onKey, http.MethodDelete, "", needsWrite, (*request).deleteObject, nil, writeConditions},
		{onBucket, http.MethodGet, extension.RoutesParam, needsRead, (*request).getRoutes, nil, nil},
		{onBucket, http.MethodGet, extension.UsageParam, needsRead, (*request).getUsage, nil, nil},
		{onBucket, http.MethodGet, "cors", needsRead, (*request).getBucketCORS, nil, nil},
		{onBucket, http.MethodPut, "cors", needsAdmin, (*request).putBucketCORS, nil, digests},
		{onBucket, http.MethodDelete, "cors", needsAdmin, (*request).deleteBucketCORS, nil, nil},
		{onBucket, http.MethodGet, "location", needsRead, (*request).getBucketLocation, nil, nil},
		{onBucket, http.MethodGet, "uploads", needsRead, (*request).listUploads, []string{"prefix", "delimiter", "max-uploads", "encoding-type", "key-marker", "upload-id-marker"}, nil},
		{onBucket, http.MethodGet, "versioning", needsRead, (*request).getVersioning, nil, nil},
		{onBucket, http.MethodGet, "versions", needsRead, (*request).listVersions, slices.Concat(listParams, []string{"key-marker", "version-id-marker"}), nil},
		{onBucket, http.MethodGet, "list-type", needsRead, (*request).listObjectsV2, slices.Concat(listParams, []string{"continuation-token", "start-after", "fetch-owner"}), nil},
		{onBucket, http.MethodGet, "", needsRead, (*request).listObjectsV1, slices.Concat(listParams, []string{"marker"}), nil},
		{onBucket, http.MethodHead, "", needsRead, (*request).headBucket, nil, nil},
		{onBucket, http.MethodPut, "", needsCreate, (*request).createBucket, nil, digests},
		{onBucket, http.MethodDelete, "", needsAdmin, (*request).deleteBucket, nil, nil},
		{onBucket, http.MethodPost, "delete", needsWrite, (*request).deleteObjects, nil, digests},
		{onService, http.MethodGet, "", needsKey, (*request).listBuckets, []string{"prefix", "max-buckets", "continuation-token", "bucket-region"}, nil},
	}
}

// operation picks the request's operation, and makes sure that it honours all of the request.
func (q *request) operation() (*operation, error) {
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

// screenParams also turns x-amz-* parameters into the headers that they stand for in a presigned URL.
func (q *request) screenParams(op *operation) error {
	for _, p := range q.query {
		switch {
		case p.Name == op.selector, slices.Contains(op.params, p.Name), sigv4.IsAuthParam(p.Name):
		case p.Name == "versionId" && p.Value == nullVersion && op.target == onKey: // an unversioned file's only version
		case strings.HasPrefix(strings.ToLower(p.Name), "x-amz-"):
			if !httpguts.ValidHeaderFieldName(p.Name) || !httpguts.ValidHeaderFieldValue(p.Value) {
				return invalidArgument("The parameter " + p.Name + " is not valid as a header.")
			}
			if !slices.Contains(q.r.Header.Values(p.Name), p.Value) {
				q.r.Header.Add(p.Name, p.Value)
			}
		case strings.HasPrefix(p.Name, "x-"): // S3 leaves these to clients, and SDKs send x-id
		default:
			return notImplemented("the parameter " + p.Name + " on this request")
		}
	}
	return nil
}

func (q *request) screenHeaders(op *operation) error {
	for name := range q.r.Header {
		if changesMeaning(name) && !op.honours(name) && !statesDefault(name, q.header(name)) {
			return notImplemented("the header " + strings.ToLower(name) + " on this request")
		}
	}
	return nil
}

func (op *operation) honours(header string) bool {
	return slices.ContainsFunc(op.headers, func(h string) bool {
		return h == header || strings.HasSuffix(h, "-") && strings.HasPrefix(header, h)
	})
}

// changesMeaning reports whether ignoring a header could make a request do what its sender did not ask for.
func changesMeaning(name string) bool {
	switch name {
	case "X-Amz-Date", "X-Amz-Content-Sha256", "X-Amz-User-Agent", "X-Amz-Api-Version", "X-Amz-Te":
		return false
	case "Range", "Content-Range":
		return true
	}
	return strings.HasPrefix(name, "X-Amz-") || strings.HasPrefix(name, "If-") || strings.HasPrefix(name, "X-Baton-")
}

// statesDefault reports whether a header only asks for what Baton does anyway. Several clients always send these.
func statesDefault(name, value string) bool {
	switch name {
	case "X-Amz-Acl":
		return value == "private" || value == "bucket-owner-full-control"
	case "X-Amz-Storage-Class":
		return value == storageClass
	case "X-Amz-Bucket-Object-Lock-Enabled":
		return strings.EqualFold(value, "false")
	case "X-Amz-Object-Ownership":
		return value == "BucketOwnerEnforced"
	case "X-Amz-Bypass-Governance-Retention": // nothing is ever retained
		return true
	case "X-Amz-Tagging-Directive": // no file has tags, and a request cannot give any
		return value == "COPY" || value == "REPLACE"
	case "X-Amz-Object-Annotation-Directive": // nor annotations
		return value == "COPY" || value == "EXCLUDE"
	case checksumTypeHeader:
		return value == fullObject
	}
	return false
}
