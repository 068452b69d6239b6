package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"time"

	"baton.example/baton/client/shared/sigv4"
)

// Bucket is one that ListBuckets has shown.
type Bucket struct {
	Name string
	// Born is its date in milliseconds. In Baton that tells it from an earlier bucket of its name.
	Born int64
}

type bucketPage struct {
	XMLName xml.Name `xml:"ListAllMyBucketsResult"`
	Buckets []struct {
		Name         string
		CreationDate time.Time
	} `xml:"Buckets>Bucket"`
	// In S3, ContinuationToken leads to the next page. R2 only echoes it, and pages as a listing of files does.
	ContinuationToken, NextContinuationToken string
	IsTruncated                              *bool
}

func (p *bucketPage) check() error {
	if p.IsTruncated != nil && *p.IsTruncated && p.next() == "" {
		return errors.New("the store gives no token for the next page")
	}
	return nil
}

// next is empty on the last page.
func (p *bucketPage) next() string {
	if p.IsTruncated != nil && !*p.IsTruncated {
		return ""
	}
	return cmp.Or(p.NextContinuationToken, p.ContinuationToken)
}

// Buckets returns those that the key may see, and the headers of the last page. Each page is asked with params too.
func (s *Store) Buckets(ctx context.Context, params url.Values) (all []Bucket, _ http.Header, _ error) {
	query := url.Values{"max-buckets": {"10000"}}
	maps.Copy(query, params)
	for {
		page, header, err := fetch[bucketPage](ctx, s, Call{Method: http.MethodGet, Query: query})
		if err != nil {
			return nil, nil, err
		}
		for _, b := range page.Buckets {
			all = append(all, Bucket{b.Name, b.CreationDate.UnixMilli()})
		}
		switch page.next() {
		case "":
			return all, header, nil
		case query.Get("continuation-token"):
			return nil, nil, errors.New("the store gives the same token for the next page")
		}
		query.Set("continuation-token", page.next())
	}
}

// CreateBucket succeeds if the key's owner has the bucket already, as after an attempt whose answer was lost.
func (s *Store) CreateBucket(ctx context.Context, name string) error {
	return s.createBucket(ctx, name, nil)
}

func (s *Store) createBucket(ctx context.Context, name string, query url.Values) error {
	c := Call{Method: http.MethodPut, Bucket: name, Query: query}
	if s.region != sigv4.Region {
		settings, err := xml.Marshal(struct {
			XMLName            xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CreateBucketConfiguration"`
			LocationConstraint string
		}{LocationConstraint: s.region})
		if err != nil {
			return err
		}
		c.Body = bytes.NewReader(settings)
	}
	if _, err := s.Ask(ctx, c); !HasCode(err, "BucketAlreadyOwnedByYou") {
		return err
	}
	return nil
}
