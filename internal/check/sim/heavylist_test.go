package sim

import (
	"fmt"
	"strings"
	"testing"

	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

func TestAPageOfHeavyFilesIsWholeAndEachIsCharged(t *testing.T) {
	const files = 120
	s := newUnversionedScene(t)
	meta := record.Meta{Headers: []record.Header{{Name: "a", Value: strings.Repeat("x", 20_000)}}}
	for i := range files {
		s.do(t, s.n, func(c *session) error {
			_, err := s3test.Write(c.Stage, object.Write{Bucket: "b", Key: fmt.Sprint(i), Body: blob.From(strings.NewReader(""))}, meta)
			return err
		})
	}
	charged := 0
	caller := access.Caller{Listing: func(*coord.Listed) error { charged++; return nil }}
	s.do(t, s.n, func(c *session) error {
		page, err := c.For(caller).List("b", coord.Selection{Limit: 1000})
		if len(page.Files) != files || charged != files || !page.Last {
			t.Errorf("the page has %d files, of which %d are charged", len(page.Files), charged)
		}
		return err
	})
}
