package remote

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
)

const tagsHeader = "X-Amz-Tagging"

// wantingTags returns the header with which Baton shows files' tags in a read or a listing. Other stores ignore it.
func wantingTags() http.Header { return http.Header{extension.TagsHeader: {"wanted"}} }

type tagging struct {
	XMLName xml.Name     `xml:"Tagging"`
	Tags    []record.Tag `xml:"TagSet>Tag"`
}

func (*tagging) check() error { return nil }

func tagsOf(bucket, key string) Call {
	return Call{Method: http.MethodGet, Bucket: bucket, Key: key, Query: url.Values{"tagging": {""}}}
}

// HidesTags reports whether the key lacks the right to read a file's tags. S3 then does not count them either.
func (s *Store) HidesTags(ctx context.Context, bucket, key string) (bool, error) {
	_, err := s.Ask(ctx, tagsOf(bucket, key))
	if IsDeclined(err) && StatusOf(err) != http.StatusNotFound {
		return StatusOf(err) == http.StatusForbidden, nil
	}
	return false, err
}

// AddTags puts a file's tags into its Header, if its store has only counted them.
func (s *Store) AddTags(ctx context.Context, bucket, key string, f File) error {
	if count := f.Header.Get("X-Amz-Tagging-Count"); !f.Exists() || f.Tags != "" || count == "" || count == "0" {
		return nil
	}
	answer, _, err := fetch[tagging](ctx, s, tagsOf(bucket, key))
	if StatusOf(err) == http.StatusNotFound {
		return ErrChanged
	}
	var tags record.Tags
	if err == nil {
		tags, err = record.NewTags(answer.Tags, record.MaxFileTags)
	}
	if err != nil {
		return fmt.Errorf("its tags: %w", err)
	}
	f.Header.Set(tagsHeader, string(tags))
	return nil
}
