package config

import (
	"errors"

	"baton.example/baton/internal/proto/record"
)

//msgp:vartuple Quota QuotaChange CORSRule CORSChange

// Quota limits what a bucket holds. Zero is no limit.
type Quota struct{ Bytes, Files int64 }

// CORSRule lets pages from other origins use a bucket. The fields are S3's.
type CORSRule struct {
	ID                                        string
	Origins, Methods, Headers, ExposedHeaders []string
	MaxAge                                    *int32 // seconds
}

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

func (e *editor) editBucket(id record.BucketID, edit func(*Bucket)) error {
	old := e.Bucket(id)
	if old == nil {
		return errors.New("no such bucket")
	}
	b := *old
	edit(&b)
	e.addBucket(&b)
	return b.Quota.check()
}

func (e *editor) setQuota(c QuotaChange) error {
	return e.editBucket(c.Bucket, func(b *Bucket) {
		b.Quota = c.Quota
		if b.Quota == (Quota{}) {
			e.rememberRemoved(ItsQuota, b.Name)
		}
	})
}

func (e *editor) setCORS(c CORSChange) error {
	return e.editBucket(c.Bucket, func(b *Bucket) {
		b.CORS = c.Rules
		if len(b.CORS) == 0 {
			e.rememberRemoved(ItsCORS, b.Name)
		}
	})
}

func (q Quota) check() error {
	return require(q.Bytes >= 0 && q.Files >= 0, "a quota cannot be negative")
}
