package s3test

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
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

// SetOption gives a bucket one of some options.
func (b *Backend) SetOption(_ access.Caller, bucket string, what config.Removable, from config.Options) error {
	return b.in(bucket, func(id record.BucketID, _ map[string]record.Record) error {
		var d config.Delta
		err := d.TakeOption(b.config, b.config.Bucket(id), what, &from)
		b.apply(d)
		return err
	})
}

// SetTags replaces a file's tags.
func (b *Backend) SetTags(_ access.Caller, file object.Read, tags record.Tags) (none record.VersionRef, _ error) {
	return none, b.in(file.Bucket, func(_ record.BucketID, records map[string]record.Record) error {
		r := records[file.Key]
		if !r.Live {
			return object.ErrNoSuchKey
		}
		r.Meta.Retag(tags, b.nextBallot())
		records[file.Key] = r
		return nil
	})
}

func (b *Backend) set(bucket string, of config.Removable, set func(*config.Options)) error {
	return b.in(bucket, func(id record.BucketID, _ map[string]record.Record) error {
		var d config.Delta
		d.ChangeOptions(b.config.Bucket(id), of, set)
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
