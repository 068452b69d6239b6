package record

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

//msgp:ignore Tag

// The limits on tags are S3's, but for maxTagBytes, which lets a file's tags travel in a header.
const (
	MaxFileTags   = 10
	MaxBucketTags = 50

	maxTagKey, maxTagValue = 128, 256 // characters
	maxTagBytes            = 1200     // on average, once it is encoded. Any tag in ASCII fits.
)

// Tag is a label on a file or a bucket.
type Tag struct{ Key, Value string }

// Tags are encoded as a URL's query, in order of key. So equal tags are equal text.
type Tags string

// IsZero lets a message leave empty Tags out.
func (t Tags) IsZero() bool { return t == "" }

// NewTags refuses more than so many tags, and any that S3 would.
func NewTags(list []Tag, most int) (Tags, error) {
	if len(list) > most {
		return "", fmt.Errorf("there may be at most %d tags", most)
	}
	values := url.Values{}
	for _, tag := range list {
		if err := tag.check(); err != nil {
			return "", err
		}
		if values.Has(tag.Key) {
			return "", fmt.Errorf("the tag %q is given twice", tag.Key)
		}
		values.Set(tag.Key, tag.Value)
	}
	text := values.Encode()
	if len(text) > most*maxTagBytes {
		return "", fmt.Errorf("the tags may take %d bytes once they are percent-encoded", most*maxTagBytes)
	}
	return Tags(text), nil
}

func (t Tag) check() error {
	unfit := func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Noncharacter_Code_Point) }
	switch {
	case t.Key == "" || utf8.RuneCountInString(t.Key) > maxTagKey || utf8.RuneCountInString(t.Value) > maxTagValue:
		return fmt.Errorf("a tag's key has 1 to %d characters, and its value up to %d", maxTagKey, maxTagValue)
	case !utf8.ValidString(t.Key) || !utf8.ValidString(t.Value) || strings.ContainsFunc(t.Key+t.Value, unfit):
		return errors.New("a tag must be UTF-8, with no control character")
	}
	return nil
}

// ParseTags is NewTags for tags in the form of a URL's query.
func ParseTags(text string, most int) (Tags, error) {
	if _, err := url.ParseQuery(text); err != nil {
		return "", errors.New("tags are written as KEY=VALUE&KEY=VALUE, percent-encoded")
	}
	return NewTags(Tags(text).List(), most)
}

// List returns the tags in order of key.
func (t Tags) List() (list []Tag) {
	values, _ := url.ParseQuery(string(t)) // ParseTags has checked them
	for _, key := range slices.Sorted(maps.Keys(values)) {
		for _, value := range values[key] {
			list = append(list, Tag{key, value})
		}
	}
	return list
}

// A file's tags are among its Headers, so they go wherever those do. No response shows these two as they are.
const (
	tagsHeader     = "x-amz-tagging"
	retaggedHeader = "x-amz-tagging-ballot"
)

// IsOfTags reports whether a stored header has a file's tags, or when they were changed.
func (h Header) IsOfTags() bool { return h.Name == tagsHeader || h.Name == retaggedHeader }

// WithTags returns the headers of a new file, which has these tags in place of any others.
func WithTags(headers []Header, tags Tags) []Header {
	if slices.ContainsFunc(headers, Header.IsOfTags) {
		headers = slices.DeleteFunc(slices.Clone(headers), Header.IsOfTags)
	}
	if tags == "" {
		return headers
	}
	return append(slices.Clip(headers), Header{tagsHeader, string(tags)})
}

func (m *Meta) header(name string) string {
	if i := slices.IndexFunc(m.Headers, func(h Header) bool { return h.Name == name }); i >= 0 {
		return m.Headers[i].Value
	}
	return ""
}

// Tags returns the file's.
func (m *Meta) Tags() Tags { return Tags(m.header(tagsHeader)) }

// Retag changes the tags in this copy of a record, by the round that has a ballot.
func (m *Meta) Retag(tags Tags, by Ballot) {
	m.Headers = append(slices.Clip(WithTags(m.Headers, tags)), Header{retaggedHeader, by.String()})
}

// inTimeMark ends the note of a change that was in time in its round.
const inTimeMark = "+"

// RetagInTime is Retag for a change whose client cannot have left yet.
func (m *Meta) RetagInTime(tags Tags, by Ballot) {
	m.Retag(tags, by)
	m.Headers[len(m.Headers)-1].Value += inTimeMark
}

// WasRetaggedInTime reports whether the tags are from RetagInTime.
func (m *Meta) WasRetaggedInTime() bool {
	return strings.HasSuffix(m.header(retaggedHeader), inTimeMark)
}

// RetaggedSince reports whether a version's tags have been changed since it had the earlier Meta.
func (m *Meta) RetaggedSince(earlier *Meta) bool {
	return m.header(retaggedHeader) > earlier.header(retaggedHeader)
}

// RetaggedBy returns the window and the counter of the ballot that Retag has noted, or zero.
func (m *Meta) RetaggedBy() (by Ballot) {
	if note := m.header(retaggedHeader); note != "" {
		_, _ = fmt.Sscanf(note, "%x.%x", &by.Window, &by.Counter) // no user can write it
	}
	return by
}

// RetaggedAt returns the counter of RetaggedBy.
func (m *Meta) RetaggedAt() uint64 { return m.RetaggedBy().Counter }
