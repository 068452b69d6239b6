package remote

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"
)

// Folders returns the names of the folders right under a prefix, without slashes. The names must be valid in XML.
func (s *Store) Folders(ctx context.Context, bucket, prefix string) (names []string, _ error) {
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "delimiter": {"/"}}
	for {
		page, _, err := fetch[listPage](ctx, s, Call{Method: http.MethodGet, Bucket: bucket, Query: query})
		if err != nil {
			return nil, err
		}
		for _, folder := range page.Folders {
			names = append(names, strings.TrimSuffix(strings.TrimPrefix(folder, prefix), "/"))
		}
		switch {
		case !*page.IsTruncated:
			return names, nil
		case page.NextContinuationToken == query.Get("continuation-token"):
			return nil, errors.New("the store gives the same token for the next page")
		}
		query.Set("continuation-token", page.NextContinuationToken)
	}
}
