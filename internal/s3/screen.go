package s3

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/s3/checksum"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
)

// Clients send much that S3 ignores, so Baton ignores it too. It refuses only what names a feature that the operation lacks
// and that would change the result.

// screenParams also turns x-amz-* parameters into the headers that they stand for in a presigned URL.
func (q *request) screenParams(op *operation) error {
	for _, p := range q.Query {
		switch lower := strings.ToLower(p.Name); {
		case p.Name == op.selector, slices.Contains(op.params, p.Name), sigv4.IsAuthParam(p.Name):
		case p.Name == spec.VersionParam && p.Value == nullVersion && q.Key != "": // an unversioned file's only version
		case strings.HasPrefix(lower, "x-amz-"), lower == "content-md5":
			if !httpguts.ValidHeaderFieldName(p.Name) || !httpguts.ValidHeaderFieldValue(p.Value) {
				return s3err.InvalidArgument("The parameter " + p.Name + " is not valid as a header.")
			}
			if !slices.Contains(q.R.Header.Values(p.Name), p.Value) {
				q.R.Header.Add(p.Name, p.Value)
			}
		case strings.HasPrefix(lower, "x-"): // S3 leaves these to clients, and SDKs send x-id
		case op.mayNotIgnore(p.Name), op.writes() && (p.Value == "" || strings.HasPrefix(lower, "if-")):
			// A bare name on a write may be a subresource that S3 has gained since. Ignoring it would store that call's XML
			// as the file, or delete the bucket in place of one of its settings.
			return s3err.NotImplemented("the parameter " + p.Name + " on this request")
		}
	}
	return nil
}

// mayNotIgnore reports whether a parameter that the operation does not take was meant to change its result. A slip of
// letter case counts: were UploadId ignored, a call that was to abort an upload would delete the file.
// A read keeps such names as Policy, which CDNs add to links.
func (op *operation) mayNotIgnore(name string) bool {
	resembles := func(known string) bool { return strings.EqualFold(known, name) }
	return strings.HasPrefix(name, "baton-") || slices.Contains(subresources(), name) ||
		slices.ContainsFunc(op.params, resembles) || op.writes() && slices.ContainsFunc(subresources(), resembles)
}

// subresources returns the parameters that make a request be about something other than the bucket or file in its path.
func subresources() []string {
	return []string{
		"abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors", "delete", "encryption", "events",
		"intelligent-tiering", "inventory", "legal-hold", "lifecycle", "location", "logging", "metadataAnnotationTable",
		"metadataConfiguration", "metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics", "notification",
		"object-lock", "ownershipControls", spec.PartNumberParam, "policy", "policyStatus", "publicAccessBlock", "renameObject",
		"replication", "requestPayment", "restore", "retention", "select", "session", "tagging", "torrent", spec.UploadIDParam,
		spec.UploadsParam, "versionId", "versioning", "versions", "website",
	}
}

func (q *request) screenHeaders(op *operation) error {
	for name := range q.R.Header {
		if op.honours(name) {
			continue
		}
		if err := refuseFeature(op, name, q.Header(name)); err != nil {
			return err
		}
	}
	return q.screenEncryption(op)
}

func (op *operation) honours(header string) bool { return slices.Contains(op.headers, header) }

func (op *operation) writes() bool {
	return op.method != http.MethodGet && op.method != http.MethodHead
}

// refuseFeature judges a header that the operation does not honour. It returns nil if the result is the same without it.
func refuseFeature(op *operation, name, value string) error {
	feature, amz := strings.CutPrefix(name, "X-Amz-")
	in := func(families ...string) bool {
		return amz && slices.ContainsFunc(families, func(f string) bool { return strings.HasPrefix(feature, f) })
	}
	switch {
	case name == extension.VersionHeader, name == extension.StampHeader, name == extension.AsideHeader: // s3cmd modify sends back what HEAD gave it
		return nil
	case op.selector == extension.ReserveParam && (name == extension.SignedAsHeader || name == extension.ReservationHeader):
		return nil
	case name == extension.TimeHeader && op.writes(), name == extension.OnceHeader && op.honours(extension.ReservationHeader):
		return nil
	case strings.HasPrefix(name, "X-Baton-"), op.writes() && (strings.HasPrefix(name, "If-") || name == "Range" || name == "Content-Range"):
	case value == "", name == encryptionHeader, name == bucketKeyHeader: // screenEncryption judges those
		return nil
	case in("Server-Side-Encryption"):
	case in("Expected-Bucket-Owner", "Source-Expected-Bucket-Owner") && value != soleOwner().ID:
		return s3err.New(http.StatusForbidden, "AccessDenied", "The owner of every bucket is "+soleOwner().ID+".")
	case !op.writes():
		return nil
	case in("Grant-"), name == aclHeader && value != "private" && value != "bucket-owner-full-control":
		return errACLsOff()
	case in("Storage-Class") && value != storageClass:
		return s3err.BadRequest("InvalidStorageClass", "The only storage class is "+storageClass+".")
	case in("Bucket-Object-Lock-Enabled") && !strings.EqualFold(value, "false"):
	case in("Bucket-Namespace") && value != "global":
	case in("Object-Ownership") && value != ownerEnforced:
	case in("Object-Lock-") && value != "OFF":
	case in("Checksum-") && !checksum.IsKnownHeader(name):
	case in("Copy-Source", "If-", "Object-If-", "Rename-", "Website-", "Write-Offset-"):
	default:
		return nil
	}
	return s3err.NotImplemented("the header " + strings.ToLower(name) + " on this request")
}
