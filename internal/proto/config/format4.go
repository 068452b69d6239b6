package config

import (
	"baton.example/baton/internal/proto/record"
)

// Up to format 4, each option of a bucket had an edit of its own. Stored deltas have them.

//msgp:vartuple QuotaChange CORSChange

// QuotaChange replaces a bucket's quota.
type QuotaChange struct {
	Bucket record.BucketID
	Quota  Quota
}

// CORSChange replaces a bucket's rules.
type CORSChange struct {
	Bucket record.BucketID
	Rules  []CORSRule
}

func (e *editor) setQuota(c QuotaChange) error {
	return e.editOptions(c.Bucket, ItsQuota, func(o *Options) { o.Quota = c.Quota })
}

func (e *editor) setCORS(c CORSChange) error {
	return e.editOptions(c.Bucket, ItsCORS, func(o *Options) { o.CORS = c.Rules })
}

func (e *editor) endRestore(id record.BucketID) error {
	return e.editOptions(id, NotExported, func(o *Options) { o.Restoring = false })
}
