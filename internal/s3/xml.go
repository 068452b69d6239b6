package s3

import (
	"baton.example/baton/internal/s3/expiry"
	"baton.example/baton/internal/s3/payload"
	"baton.example/baton/internal/s3/spec"
)

// owner owns every bucket and file.
type owner struct{ ID, DisplayName string }

func soleOwner() *owner { return &owner{"baton", "baton"} }

const (
	// maxXMLTags is enough for every document but a list of parts.
	maxXMLTags = 32 * expiry.MaxRules
	// maxSettingBytes bounds a document that holds one of a bucket's simple settings.
	maxSettingBytes = 64 << 10
)

// decodeXML verifies a whole body before it decodes that.
func decodeXML(b *payload.Body, maxTags int, into any) error {
	text, err := b.ReadVerified()
	if err != nil {
		return err
	}
	return spec.DecodeXML(text, maxTags, into)
}

// readDocument decodes the request's body, which may have so many bytes.
func (q *request) readDocument(most int64, document any) error {
	b, err := q.openBody(most)
	if err != nil {
		return err
	}
	defer b.Close()
	return decodeXML(b, maxXMLTags, document)
}
