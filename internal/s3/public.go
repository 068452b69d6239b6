package s3

import (
	"encoding/xml"
	"errors"
	"net/http"
	"slices"
	"strings"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/proto/bucketpolicy"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/access"
)

// asksForPublicFile reports whether the request is an unsigned read, of a file that this server's config shows as
// public. Only such a stranger is let in, so no other causes a message to another process.
func (q *request) asksForPublicFile() bool {
	signs := func(p sigv4.Param) bool { return sigv4.IsAuthParam(p.Name) }
	reads := q.r.Method == http.MethodGet || q.r.Method == http.MethodHead
	return q.claimed == "" && reads && q.r.ContentLength == 0 && q.key != "" && q.found.Publishes(q.key) &&
		q.r.Header["Authorization"] == nil && !slices.ContainsFunc(q.query, signs)
}

// admitStranger goes by a recent config, as for a key: a server that is cut off must not keep a file public.
func (q *request) admitStranger() error {
	cfg, err := q.Backend.Recent()
	if err != nil {
		return err
	}
	q.access = new(config.Key)
	q.useConfig(cfg)
	q.identify(q.access)
	return nil
}

// isPublicsOnly reports whether the caller has the request's file only because everybody has.
func (q *request) isPublicsOnly() bool { return q.may(access.Read, q.found, q.key) != nil }

func (q *request) setOption(what config.Removable, from config.Options, status int) error {
	if err := q.Backend.SetOption(q.caller, q.bucket, what, from); err != nil {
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
	defer b.close()
	text, err := b.readVerified()
	if err != nil {
		return err
	}
	parsed, err := config.NewPolicy(q.bucket, strings.TrimPrefix(string(text), "\uFEFF"))
	switch {
	case errors.Is(err, bucketpolicy.ErrUnsupported):
		return notImplemented("this policy: " + err.Error())
	case err != nil:
		return badRequest("MalformedPolicy", "Nothing was changed, because "+err.Error()+".")
	}
	return q.setOption(config.ItsPolicy, config.Options{Policy: parsed}, http.StatusNoContent)
}

func (q *request) bucketWithPolicy() (*config.Bucket, error) {
	b, err := q.latestBucket()
	if err == nil && b.Policy == nil {
		return nil, &apiError{http.StatusNotFound, "NoSuchBucketPolicy", "The bucket has no policy."}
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
	if err := q.readDocument(maxCORSBytes, &document); err != nil {
		return err
	}
	if document.XMLName.Local == "" || document.Unknown != nil {
		return badRequest("MalformedXML", "PublicAccessBlockConfiguration must hold only S3's four settings.")
	}
	return q.setOption(config.ItsPublicBlock, config.Options{PublicBlock: &document.PublicBlock}, http.StatusOK)
}

func (q *request) getPublicBlock() error {
	b, err := q.latestBucket()
	if err != nil {
		return err
	}
	if b.PublicBlock == nil {
		return &apiError{http.StatusNotFound, "NoSuchPublicAccessBlockConfiguration",
			"The bucket has no public access block."}
	}
	return q.respondXML(http.StatusOK, publicBlockDocument{Namespace: s3Namespace, PublicBlock: *b.PublicBlock})
}
