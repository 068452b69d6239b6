package changes

import (
	"strings"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
)

// scopeOf returns the part of what a consumer asks for that its key may read. The key is nil for the root.
// The bucket is zero unless the consumer names one, which may have been deleted since.
func scopeOf(key *config.Key, now config.Time, f api.Follow, bucket record.BucketID) (record.Scope, error) {
	scope := record.Scope{Part: f.Part, Parts: f.Parts, Prefix: f.Prefix}
	if bucket != 0 {
		scope.Only, scope.Buckets = true, []record.BucketID{bucket}
	}
	if key == nil {
		return scope, nil
	}
	if strings.HasPrefix(key.Prefix, f.Prefix) {
		scope.Prefix = key.Prefix
	}
	mayList := func(b *config.Bucket) error {
		return access.Decide(key, now, access.Ask{Action: access.List, Bucket: b, Name: scope.Prefix})
	}
	if bucket != 0 {
		return scope, mayList(&config.Bucket{ID: bucket})
	}
	refusal := mayList(nil)
	if refusal == nil {
		return scope, nil
	}
	scope.Only = true
	for _, g := range key.Grants {
		if refusal = mayList(&config.Bucket{ID: g.Bucket}); refusal != nil {
			break
		}
		scope.Buckets = append(scope.Buckets, g.Bucket)
	}
	return scope, refusal
}
