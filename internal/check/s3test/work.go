package s3test

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
)

// FindWork looks for a write in a key's record.
func (b *Backend) FindWork(_ access.Caller, bucket, key string, id record.WriteID) (work coord.Work, err error) {
	err = b.in(bucket, func(_ record.BucketID, records map[string]record.Record) error {
		work.Present = records[key]
		known := append([]record.Ballot{work.Present.Origin}, work.Present.Lineage...)
		if i := slices.IndexFunc(known, func(origin record.Ballot) bool { return origin.Write == id }); i >= 0 {
			work.Origin = known[i]
		}
		return nil
	})
	return work, err
}
