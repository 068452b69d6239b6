package s3test

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
)

// Change applies the delta that build makes for the present config.
func (b *Backend) Change(build func(*config.Config) config.Delta) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.apply(build(b.config))
}

// Recent is Config, since there is only one copy.
func (b *Backend) Recent() (*config.Config, error) { return b.Config(), nil }

// SetCORS replaces a bucket's rules.
func (b *Backend) SetCORS(_ access.Caller, bucket string, rules []config.CORSRule) error {
	return b.set(bucket, config.ItsCORS, func(o *config.Options) { o.CORS = rules })
}

// SetLifecycle replaces a bucket's rules. Nothing applies them.
func (b *Backend) SetLifecycle(_ access.Caller, bucket string, rules []config.LifecycleRule) error {
	return b.set(bucket, config.NotExported, func(o *config.Options) { o.Lifecycle = rules })
}

func (b *Backend) set(bucket string, of config.Removable, set func(*config.Options)) error {
	return b.in(bucket, func(id record.BucketID, _ map[string]record.Record) error {
		var d config.Delta
		d.ChangeOptions(b.config, b.config.Bucket(id), of, set)
		b.apply(d)
		return nil
	})
}

// Usage counts a bucket's live records.
func (b *Backend) Usage(_ access.Caller, bucket string) (wire.BucketUsage, error) {
	usage := wire.BucketUsage{Name: bucket, Certainty: wire.Counted}
	err := b.in(bucket, func(_ record.BucketID, records map[string]record.Record) error {
		for _, r := range records {
			if r.Live {
				usage.Files, usage.Bytes = usage.Files+1, usage.Bytes+r.Size
			}
		}
		return nil
	})
	return usage, err
}
