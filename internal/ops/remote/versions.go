package remote

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"baton.example/baton/client/shared/sigv4"
)

// Version is a file or a delete marker in a listing of versions.
type Version struct {
	XMLName      xml.Name
	Key          string
	ID           string `xml:"VersionId"`
	LastModified time.Time
	ETag         string // without quotes
	Size         int64
}

// IsFile is false for a delete marker, and for the zero Version.
func (v *Version) IsFile() bool { return v.XMLName.Local == "Version" }

type versionPage struct {
	XMLName     xml.Name `xml:"ListVersionsResult"`
	IsTruncated bool
	NextKey     string `xml:"NextKeyMarker"`
	NextVersion string `xml:"NextVersionIdMarker"`
	// Entries keeps files and markers in their order. It has the page's other elements too.
	Entries []Version `xml:",any"`
}

func (p *versionPage) check() (err error) {
	for i := 0; i < len(p.Entries) && err == nil; i++ {
		v := &p.Entries[i]
		v.ETag = strings.Trim(v.ETag, `"`)
		v.Key, err = url.QueryUnescape(v.Key)
	}
	if err == nil {
		p.NextKey, err = url.QueryUnescape(p.NextKey)
	}
	if err == nil && p.IsTruncated && p.NextKey == "" {
		return errors.New("a listing of versions is cut short, and does not say where")
	}
	return err
}

// Versions yields those of the keys with a prefix, in order of key and then newest first. An error is the last item.
func (s *Store) Versions(ctx context.Context, bucket, prefix string) iter.Seq2[Version, error] {
	return func(yield func(Version, error) bool) {
		query := url.Values{"versions": {""}, "prefix": {prefix}, "encoding-type": {"url"}}
		for {
			page, _, err := fetch[versionPage](ctx, s, Call{Method: http.MethodGet, Bucket: bucket, Query: query})
			if err != nil {
				yield(Version{}, err)
				return
			}
			for _, v := range page.Entries {
				if v.ID != "" && !yield(v, nil) {
					return
				}
			}
			if !page.IsTruncated {
				return
			}
			query.Set("key-marker", page.NextKey)
			query.Set("version-id-marker", page.NextVersion)
		}
	}
}

type versioning struct {
	XMLName xml.Name `xml:"VersioningConfiguration"`
	Status  string
}

func (*versioning) check() error { return nil }

// KeepsVersions reports whether a bucket's versioning is enabled.
func (s *Store) KeepsVersions(ctx context.Context, bucket string) (bool, error) {
	c := Call{Method: http.MethodGet, Bucket: bucket, Query: url.Values{"versioning": {""}}}
	answer, _, err := fetch[versioning](ctx, s, c)
	return err == nil && answer.Status == "Enabled", err
}

// StoredWith returns the headers that a version was written with.
func (s *Store) StoredWith(ctx context.Context, bucket string, v *Version) (http.Header, error) {
	query := url.Values{"versionId": {v.ID}}
	all, err := s.Ask(ctx,
		Call{Method: http.MethodHead, Bucket: bucket, Key: v.Key, Query: query, Header: wantingTags()})
	return File{Header: all}.Headers(IsStored), err
}

type copied struct{ ETag string }

func (c *copied) check() error {
	if c.ETag == "" {
		return errors.New("the answer to a copy has no ETag")
	}
	return nil
}

// largestCopy is the most that S3 copies in one call.
const largestCopy = 5 << 30

// CopyVersion writes a version's bytes as a new file in the same bucket.
func (s *Store) CopyVersion(ctx context.Context, w Write, v *Version) (err error) {
	source := sigv4.EscapePath(w.Bucket+"/"+v.Key) + "?versionId=" + v.ID
	if v.Size <= largestCopy {
		header := w.committing(http.Header{"X-Amz-Copy-Source": {source}})
		_, _, err = fetch[copied](ctx, s, Call{Method: http.MethodPut, Bucket: w.Bucket, Key: w.Key, Header: header})
		return err
	}
	if w.Header, err = s.StoredWith(ctx, w.Bucket, v); err != nil {
		return err
	}
	u, err := s.Begin(ctx, w)
	if err != nil {
		return err
	}
	for from := int64(0); from < v.Size && err == nil; from += largestCopy {
		err = u.copyPart(ctx, source, from, min(from+largestCopy, v.Size))
	}
	if err == nil {
		_, err = u.Complete(ctx)
	}
	if err != nil {
		u.Abort(ctx)
	}
	return err
}

func (u *Upload) copyPart(ctx context.Context, source string, from, to int64) error {
	number := len(u.parts) + 1
	query := url.Values{"uploadId": {u.id}, "partNumber": {strconv.Itoa(number)}}
	header := http.Header{"X-Amz-Copy-Source": {source},
		"X-Amz-Copy-Source-Range": {fmt.Sprintf("bytes=%d-%d", from, to-1)}}
	answer, _, err := fetch[copied](ctx, u.store, u.call(http.MethodPut, query, header, nil))
	if err == nil {
		u.parts = append(u.parts, sentPart{number, answer.ETag})
	}
	return err
}
