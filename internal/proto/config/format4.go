package config

import (
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
)

// Up to format 4, each option of a bucket had an edit of its own. Stored deltas have them, and so do those that are
// written until a cluster has format 5.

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

func (d *Delta) changeInFormat4(c OptionsChange) {
	switch c.Of {
	case ItsQuota:
		d.Quotas = append(d.Quotas, QuotaChange{c.Bucket, c.Options.Quota})
	case ItsCORS:
		d.CORS = append(d.CORS, CORSChange{c.Bucket, c.Options.CORS})
	default:
		assert.That(!c.Options.Restoring, "the only other change of bucket %d is the end of its restore", c.Bucket)
		d.EndRestores = append(d.EndRestores, c.Bucket)
	}
}

func (d *Delta) optionsInFormat4(b *Bucket) Options {
	o := b.Options
	for _, c := range d.Quotas {
		if c.Bucket == b.ID {
			o.Quota = c.Quota
		}
	}
	for _, c := range d.CORS {
		if c.Bucket == b.ID {
			o.CORS = c.Rules
		}
	}
	o.Restoring = o.Restoring && !slices.Contains(d.EndRestores, b.ID)
	return o
}
