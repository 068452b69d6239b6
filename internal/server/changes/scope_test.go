package changes

import (
	"errors"
	"reflect"
	"testing"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

func TestAKeyFollowsOnlyItsOwnFiles(t *testing.T) {
	grants := []config.Grant{{Bucket: 2, Right: config.Read}, {Bucket: 5, Right: config.Write}}
	team, ann := &config.Key{Grants: grants}, &config.Key{Grants: grants, Prefix: "ann/"}
	only := func(prefix string, ids ...record.BucketID) record.Scope {
		return record.Scope{Only: true, Buckets: ids, Prefix: prefix}
	}
	for _, c := range []struct {
		who    string
		key    *config.Key
		bucket record.BucketID
		prefix string
		want   record.Scope
		err    error
	}{
		{who: "the root"},
		{who: "the root, of one bucket", bucket: 3, want: only("", 3)},
		{who: "a key that reads all", key: &config.Key{ReadsAll: true}},
		{who: "a team", key: team, want: only("", 2, 5)},
		{who: "a team, of its bucket", key: team, bucket: 5, want: only("", 5)},
		{who: "a team, of another's", key: team, bucket: 3, err: access.ErrDenied},
		{who: "a key with a prefix", key: ann, want: only("ann/", 2, 5)},
		{who: "that key, of a shorter one", key: ann, prefix: "a", want: only("ann/", 2, 5)},
		{who: "that key, of a longer one", key: ann, bucket: 2, prefix: "ann/x", want: only("ann/x", 2)},
		{who: "that key, of another", key: ann, prefix: "bob/", err: access.ErrOutsidePrefix},
		{who: "a gateway", key: &config.Key{ReadsRoutes: true}, err: access.ErrDenied},
		{who: "an expired key", key: &config.Key{Grants: grants, Expires: 1}, err: access.ErrExpired},
	} {
		got, err := scopeOf(c.key, 2, api.Follow{Prefix: c.prefix}, c.bucket)
		if !errors.Is(err, c.err) || err == nil && !reflect.DeepEqual(got, c.want) {
			t.Errorf("for %s, the scope is %+v, with the error %v", c.who, got, err)
		}
	}
}
