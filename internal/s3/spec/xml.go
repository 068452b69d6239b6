package spec

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"baton.example/baton/internal/s3/s3err"
)

const (
	// Namespace is that of every document.
	Namespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// TimeFormat is that of a time in a document.
	TimeFormat = "2006-01-02T15:04:05.000Z"
)

// DecodeXML is UnmarshalStrictly for a body. An empty one leaves the struct as it is.
// maxTags bounds its elements, its depth and its namespaces, and so the memory that decoding it takes.
func DecodeXML(text []byte, maxTags int, into any) error {
	if len(text) == 0 {
		return nil
	}
	if bytes.Count(text, []byte("<")) > maxTags || bytes.Count(text, []byte("xmlns")) > maxTags || hasCrowdedTag(text) {
		return s3err.BadRequest("MalformedXML", "The XML has too many elements or attributes.")
	}
	return UnmarshalStrictly(text, into)
}

// hasCrowdedTag reports whether a tag may have far more attributes than a key has bytes. A tag holds no "<" but its first.
func hasCrowdedTag(text []byte) bool {
	for tag := range bytes.SplitSeq(text, []byte("<")) {
		if bytes.Count(tag, []byte("=")) > 2*MaxKeyBytes {
			return true
		}
	}
	return false
}

// XMLTime writes a time in whole seconds.
func XMLTime(t time.Time) string { return t.UTC().Truncate(time.Second).Format(TimeFormat) }

// ExactText is a key, or part of one, in a response. encoding/xml would replace the characters that XML 1.0 lacks,
// and so name another key. Like S3, this writes them as character references.
type ExactText string

// MarshalXML implements xml.Marshaler.
func (t ExactText) MarshalXML(e *xml.Encoder, start xml.StartElement) error {
	return e.EncodeElement(struct {
		Text []byte `xml:",innerxml"`
	}{t.AppendTo(nil)}, start)
}

// AppendTo appends the escaped text.
func (t ExactText) AppendTo(b []byte) []byte {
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

// EchoedKey is a request's key, for an answer that only repeats it. It is empty if it would make the XML unreadable.
func EchoedKey(key string) ExactText {
	if strings.ContainsFunc(key, notInXML) {
		return ""
	}
	return ExactText(key)
}
