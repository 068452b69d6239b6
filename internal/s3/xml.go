package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	xmlTimeFormat = "2006-01-02T15:04:05.000Z"
	// maxXMLTags is enough for every document but a list of parts.
	maxXMLTags = 32 * maxLifecycleRules
)

// decodeXML verifies a whole body and then decodes it into a struct. An empty body leaves the struct as it is.
// maxTags bounds its elements, its depth and its namespaces, and so the memory that decoding it takes.
func decodeXML(b *body, maxTags int, into any) error {
	text, err := b.readVerified()
	if err != nil || len(text) == 0 {
		return err
	}
	if bytes.Count(text, []byte("<")) > maxTags || bytes.Count(text, []byte("xmlns")) > maxTags || hasCrowdedTag(text) {
		return badRequest("MalformedXML", "The XML has too many elements or attributes.")
	}
	return unmarshalStrictly(text, into)
}

// readVerified returns a whole body, once it has passed its digests.
func (b *body) readVerified() ([]byte, error) {
	whole, err := b.Next(nil, b.size) // from no pool, so it needs no release
	if err != nil {
		return nil, err
	}
	b.md5.Write(whole.Bytes())
	_, err = b.finish()
	return whole.Bytes(), err
}

// hasCrowdedTag reports whether a tag may have far more attributes than a key has bytes. A tag holds no "<" but its first.
func hasCrowdedTag(text []byte) bool {
	for tag := range bytes.SplitSeq(text, []byte("<")) {
		if bytes.Count(tag, []byte("=")) > 2*maxKeyBytes {
			return true
		}
	}
	return false
}

func xmlTime(t time.Time) string { return t.UTC().Truncate(time.Second).Format(xmlTimeFormat) }

// exactText is a key, or part of one, in a response. encoding/xml would replace the characters that XML 1.0 lacks,
// and so name another key. Like S3, this writes them as character references.
type exactText string

func (t exactText) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	return e.EncodeElement(struct {
		Text []byte `xml:",innerxml"`
	}{t.appendTo(nil)}, start)
}

func (t exactText) appendTo(b []byte) []byte {
	for _, r := range string(t) {
		if r < ' ' || r == '<' || r == '>' || r == '&' || notInXML(r) {
			b = fmt.Appendf(b, "&#x%X;", r)
		} else {
			b = utf8.AppendRune(b, r)
		}
	}
	return b
}

func notInXML(r rune) bool {
	return r < ' ' && r != '\t' && r != '\n' && r != '\r' || r == 0xFFFE || r == 0xFFFF
}

// echoedKey is the request's key, for an answer that only repeats it. It is empty if it would make the XML unreadable.
func (q *request) echoedKey() exactText {
	if strings.ContainsFunc(q.key, notInXML) {
		return ""
	}
	return exactText(q.key)
}

// owner owns every bucket and file.
type owner struct{ ID, DisplayName string }

func soleOwner() *owner { return &owner{"baton", "baton"} }
