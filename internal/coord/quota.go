package coord

import (
	"fmt"
	"math"
	"sync"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

const (
	// All servers together may admit one part in slack of a quota without measuring the bucket again.
	slack      = 100
	quotaGrace = 20 * time.Millisecond
	// splitGrace is longer, since a split bucket's count needs every owner, and each may first wait for a sync or two.
	splitGrace = 100 * time.Millisecond
	// doubtFor is how long a write whose fate depends on which owner is right waits for them to agree.
	doubtFor  = 2 * time.Second
	maxMeters = 1 << 17
)

// growth is what a write adds to a bucket, or the room for that.
type growth struct{ files, bytes int64 }

func (g growth) within(room growth) bool {
	return g.files <= max(room.files, 0) && g.bytes <= max(room.bytes, 0)
}

func (g growth) plus(o growth) growth  { return growth{g.files + o.files, g.bytes + o.bytes} }
func (g growth) minus(o growth) growth { return growth{g.files - o.files, g.bytes - o.bytes} }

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

// meter is this server's account of one bucket under one quota.
type meter struct {
	quota   config.Quota
	measure relay[measurement]

	mu        sync.Mutex
	allowance growth
	// Running totals of this server's writes. Any that had not ended when a measurement began may be missing from it.
	admitted, ended growth
}

type measurement struct {
	usage
	ended   growth
	servers int64
}

func (m *meter) room(seen measurement) growth {
	left := func(used, quota int64) int64 {
		if quota == 0 {
			return math.MaxInt64 / 2
		}
		return quota - used
	}
	return growth{left(seen.Files, m.quota.Files), left(seen.Bytes, m.quota.Bytes)}
}

// spend admits a write out of the allowance.
func (m *meter) spend(g growth) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	ok := g.within(m.allowance)
	if ok {
		m.allowance, m.admitted = m.allowance.minus(g), m.admitted.plus(g)
	}
	return ok
}

// admit admits a write by a measurement, and makes this server's part of the room that is left its allowance.
func (m *meter) admit(g growth, seen measurement) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	room := m.room(seen).minus(seen.doubt).minus(m.admitted.minus(seen.ended))
	ok := g.within(room)
	if ok {
		room, m.admitted = room.minus(g), m.admitted.plus(g)
	}
	part := func(room, quota int64) int64 {
		if quota == 0 {
			return room
		}
		return min(room, quota/slack) / seen.servers
	}
	m.allowance = growth{part(room.files, m.quota.Files), part(room.bytes, m.quota.Bytes)}
	return ok
}

// charge is the room that a write holds until it ends. The zero charge holds none.
type charge struct {
	meter *meter
	growth
}

func (c charge) end() {
	if m := c.meter; m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.ended = m.ended.plus(c.growth)
	}
}

func (c *Coordinator) measureFor(m *meter, id record.BucketID) measurement {
	return m.measure.await(c.Runtime, func() measurement {
		cfg := c.Feed.Current()
		m.mu.Lock()
		seen := measurement{ended: m.ended, servers: int64(cfg.ServerCount())}
		m.mu.Unlock()
		if b := cfg.Bucket(id); b != nil {
			grace := quotaGrace
			if len(b.Routes) > 1 {
				grace = splitGrace
			}
			seen.usage = c.measure(cfg, []*config.Bucket{b}, grace)[0]
		}
		return seen
	})
}

// takeRoom holds the write to its bucket's quota. It goes by the owners' counts, which move with the records,
// so it depends on no control plane and keeps no state that a handover or restart could lose.
func (w *writer) takeRoom() (charge, error) {
	// Neither a delete, nor a Complete, nor a change to an upload's record adds anything.
	if w.Body == nil || w.If != nil && record.Internal(w.key.Name) {
		return charge{}, nil
	}
	b := w.Feed.Current().Bucket(w.key.Bucket)
	if b == nil || b.Quota == (config.Quota{}) {
		return charge{}, nil
	}
	c := charge{w.meters.of(b), growth{1, w.Size}}
	if record.IsPart(w.key.Name) {
		c.files = 0
	}
	if c.meter.spend(c.growth) {
		return c, nil
	}
	defer w.progressed()
	return w.measureRoom(c)
}

func (w *writer) measureRoom(c charge) (charge, error) {
	m := c.meter
	seen := w.measureFor(m, w.key.Bucket)
	if seen.Certainty != wire.Unknown && m.admit(c.growth, seen) {
		return c, nil
	}
	// Only the difference counts. If no owner has answered, this read also waits for them, as the write would.
	present, err := w.Confirmed(w.key, patience)
	if err != nil {
		return charge{}, err
	}
	if present.Live {
		c.growth = growth{0, max(c.bytes-present.Size, 0)}
	}
	if seen.Certainty == wire.Unknown {
		seen = w.measureFor(m, w.key.Bucket)
	}
	w.progressed()
	for began := w.Runtime.Elapsed(); seen.Certainty != wire.Unknown; seen = w.measureFor(m, w.key.Bucket) {
		if w.Runtime.Elapsed()-began > doubtFor {
			seen.doubt = growth{}
		}
		switch room := m.room(seen).plus(seen.doubt); {
		case m.admit(c.growth, seen):
			return c, nil
		case c.files > max(room.files, 0):
			return charge{}, fmt.Errorf("%w: it holds %d files, and may hold %d", ErrOverQuota, seen.Files, m.quota.Files)
		case !c.within(room):
			return charge{}, fmt.Errorf("%w: it holds %d bytes, this write adds %d, and it may hold %d", ErrOverQuota, seen.Bytes, c.bytes, m.quota.Bytes)
		case w.expired():
			return charge{}, fmt.Errorf("%w: other writes hold the rest of the quota", ErrUnavailable)
		}
		env.Sleep(w.Runtime, quotaGrace) // the writes that are in the way may fail, may have been counted twice, or may have yet to reach an owner
	}
	return charge{}, nil // the owners serve but cannot count, so the quota gives way
}
