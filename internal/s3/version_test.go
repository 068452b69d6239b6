package s3

import (
	"net/http"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/record"
)

func TestAWriteThatNeverLearnedItsVersionShowsNone(t *testing.T) {
	f := start(t, func(f *fixture) {
		f.backend.write = f.backend.afterCommit(func(_ record.Ballot, err error) (record.Ballot, error) {
			return record.Ballot{}, err
		})
	})
	for _, got := range []reply{
		f.put("k", "text"), f.do(http.MethodPut, "/files/copy", "", "X-Amz-Copy-Source: files/k"), f.do(http.MethodDelete, "/files/k", ""),
	} {
		if versions := got.header.Values(extension.VersionHeader); got.status/100 != 2 || len(versions) > 0 {
			t.Errorf("got %d, with the versions %q", got.status, versions)
		}
	}
}
