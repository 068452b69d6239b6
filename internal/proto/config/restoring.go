package config

import (
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
)

// RestoringFormat is the format from which a bucket can be marked as Restoring.
const RestoringFormat format.Level = 4

func (e *editor) endRestore(id record.BucketID) error {
	return e.editBucket(id, func(b *Bucket) { b.Restoring = false })
}
