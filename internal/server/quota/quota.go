package quota

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// All servers together may admit one part in slack of a quota without asking anyone.
	slack      = 100
	quotaGrace = 20 * time.Millisecond
	// splitGrace is longer, since a split bucket's count needs every owner, and each may first wait for a sync or two.
	splitGrace = 100 * time.Millisecond
	// doubtFor is how long a write whose fate depends on which owner is right waits for them to agree.
	doubtFor  = 2 * time.Second
	maxMeters = 1 << 17

	// A record takes space however small its file or part is. So a quota of bytes allows one record
	// for each bytesPerRecord of them, and at least leastRecords.
	bytesPerRecord = 256
	leastRecords   = 100
)

// ErrOverQuota means that a write would take its bucket past its quota. The text around it is for the bucket's users.
var ErrOverQuota = errors.New("the bucket is at its quota")

// Service is one server's part in quotas. Its methods block, and are safe for concurrent use.
type Service struct {
	records *coord.Coordinator
	rt      env.Runtime
	peers   *peers.Peers
	meters  meters
}

// New returns a Service.
func New(records *coord.Coordinator) *Service {
	return &Service{records: records, rt: records.Runtime, peers: records.Peers}
}

// growth is what a write adds to a bucket, or the room for that. Files and parts both count as records.
type growth struct{ files, bytes, records int64 }

func (g growth) within(room growth) bool {
	return g.files <= max(room.files, 0) && g.bytes <= max(room.bytes, 0) && g.records <= max(room.records, 0)
}

// fitsWhere reports whether g fits in each of the ways in which some write makes the bucket grow.
func (g growth) fitsWhere(grown, room growth) bool {
	return (grown.files == 0 || g.files <= room.files) && (grown.bytes == 0 || g.bytes <= room.bytes) && (grown.records == 0 || g.records <= room.records)
}

func (g growth) plus(o growth) growth {
	return growth{g.files + o.files, g.bytes + o.bytes, g.records + o.records}
}

func (g growth) orMore(o growth) growth {
	return growth{max(g.files, o.files), max(g.bytes, o.bytes), max(g.records, o.records)}
}

func (g growth) minus(o growth) growth {
	return growth{g.files - o.files, g.bytes - o.bytes, g.records - o.records}
}

func limitOf(q config.Quota) growth {
	const none = math.MaxInt64 / 2
	bytes := cmp.Or(q.Bytes, none)
	return growth{cmp.Or(q.Files, none), bytes, max(bytes/bytesPerRecord, leastRecords)}
}

// meters holds nothing that cannot be measured, or claimed, again.
type meters struct {
	claims claimTable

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
	measure env.Relay[measurement]

	mu sync.Mutex
	// allowance is what this server may admit without a claim or a count. It is part of lastRoom.
	allowance, lastRoom growth
	// Running totals of the writes that the allowance has admitted. Any that had not ended when a measurement began
	// may be missing from it.
	spent, ended growth
}

type measurement struct {
	usage
	ended   growth
	servers int64
	// outwaited is doubt that no longer holds a write up. It still rules out a refusal, which clients take for final.
	outwaited growth
}

func (m measurement) usable() bool { return m.Certainty != wire.Unknown && !m.lacksRoute }

func (m *meter) room(seen measurement) growth {
	return limitOf(m.quota).minus(growth{seen.Files, seen.Bytes, seen.Files + seen.parts})
}

// spend admits a write out of the allowance.
func (m *meter) spend(g growth) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	ok := g.within(m.allowance)
	if ok {
		m.allowance, m.spent = m.allowance.minus(g), m.spent.plus(g)
	}
	return ok
}

func (m *meter) end(g growth) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended = m.ended.plus(g)
}

func (m *meter) allows(g growth) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return g.within(m.allowance)
}

func (m *meter) likelyFits(g growth) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return g.within(m.lastRoom)
}

// admit decides on a write that has made its claim, by a measurement that began after that.
// It makes this server's part of the room that is left its allowance.
//
// Any file that a rival replaces may have been deleted just before the count, so rivals count at their most. A write that adds
// nothing has to fit too if a rival adds something, since that rival may not have heard of it.
func (m *meter) admit(own, others demand, seen measurement) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	uncounted := m.spent.minus(seen.ended)
	g, rivals := own.adds, others.most
	room := m.room(seen).minus(seen.doubt.orMore(seen.unseen)).minus(seen.guessed).minus(rivals)
	ok := g.fitsWhere(own.adds.plus(others.adds), room.minus(uncounted))
	if ok {
		room = room.minus(g)
	}
	part := func(room, limit int64) int64 { return min(room, limit/slack) / seen.servers }
	limit := limitOf(m.quota)
	share := growth{part(room.files, limit.files), part(room.bytes, limit.bytes), part(room.records, limit.records)}
	m.allowance, m.lastRoom = share.minus(uncounted), room
	return ok
}

// refusal says why a write does not fit beside what is stored, however the writes under way end. It is nil if it may fit.
func (m *meter) refusal(g growth, seen measurement) error {
	room, limit := m.room(seen).plus(seen.doubt).plus(seen.outwaited).plus(seen.guessed), limitOf(m.quota)
	switch {
	case g.within(room), seen.behind:
		return nil
	case g.files > max(room.files, 0):
		return fmt.Errorf("%w: it holds %d files, and may hold %d", ErrOverQuota, seen.Files, limit.files)
	case g.records > max(room.records, 0):
		return fmt.Errorf("%w: it holds %d files and parts, and a quota of %d bytes allows %d",
			ErrOverQuota, seen.Files+seen.parts, limit.bytes, limit.records)
	case room.bytes <= 0:
		return fmt.Errorf("%w: it holds %d bytes, and may hold %d", ErrOverQuota, seen.Bytes, limit.bytes)
	}
	return fmt.Errorf("%w: it holds %d bytes, this write adds %d, and it may hold %d", ErrOverQuota, seen.Bytes, g.bytes, limit.bytes)
}

func (s *Service) measureFor(m *meter, id record.BucketID) measurement {
	return m.measure.Await(s.rt, func() measurement {
		cfg := s.records.Config()
		m.mu.Lock()
		seen := measurement{ended: m.ended, servers: int64(cfg.ServerCount())}
		m.mu.Unlock()
		if b := cfg.Bucket(id); b != nil {
			grace := quotaGrace
			if len(b.Routes) > 1 {
				grace = splitGrace
			}
			seen.usage = s.measure(cfg, []*config.Bucket{b}, grace)[0]
		}
		return seen
	})
}

// quota is one write's dealings with its bucket's quota.
type quota struct {
	*Service
	key  record.Key
	size int64
}

// metered returns the meter of the write's bucket, or nil if that has no quota, and the most that the write adds.
func (w quota) metered() (*meter, growth) {
	b := w.records.Config().Bucket(w.key.Bucket)
	if b == nil || b.Quota == (config.Quota{}) {
		return nil, growth{}
	}
	g := growth{files: 1, bytes: max(w.size, 1), records: 1} // a full bucket takes no empty file either
	if record.IsPart(w.key.Name) {
		g.files = 0
	}
	return w.meters.of(b), g
}

// Check fails if a file or a part could not fit now. It takes no room.
func (s *Service) Check(k record.Key, size int64) error {
	w := quota{s, k, size}
	m, g := w.metered()
	if m == nil || m.allows(g) {
		return nil
	}
	_, err := w.addition(m, g, w.measureFor(m, w.key.Bucket))
	return err
}

// addition returns what the write adds beyond the file that it replaces, or an error if that cannot fit.
func (w quota) addition(m *meter, most growth, seen measurement) (growth, error) {
	g, err := w.beyondPresent(most)
	if err != nil || !seen.usable() {
		return g, err
	}
	return g, m.refusal(g, seen)
}

func (w quota) beyondPresent(most growth) (growth, error) {
	// If no owner has answered, this read also waits for them, as the write would.
	present, err := w.records.Confirmed(w.key, coord.Patience)
	if present.Live {
		return growth{bytes: max(w.size-present.Size, 0)}, err
	}
	return most, err
}
