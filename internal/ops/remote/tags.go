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

// AddTags puts a file's tags into its Header, if its store has only counted them.
func (s *Store) AddTags(ctx context.Context, bucket, key string, f File) error {
	if count := f.Header.Get("X-Amz-Tagging-Count"); !f.Exists() || f.Tags != "" || count == "" || count == "0" {
		return nil
	}
	c := Call{Method: http.MethodGet, Bucket: bucket, Key: key, Query: url.Values{"tagging": {""}}}
	answer, _, err := fetch[tagging](ctx, s, c)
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
