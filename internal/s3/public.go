package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"strings"

	"baton.example/baton/internal/proto/bucketpolicy"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/s3/s3err"
	"baton.example/baton/internal/s3/spec"
	"baton.example/baton/internal/s3/sts"
	"baton.example/baton/internal/server/access"
)

// isPublicsOnly reports whether the caller has the request's file only because everybody has.
func (q *request) isPublicsOnly() bool {
	return q.may(access.Read, q.found, q.Key) != nil || !q.policy().Allows(sts.GetObject|sts.GetObjectVersion, q.Bucket, q.Key)
}

func (q *request) setOption(what config.Removable, from config.Options, status int) error {
	if err := q.Backend.SetOption(q.caller, q.Bucket, what, from); err != nil {
		return err
	}
	return q.respond(status)
}

// removing serves the DELETE of one of a bucket's options.
func removing(what config.Removable) func(*request) error {
	return func(q *request) error { return q.setOption(what, config.Options{}, http.StatusNoContent) }
}

func (q *request) putBucketPolicy() error {
	b, err := q.openBody(bucketpolicy.MaxBytes)
	if err != nil {
		return err
	}
	defer b.Close()
	text, err := b.ReadVerified()
	if err != nil {
		return err
	}
	parsed, err := config.NewPolicy(q.Bucket, strings.TrimPrefix(string(text), "\uFEFF"))
	switch {
	case errors.Is(err, bucketpolicy.ErrUnsupported):
		return s3err.NotImplemented("this policy: " + err.Error())
	case err != nil:
		return s3err.BadRequest("MalformedPolicy", "Nothing was changed, because "+err.Error()+".")
	}
	return q.setOption(config.ItsPolicy, config.Options{Policy: parsed}, http.StatusNoContent)
}

func (q *request) bucketWithPolicy() (*config.Bucket, error) {
	b, err := q.latestBucket()
	if err == nil && b.Policy == nil {
		return nil, s3err.New(http.StatusNotFound, "NoSuchBucketPolicy", "The bucket has no policy.")
	}
	return b, err
}

func (q *request) getBucketPolicy() error {
	b, err := q.bucketWithPolicy()
	if err != nil {
		return err
	}
	return q.respondWith(http.StatusOK, "application/json", []byte(b.Policy.Text))
}

func (q *request) getPolicyStatus() error {
	b, err := q.bucketWithPolicy()
	if err != nil {
		return err
	}
	return q.respondXML(http.StatusOK, struct {
		XMLName  xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ PolicyStatus"`
		IsPublic bool
	}{IsPublic: b.IsPublic()})
}

type publicBlockDocument struct {
	XMLName   xml.Name `xml:"PublicAccessBlockConfiguration"`
	Namespace string   `xml:"xmlns,attr"`
	config.PublicBlock
	Unknown *xml.Name `xml:",any"`
}

func (q *request) putPublicBlock() error {
	var document publicBlockDocument
	if err := q.readDocument(maxSettingBytes, &document); err != nil {
		return err
	}
	if document.XMLName.Local == "" || document.Unknown != nil {
		return s3err.BadRequest("MalformedXML", "PublicAccessBlockConfiguration must hold only S3's four settings.")
	}
	return q.setOption(config.ItsPublicBlock, config.Options{PublicBlock: &document.PublicBlock}, http.StatusOK)
}

func (q *request) getPublicBlock() error {
	b, err := q.latestBucket()
	if err != nil {
		return err
	}
	if b.PublicBlock == nil {
		return s3err.New(http.StatusNotFound, "NoSuchPublicAccessBlockConfiguration",
			"The bucket has no public access block.")
	}
	return q.respondXML(http.StatusOK, publicBlockDocument{Namespace: spec.Namespace, PublicBlock: *b.PublicBlock})
}
