package remote

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
)

// abortWait bounds the attempt to take back an upload.
const abortWait = 5 * time.Second

// Write is a file that is about to be written.
type Write struct {
	Bucket, Key string
	// Header is what the file is stored with.
	Header http.Header
	// IfAbsent, and IfETag without quotes, are conditions on the file that the write would replace.
	IfAbsent bool
	IfETag   string
	// IfVersion narrows either of them to one version of the key. Only Baton heeds it.
	IfVersion string
	// Query goes with each of the write's calls.
	Query url.Values
	// Made, when set, is given the id of the version that a Put, a Complete or a delete has made, if the answer has it.
	Made *string
	// Stamped, when set, is likewise given the answer's extension.VersionHeader.
	Stamped *string
}

// AnyETag is the IfETag of a write that replaces any file.
const AnyETag = "*"

func (w Write) noteAnswer(header http.Header) {
	if w.Made != nil {
		*w.Made = header.Get(versionHeader)
	}
	if w.Stamped != nil {
		*w.Stamped = record.WithoutReign(header.Get(extension.VersionHeader))
	}
}

// committing returns the headers of the call that makes the file appear.
func (w Write) committing(others ...http.Header) http.Header {
	header := http.Header{}
	for _, other := range others {
		maps.Copy(header, other)
	}
	if w.IfAbsent {
		header.Set("If-None-Match", "*")
	}
	if w.IfETag == AnyETag {
		header.Set("If-Match", AnyETag)
	} else if w.IfETag != "" {
		header.Set("If-Match", `"`+w.IfETag+`"`)
	}
	if w.IfVersion != "" {
		header.Set(extension.IfVersionHeader, w.IfVersion)
	}
	return header
}

// Put writes a file in one call, and returns its ETag. The store checks the body against digests, such as Content-Md5.
func (s *Store) Put(ctx context.Context, w Write, body Payload, digests http.Header) (etag string, _ error) {
	header, err := s.Ask(ctx, Call{http.MethodPut, w.Bucket, w.Key, w.Query, w.committing(w.Header, digests), body})
	w.noteAnswer(header)
	return strings.Trim(header.Get("Etag"), `"`), err
}

// Delete succeeds if the file is absent already.
func (s *Store) Delete(ctx context.Context, bucket, key string) error {
	return s.DeleteIf(ctx, Write{Bucket: bucket, Key: key})
}

// DeleteIf is Delete under the conditions of a write.
func (s *Store) DeleteIf(ctx context.Context, w Write) error {
	c := Call{Method: http.MethodDelete, Bucket: w.Bucket, Key: w.Key, Query: w.Query, Header: w.committing()}
	if header, err := s.Ask(ctx, c); !HasCode(err, "NoSuchKey") {
		w.noteAnswer(header)
		return err
	}
	return nil
}

// Upload is a write in parts, which are sent one after another.
type Upload struct {
	store *Store
	write Write
	id    string
	parts []sentPart
}

type sentPart struct {
	PartNumber int
	ETag       string
}

type begun struct {
	XMLName xml.Name `xml:"InitiateMultipartUploadResult"`
	ID      string   `xml:"UploadId"`
}

func (b *begun) check() error {
	if b.ID == "" {
		return errors.New("the store gives the upload no id")
	}
	return nil
}

// Begin starts an upload, which the caller completes or aborts.
func (s *Store) Begin(ctx context.Context, w Write) (*Upload, error) {
	u := &Upload{store: s, write: w}
	answer, _, err := fetch[begun](ctx, s, u.call(http.MethodPost, url.Values{"uploads": {""}}, w.Header, nil))
	if err != nil {
		return nil, err
	}
	u.id = answer.ID
	return u, nil
}

func (u *Upload) call(method string, query url.Values, header http.Header, body Payload) Call {
	maps.Copy(query, u.write.Query)
	return Call{method, u.write.Bucket, u.write.Key, query, header, body}
}

// Send adds the next part. The store checks it against digests.
func (u *Upload) Send(ctx context.Context, body Payload, digests http.Header) error {
	number := len(u.parts) + 1
	query := url.Values{"uploadId": {u.id}, "partNumber": {strconv.Itoa(number)}}
	header, err := u.store.Ask(ctx, u.call(http.MethodPut, query, digests, body))
	if err == nil {
		u.parts = append(u.parts, sentPart{number, header.Get("Etag")})
	}
	return err
}

type completed struct {
	XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
	ETag    string
}

func (*completed) check() error { return nil }

// Complete makes the file appear, and returns its ETag.
func (u *Upload) Complete(ctx context.Context) (etag string, _ error) {
	parts, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []sentPart
	}{Part: u.parts})
	if err != nil {
		return "", err
	}
	c := u.call(http.MethodPost, url.Values{"uploadId": {u.id}}, u.write.committing(), bytes.NewReader(parts))
	answer, header, err := fetch[completed](ctx, u.store, c)
	if err != nil {
		return "", err
	}
	u.write.noteAnswer(header)
	return strings.Trim(answer.ETag, `"`), nil
}

// Abort is tried after an interruption too. If it fails, the upload stays until the store expires it.
func (u *Upload) Abort(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortWait)
	defer cancel()
	_, _ = u.store.Ask(ctx, u.call(http.MethodDelete, url.Values{"uploadId": {u.id}}, nil, nil))
}
