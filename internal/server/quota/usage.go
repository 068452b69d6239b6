package quota

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const maxTally = 2000

// Usage counts one bucket.
func (s *Service) Usage(b *config.Bucket) wire.BucketUsage { return s.usage([]*config.Bucket{b})[0] }

// Tally answers an operator.
func (s *Service) Tally(t *wire.Tally) *wire.Reply {
	cfg, err := s.records.Latest()
	if err != nil {
		return wire.Fail(err)
	}
	var buckets []*config.Bucket
	reply := &wire.Reply{}
	for b := range cfg.BucketsFrom(t.From) {
		reply.More = len(buckets) >= min(t.Limit, maxTally)
		if reply.More {
			break
		}
		buckets = append(buckets, b)
	}
	reply.Usage = s.usage(buckets)
	return reply
}

func (s *Service) usage(buckets []*config.Bucket) []wire.BucketUsage {
	census := &census{Service: s}
	for _, b := range buckets {
		census.buckets = append(census.buckets, b.ID)
	}
	census.take(func(c count) bool { return c.exact() })
	all := make([]wire.BucketUsage, len(buckets))
	for i, b := range buckets {
		all[i] = usageOf(b, census.of(b.ID))
	}
	return all
}

func usageOf(b *config.Bucket, c count) wire.BucketUsage {
	u := wire.BucketUsage{Name: b.Name, Quota: b.Quota, Versioning: b.Versioning, Limit: b.Limit}
	for i := range b.Lifecycle {
		if !b.Lifecycle[i].Disabled {
			u.Rules++
		}
	}
	switch {
	case c.exact():
		u.Files, u.Bytes, u.Certainty = c.most.Files, c.most.Bytes, wire.Counted
	case c.heard > 0:
		likely := scaled(c.likely, 1/c.heard)
		u.Files, u.Bytes, u.Certainty = likely.Files, likely.Bytes, wire.Estimated
	}
	return u
}
