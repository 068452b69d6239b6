package remote

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Look is all that a listing shows of a file. The zero Look is that of an absent file.
type Look struct {
	ETag     string // without quotes
	Size     int64
	Modified int64 // in seconds, by its own store's clock
	// Tags is empty unless the store is Baton, since no other lists them.
	Tags string `json:",omitempty"`
}

// Exists reports whether there is such a file.
func (l Look) Exists() bool { return l != Look{} }

// ofFile keeps an empty file of 1970 with no ETag from looking absent. It counts as having no date.
func (l Look) ofFile() Look {
	if !l.Exists() {
		l.Modified = time.Time{}.Unix()
	}
	return l
}

// HasBytesOf reports whether the ETags and sizes are the same.
func (l Look) HasBytesOf(other Look) bool {
	return l.ETag != "" && l.ETag == other.ETag && l.Size == other.Size
}

// Listed is a file in a listing.
type Listed struct {
	Key string
	Look
	// Changed is when it was last written, retagged or made current, in Unix nanoseconds. Only Baton lists that.
	Changed int64
}

// Listing selects the keys of a bucket that begin with Prefix and sort above After.
type Listing struct{ Bucket, Prefix, After string }

type listPage struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           *bool
	NextContinuationToken string
	EncodingType          string
	Folders               []string `xml:"CommonPrefixes>Prefix"`
	Contents              []struct {
		Key, ETag    string
		Size         *int64
		LastModified time.Time
		BatonTags    string
		BatonChanged int64
	}
}

func (p *listPage) check() error {
	switch {
	case p.IsTruncated == nil:
		return errors.New("the store's listing does not say whether it has ended")
	case *p.IsTruncated && p.NextContinuationToken == "":
		return errors.New("the store gives no token for the next page")
	}
	for _, file := range p.Contents {
		if file.Key == "" || file.Size == nil {
			return errors.New("the store lists a file without its key or size")
		}
	}
	return nil
}

// mayBeEncoded reports whether the page does not say that its keys are encoded, and has one for which that matters.
func (p *listPage) mayBeEncoded() bool {
	for _, file := range p.Contents {
		if p.EncodingType != "url" && strings.ContainsAny(file.Key, "%+") {
			return true
		}
	}
	return false
}

func (p *listPage) files() (_ []Listed, err error) {
	files := make([]Listed, len(p.Contents))
	for i, file := range p.Contents {
		look := Look{strings.Trim(file.ETag, `"`), *file.Size, file.LastModified.Unix(), file.BatonTags}
		files[i] = Listed{file.Key, look.ofFile(), file.BatonChanged}
		if p.EncodingType != "url" {
			continue
		}
		if files[i].Key, err = url.QueryUnescape(file.Key); err != nil {
			return nil, fmt.Errorf("the store lists the key %q: %w", file.Key, err)
		}
	}
	return files, nil
}

// Pages yields a listing in the store's own order. It ends without an error only once the store has said that
// no page follows. A page may be empty.
func (s *Store) Pages(ctx context.Context, l Listing) iter.Seq2[[]Listed, error] {
	return func(yield func([]Listed, error) bool) {
		query := url.Values{"list-type": {"2"}, "encoding-type": {"url"}}
		if l.Prefix != "" {
			query.Set("prefix", l.Prefix)
		}
		if l.After != "" {
			query.Set("start-after", l.After)
		}
		for {
			files, next, err := s.page(ctx, l.Bucket, query)
			if !yield(files, err) || next == "" {
				return
			}
			query.Del("start-after")
			query.Set("continuation-token", next)
		}
	}
}

// page returns no token with the last page, or with an error.
func (s *Store) page(ctx context.Context, bucket string, query url.Values) (_ []Listed, next string, _ error) {
	c := Call{Method: http.MethodGet, Bucket: bucket, Query: query, Header: wantingTags()}
	page, _, err := fetch[listPage](ctx, s, c)
	if err != nil {
		return nil, "", err
	}
	if query.Has("encoding-type") && page.mayBeEncoded() {
		query.Del("encoding-type") // for the later pages too
		return s.page(ctx, bucket, query)
	}
	files, err := page.files()
	switch {
	case err != nil || !*page.IsTruncated:
		return files, "", err
	case page.NextContinuationToken == query.Get("continuation-token"):
		return nil, "", errors.New("the store gives the same token for the next page")
	}
	return files, page.NextContinuationToken, nil
}
