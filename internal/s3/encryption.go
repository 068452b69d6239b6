package s3

import (
	"encoding/xml"
	"net/http"

	"baton.example/baton/internal/s3/s3err"
)

// SSE-S3 is a fact about the whole cluster: either every folder is encrypted, or no request may ask for it.
// So nothing is stored with a file or a bucket.

const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
	// bucketKeyHeader only saves calls to a KMS, and S3 ignores it under SSE-S3.
	bucketKeyHeader = encryptionHeader + "-Bucket-Key-Enabled"
)

// screenEncryption refuses a request for any encryption but the cluster's own.
func (q *request) screenEncryption(op *operation) error {
	algorithm := q.Header(encryptionHeader)
	if algorithm == "" {
		return nil
	}
	if !op.writes() {
		return s3err.InvalidArgument("A read cannot have the header x-amz-server-side-encryption.")
	}
	return q.requireEncryption(algorithm)
}

func (q *request) requireEncryption(algorithm string) error {
	if algorithm != encryptionAlgorithm {
		return s3err.NotImplemented("server-side encryption other than " + encryptionAlgorithm)
	}
	if !q.config.Encrypted {
		return s3err.NotImplemented("server-side encryption until `baton status` shows that the cluster is encrypted")
	}
	return nil
}

// setEncryption comes before the operation, since a copy may send its headers early.
func (q *request) setEncryption() {
	if !q.config.Encrypted {
		return
	}
	switch q.op.name {
	case "GetObject", "HeadObject", "PutObject", "PostObject", "CopyObject",
		"CreateMultipartUpload", "UploadPart", "UploadPartCopy", "CompleteMultipartUpload":
		q.Set(encryptionHeader, encryptionAlgorithm)
	}
}

func (q *request) getBucketEncryption() error {
	if !q.config.Encrypted {
		return unset("ServerSideEncryptionConfigurationNotFoundError")(q)
	}
	const rule = "<Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>" + encryptionAlgorithm +
		"</SSEAlgorithm></ApplyServerSideEncryptionByDefault><BucketKeyEnabled>false</BucketKeyEnabled></Rule>"
	return fixed("ServerSideEncryptionConfiguration", rule)(q)
}

func (q *request) putBucketEncryption() error {
	var document struct {
		XMLName xml.Name `xml:"ServerSideEncryptionConfiguration"`
		Rule    struct {
			ApplyServerSideEncryptionByDefault struct{ SSEAlgorithm, KMSMasterKeyID string }
			// The other settings are about SSE-KMS and SSE-C, which are refused.
			Ignored *xml.Name `xml:",any"`
		}
	}
	if err := q.readDocument(maxSettingBytes, &document); err != nil {
		return err
	}
	asked := document.Rule.ApplyServerSideEncryptionByDefault
	if asked.SSEAlgorithm == "" {
		return s3err.BadRequest("MalformedXML", "ServerSideEncryptionConfiguration must hold one Rule, with an SSEAlgorithm.")
	}
	if err := q.requireEncryption(asked.SSEAlgorithm); err != nil {
		return err
	}
	if asked.KMSMasterKeyID != "" {
		return s3err.InvalidArgument("A KMSMasterKeyID does not go with " + encryptionAlgorithm + ".")
	}
	return q.changeNothing(http.StatusOK)
}

// deleteBucketEncryption goes back to the default, as in S3, and a bucket never leaves that.
func (q *request) deleteBucketEncryption() error { return q.changeNothing(http.StatusNoContent) }

func (q *request) changeNothing(status int) error {
	if err := q.requireTarget(); err != nil {
		return err
	}
	return q.respond(status)
}
