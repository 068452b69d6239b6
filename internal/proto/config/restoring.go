package config

import "baton.example/baton/internal/proto/record"

func (e *editor) endRestore(id record.BucketID) error {
	return e.editBucket(id, func(b *Bucket) { b.Restoring = false })
}
