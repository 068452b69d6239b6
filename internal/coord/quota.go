package coord

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// ErrOverQuota means that a write would take its bucket past its quota. The text around it is for the bucket's users.
var ErrOverQuota = errors.New("the bucket is at its quota")

const (
	// All servers together may admit one part in slack of a quota without measuring the bucket again.
	slack      = 100
	quotaGrace = 20 * time.Millisecond
	maxMeters  = 1 << 17
)

// growth is what a write adds to a bucket.
type growth struct{ files, bytes int64 }

func (g growth) within(room growth) bool {
	return g.files <= max(room.files, 0) && g.bytes <= max(room.bytes, 0)
}

func (g growth) minus(o growth) growth { return growth{g.files - o.files, g.bytes - o.bytes} }

// meter is this server's account of one bucket under one quota.
type meter struct {
	quota   config.Quota
	measure relay[wire.BucketUsage]

	mu        sync.Mutex
	allowance growth
}

// meters holds nothing that cannot be measured again.
type meters struct {
	mu  sync.Mutex
	all map[record.BucketID]*meter
}

func (m *meters) of(b *config.Bucket) *meter {
	m.mu.Lock()
	defer m.mu.Unlock()
	found := m.all[b.ID]
	if found == nil || found.quota != b.Quota {
		if m.all == nil || len(m.all) == maxMeters {
			m.all = map[record.BucketID]*meter{}
		}
		found = &meter{quota: b.Quota}
		m.all[b.ID] = found
	}
	return found
}

func (m *meter) spend(g growth) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	ok := g.within(m.allowance)
	if ok {
		m.allowance = m.allowance.minus(g)
	}
	return ok
}

// renew takes this server's part of the room that is left.
func (m *meter) renew(room growth, servers int) {
	part := func(room, quota int64) int64 {
		if quota == 0 {
			return math.MaxInt64
		}
		return min(room, quota/slack) / int64(servers)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.allowance = growth{part(room.files, m.quota.Files), part(room.bytes, m.quota.Bytes)}
}

func roomIn(u wire.BucketUsage, q config.Quota) growth {
	left := func(used, quota int64) int64 {
		if quota == 0 {
			return math.MaxInt64 / 2
		}
		return quota - used
	}
	return growth{left(u.Files, q.Files), left(u.Bytes, q.Bytes)}
}

func (o *op) measureFor(m *meter) wire.BucketUsage {
	c, id := o.Coordinator, o.key.Bucket
	return m.measure.await(c.Runtime, func() wire.BucketUsage {
		cfg := c.Feed.Current()
		if b := cfg.Bucket(id); b != nil {
			return c.measure(cfg, []*config.Bucket{b}, quotaGrace)[0]
		}
		return wire.BucketUsage{}
	})
}

// checkQuota decides whether a file, upload or part of this size may take the key's place.
// It goes by the owners' counts, which move with the records, so it depends on no control plane and keeps no state
// that a handover or restart could lose.
func (o *op) checkQuota(size int64) error {
	b := o.Feed.Current().Bucket(o.key.Bucket)
	if b == nil || b.Quota == (config.Quota{}) {
		return nil
	}
	m, wanted := o.meters.of(b), growth{1, size}
	if record.IsPart(o.key.Name) {
		wanted.files = 0
	}
	if m.spend(wanted) {
		return nil
	}
	usage := o.measureFor(m)
	if usage.Certainty == wire.Unknown {
		// A read waits for the owners as the write would. If they serve and still cannot count, the quota gives way.
		if _, err := o.Confirmed(o.key, patience); err != nil {
			return err
		}
		if usage = o.measureFor(m); usage.Certainty == wire.Unknown {
			return nil
		}
	}
	room := roomIn(usage, b.Quota)
	m.renew(room.minus(wanted), o.Feed.Current().ServerCount())
	if wanted.within(room) {
		return nil
	}
	present, err := o.Confirmed(o.key, patience)
	if err != nil {
		return err
	}
	if present.Live {
		wanted = wanted.minus(growth{1, present.Size})
	}
	switch {
	case wanted.within(room):
		return nil
	case wanted.files > max(room.files, 0):
		return fmt.Errorf("%w: it holds %d files, and may hold %d", ErrOverQuota, usage.Files, b.Quota.Files)
	}
	return fmt.Errorf("%w: it holds %d bytes, this write adds %d, and it may hold %d", ErrOverQuota, usage.Bytes, wanted.bytes, b.Quota.Bytes)
}
