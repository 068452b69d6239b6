package remote

import (
	"context"
	"net/http"
	"net/url"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/record"
)

// VersionsBelow lists a page of one key's versions, for a standby's worker.
func (s *Store) VersionsBelow(ctx context.Context, bucket, key string, q api.VersionsBelow) (*api.Versions, error) {
	return askJSON[api.Versions](ctx, s, onVersions(http.MethodPost, bucket, key), q)
}

// EditVersions changes a key of a standby on a slot, and returns the origin of its new head.
func (s *Store) EditVersions(
	ctx context.Context, bucket, key string, on *Slot, edit api.VersionEdit,
) (none record.Ballot, _ error) {
	call := onVersions(http.MethodPut, bucket, key)
	call.Header = http.Header{extension.ReservationHeader: {on.Token}}
	origin, err := askJSON[record.Ballot](ctx, s, call, edit)
	if err != nil {
		return none, err
	}
	return *origin, nil
}

func onVersions(method, bucket, key string) Call {
	return Call{Method: method, Bucket: bucket, Key: key, Query: url.Values{extension.CopyVersionsParam: {""}}}
}
