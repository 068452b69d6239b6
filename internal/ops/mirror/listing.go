package mirror

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// look is all that a listing shows of a file. The zero look is that of an absent one.
type look struct {
	ETag     string // without quotes
	Size     int64
	Modified int64 // in seconds, by its own store's clock
}

func (l look) exists() bool { return l != look{} }

func (l look) hasBytesOf(other look) bool {
	return l.ETag != "" && l.ETag == other.ETag && l.Size == other.Size
}

// mayPrecede reports whether l may be of an earlier version of a file than other. Two versions can share a second.
func (l look) mayPrecede(other look) bool {
	return l.Modified < other.Modified || l.Modified == other.Modified && !l.hasBytesOf(other)
}

// listing goes through a bucket in the order of its keys.
type listing struct {
	store *Store
	query s3.ListObjectsV2Input
	page  []types.Object
	final bool // page is the last

	key  string
	look look // zero once there are no more
}

// list begins at the first file. A nil store has none.
func list(ctx context.Context, s *Store, bucket string) (*listing, error) {
	l := &listing{store: s, final: s == nil, query: s3.ListObjectsV2Input{Bucket: &bucket, EncodingType: types.EncodingTypeUrl}}
	return l, l.advance(ctx)
}

func (l *listing) advance(ctx context.Context) error {
	for len(l.page) == 0 && !l.final {
		page, err := l.store.ListObjectsV2(ctx, &l.query)
		if err != nil {
			return err
		}
		for i, file := range page.Contents {
			if page.EncodingType == types.EncodingTypeUrl {
				key, err := url.QueryUnescape(aws.ToString(file.Key))
				if err != nil {
					return err
				}
				page.Contents[i].Key = &key
			}
		}
		// Some stores keep the order only from one page to the next.
		slices.SortFunc(page.Contents, func(a, b types.Object) int { return strings.Compare(aws.ToString(a.Key), aws.ToString(b.Key)) })
		l.page, l.final = page.Contents, !aws.ToBool(page.IsTruncated)
		if !l.final && aws.ToString(page.NextContinuationToken) == aws.ToString(l.query.ContinuationToken) {
			return errors.New("the store gives no token for the next page")
		}
		l.query.ContinuationToken = page.NextContinuationToken
	}
	if len(l.page) == 0 {
		l.look = look{}
		return nil
	}
	file, before := l.page[0], l.key
	l.page, l.key = l.page[1:], aws.ToString(file.Key)
	if l.key <= before { // a file would then seem to be absent
		return fmt.Errorf("the store lists %q after %q, which is out of order", l.key, before)
	}
	l.look = look{strings.Trim(aws.ToString(file.ETag), `"`), aws.ToInt64(file.Size), aws.ToTime(file.LastModified).Unix()}
	return nil
}

// pair is a key, as the two stores list it.
type pair struct {
	key      string
	from, to look
}

// walk visits each key that either store lists.
func walk(ctx context.Context, source, destination *Store, bucket string, visit func(pair)) error {
	from, err := list(ctx, source, bucket)
	if err != nil {
		return fmt.Errorf("listing the source: %w", err)
	}
	to, err := list(ctx, destination, bucket)
	if err != nil {
		return fmt.Errorf("listing the destination: %w", err)
	}
	for from.look.exists() || to.look.exists() {
		p := pair{key: from.key}
		if !from.look.exists() || to.look.exists() && to.key < from.key {
			p.key = to.key
		}
		if p.from, err = from.take(ctx, p.key); err != nil {
			return fmt.Errorf("listing the source: %w", err)
		}
		if p.to, err = to.take(ctx, p.key); err != nil {
			return fmt.Errorf("listing the destination: %w", err)
		}
		visit(p)
	}
	return nil
}

// take returns the look of a key, and goes past it, if the listing has come to that key.
func (l *listing) take(ctx context.Context, key string) (look, error) {
	if !l.look.exists() || l.key != key {
		return look{}, ctx.Err()
	}
	taken := l.look
	return taken, l.advance(ctx)
}
