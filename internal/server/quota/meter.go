package quota

import (
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/sys/env"
)

const (
	// A hold's ceiling lies headroom ahead of the cluster's time, and is raised while its write goes on.
	// Others settle the hold once the ceiling is overdue behind. These times decide only who waits, and no answer.
	headroom = 2 * time.Second
	overdue  = time.Second
	// upkeepEvery is how often a server stores the ends of its holds, and their raised ceilings.
	upkeepEvery  = 200 * time.Millisecond
	storeTimeout = 5 * time.Second
	// maxHolds bounds a server's holds in one bucket, and so the size of its record.
	maxHolds = 512
	// One reading settles or confirms up to maxSettled keys, settlers at a time.
	maxSettled = 256
	settlers   = 16
)

// meter is this server's account of one bucket under one quota. It is the only writer of one record of Holds.
type meter struct {
	*Service
	key   record.Key
	limit weight

	storing  env.Relay[stored]
	reading  env.Relay[*meterReading]
	settling env.Relay[struct{}]
	renewer  coord.Renewer

	mu      sync.Mutex
	entries map[uint64]entry
	// stale is set while the record is known to be behind the entries, and kept while a task sees to that.
	stale, kept bool
	// allowance is what this server may admit without a hold or a count, under windows that were fixed by
	// allowedUnder.
	allowance    weight
	allowedUnder config.Version
	// share is the most that the allowance may be, or has been for writes that can still turn up. It was last on
	// offer under sharedUnder.
	share       weight
	sharedUnder config.Version
	// wantsAll has the next count compare every owner.
	wantsAll bool
	// lastRoom is what the last count left. It only spares writes a step.
	lastRoom weight
	// These are running totals of the writes that the allowance has admitted.
	spent, ended weight
}

// entry is one write that a meter knows of.
type entry struct {
	record.Hold
	state entryState
}

type entryState uint8

const (
	asking  entryState = iota // it holds no room, and only wants its key weighed
	holding                   // its write is under way
	left                      // its record may be on its way, and nobody here will learn the outcome
)

// stored is the outcome of writing a meter's record.
type stored struct {
	config config.Version
	share  weight
	err    error
}

// meterReading is a reading that several writes share, and none changes.
type meterReading struct {
	reading
	// ended is the meter's as the reading began. Any other write that the allowance has admitted may be missing.
	ended weight
	// newest is the highest version of the config that an owner has named.
	newest config.Version
	// ofAll says that the count compared every owner that answered, and not only the quickest quorum.
	ofAll bool
	// floors must rise before the shares in extra end.
	floors []config.Progress
}

func newMeter(s *Service, b *config.Bucket) *meter {
	key, limit := record.Key{Bucket: b.ID, Name: record.HoldsBy(s.rt.Uint64())}, limitOf(b.Quota)
	return &meter{Service: s, key: key, limit: limit, lastRoom: limit, entries: map[uint64]entry{}}
}

// spend admits a write out of the allowance, if its route's last window was fixed early enough.
func (m *meter) spend(w weight, fixedAt config.Version) (under config.Version, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ok = fixedAt <= m.allowedUnder && fits(w, m.allowance, w); ok {
		m.allowance, m.spent = m.allowance.Minus(w), m.spent.Plus(w)
	}
	return m.allowedUnder, ok
}

func (m *meter) end(spent weight) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.ended = m.ended.Plus(spent)
}

func (m *meter) likelyFits(w weight) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return fits(w, m.lastRoom, w)
}

// set adds or replaces an entry. It reports false, and does nothing, if that would make too many holds.
func (m *meter) set(e entry) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	was := m.entries[e.ID].state
	if was == asking && e.state != asking && len(m.entries) >= maxHolds && len(m.holds()) >= maxHolds {
		return false
	}
	m.entries[e.ID] = e
	if was != asking || e.state != asking {
		m.changed()
	}
	return true
}

func (m *meter) drop(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.entries[id].state != asking {
		m.changed()
	}
	delete(m.entries, id)
}

// holds returns the entries that hold room. The caller holds the lock.
func (m *meter) holds() (all []record.Hold) {
	for _, id := range slices.Sorted(maps.Keys(m.entries)) {
		if e := m.entries[id]; e.state != asking {
			all = append(all, e.Hold)
		}
	}
	return all
}

// changed has the record stored soon. The caller holds the lock.
func (m *meter) changed() {
	m.stale = true
	if !m.kept {
		m.kept = true
		m.rt.Go(m.keepUp)
	}
}

// keepUp runs while a write holds room. If storing fails, the record holds too much, and other servers settle that.
func (m *meter) keepUp() {
	for more := true; more; {
		env.Sleep(m.rt, upkeepEvery)
		var stale bool
		if stale, more = m.raiseCeilings(); stale {
			m.storing.Await(m.rt, m.store)
		}
	}
}

// raiseCeilings keeps others from settling the writes that are under way. It lets no write use a higher ballot.
func (m *meter) raiseCeilings() (stale, more bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kept = m.stale
	for id, e := range m.entries {
		if e.state != holding {
			continue
		}
		m.kept = true
		if e.Ceiling.Counter < m.counterIn(headroom/2) {
			e.Ceiling.Counter = m.counterIn(headroom)
			m.entries[id], m.stale = e, true
		}
	}
	return m.stale, m.kept
}

// counterIn returns the counter that ballots will usually have after a time.
func (s *Service) counterIn(d time.Duration) uint64 { return uint64(s.records.Now().Add(d).UnixNano()) }

func (m *meter) store() stored {
	m.mu.Lock()
	cfg := m.records.Config()
	share := shareOf(m.limit, cfg.ServerCount())
	if share == m.share.Max(share) || m.sharedUnder < cfg.LowestFloor(m.key.Bucket) {
		m.share, m.sharedUnder = share, cfg.Version
	}
	m.stale = false
	holds := record.Holds{Writes: m.holds(), Share: m.share, Limit: m.limit, Config: uint64(cfg.Version)}
	m.mu.Unlock()
	value, err := holds.Record()
	if err == nil {
		_, err = m.records.Put(coord.ByID(m.key), coord.Write{Value: value})
	}
	return stored{cfg.Version, share, err}
}

// read reads the holds, and then counts. It returns nil if the holds cannot be read.
func (m *meter) read() *meterReading {
	r := &meterReading{reading: reading{limit: m.limit}}
	census := &census{Service: m.Service, buckets: []record.BucketID{m.key.Bucket}}
	m.mu.Lock()
	r.holds, r.ended = m.holds(), m.ended
	r.ofAll, census.ofAll, m.wantsAll = m.wantsAll, m.wantsAll, false
	var writes []record.Hold
	for _, e := range m.entries {
		if e.state == asking {
			writes = append(writes, e.Hold)
		}
	}
	m.mu.Unlock()
	if err := m.readOthers(r); err != nil {
		return nil
	}
	cfg := m.records.Config()
	m.dropSpent(r, func(h record.Hold) bool {
		route := cfg.RouteOf(record.Key{Bucket: m.key.Bucket, Name: h.Name})
		return route != nil && route.Windows[0].FixedAt > config.Version(h.Config)
	})
	needed := r.extra.Plus(divided(m.limit, margin))
	for _, h := range slices.Concat(writes, r.holds) {
		needed, census.names = needed.Plus(whole(h.Name, h.Size)), append(census.names, h.Name)
	}
	slices.Sort(census.names)
	census.suffices = func(c count) bool { return c.bounded && fits(c.most.Plus(needed), m.limit, m.limit) }
	census.take(func(c count) bool { return c.current || census.suffices(c) })
	r.count, r.newest = census.of(m.key.Bucket), census.newest
	m.dropSpent(r, func(h record.Hold) bool { return r.keys[h.Name].spent(h) })
	m.settleOverdue(r.holds)
	return r
}

func (m *meter) readOthers(r *meterReading) error {
	found, err := m.records.Tombstones(m.key, record.HoldsPrefix, storeTimeout)
	var shares weight
	var newest config.Version
	cfg := m.records.Config()
	lowest := cfg.LowestFloor(m.key.Bucket)
	for _, e := range found {
		holds, err := record.HoldsIn(&e.Record)
		if err != nil {
			return err
		}
		if e.Key != m.key {
			r.holds = append(r.holds, holds.Writes...)
		}
		if under := config.Version(holds.Config); holds.Limit == m.limit && under >= lowest {
			shares, newest = shares.Plus(holds.Share).Min(m.limit), max(newest, under)
		}
	}
	// After many restarts the shares can exceed the margin. The rest then comes out of the quota, until floors rise.
	r.extra = shares.Minus(divided(m.limit, margin)).Max(weight{})
	if r.extra != (weight{}) {
		for _, route := range cfg.RoutesIn(record.Span{Bucket: m.key.Bucket, To: math.MaxUint64}) {
			if route.Windows[0].FixedAt <= newest {
				r.floors = append(r.floors, config.Progress{Route: route.ID, Window: route.Floor()})
			}
		}
	}
	return err
}

// hasten sees to what may have kept a reading from deciding on a write.
func (m *meter) hasten(r *meterReading) {
	m.confirm(r.count)
	m.renewer.Ask(m.records, wire.BucketChange{Floors: r.floors, Awaited: true})
}

// await returns a reading that begins after the call. With ofAll, that or the one before compares every owner.
func (m *meter) await(ofAll bool) *meterReading {
	m.mu.Lock()
	m.wantsAll = m.wantsAll || ofAll
	m.mu.Unlock()
	return m.reading.Await(m.rt, m.read)
}

// dropSpent takes the holds under which nothing can land any more out of a reading, and out of this meter.
func (m *meter) dropSpent(r *meterReading, spent func(record.Hold) bool) {
	r.holds = slices.DeleteFunc(r.holds, spent)
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, e := range m.entries {
		if e.state == left && spent(e.Hold) {
			delete(m.entries, id)
			m.changed()
		}
	}
}

// settleOverdue commits the keys of holds that nobody keeps up again, above their ceilings.
// A ceiling that lies far ahead comes from a clock that was wrong.
func (m *meter) settleOverdue(holds []record.Hold) {
	earliest, latest := m.counterIn(-overdue), m.counterIn(coord.Patience)
	due := slices.DeleteFunc(slices.Clone(holds), func(h record.Hold) bool {
		return earliest < h.Ceiling.Counter && (h.Ceiling.Counter < latest || m.isRecent(h))
	})
	if len(due) == 0 {
		return
	}
	m.settling.Start(m.rt, func() (none struct{}) {
		env.Each(m.rt, due[:min(len(due), maxSettled)], settlers, m.settle)
		return none
	})
}

func (m *meter) isRecent(h record.Hold) bool {
	return m.records.Within(coord.Patience, config.Time(h.Since))
}

// settle may fail, since the next reading tries again.
func (m *meter) settle(h record.Hold) {
	key := record.Key{Bucket: m.key.Bucket, Name: h.Name}
	present, err := m.records.Confirmed(key, storeTimeout)
	if err == nil && !present.Ballot.Above(h.Ceiling) {
		err = m.records.Displace(key, h.Ceiling, storeTimeout)
	}
	if err == nil {
		m.dropSpent(new(meterReading), func(own record.Hold) bool { return own == h })
	}
}

// confirm reads the keys whose owners differ in a way that matters, which commits the winner of each.
func (m *meter) confirm(c count) {
	var doubtful []string
	for _, name := range slices.Sorted(maps.Keys(c.keys)) {
		if least, most := c.keys[name].bounds(); least != most && len(doubtful) < maxSettled {
			doubtful = append(doubtful, name)
		}
	}
	if len(doubtful) == 0 {
		return
	}
	m.settling.Start(m.rt, func() (none struct{}) {
		env.Each(m.rt, doubtful, settlers, func(name string) {
			_, _ = m.records.Confirmed(record.Key{Bucket: m.key.Bucket, Name: name}, askTimeout) // as in settle
		})
		return none
	})
}

// judge is reading.judge with this server's own uncounted writes. A write that it admits, and that has
// announced growth of every kind, also renews the allowance. own is what was stored with the write's hold, or
// zero if it has none.
func (m *meter) judge(shared *meterReading, h record.Hold, own stored) (verdict, weight, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, uncounted := shared.reading, m.spent.Minus(shared.ended)
	r.extra = r.extra.Plus(uncounted)
	v, adds, err := r.judge(h, own.config != 0)
	m.lastRoom = weight{}
	if r.bounded {
		m.lastRoom = m.limit.Minus(r.taken(h, everyHold))
	}
	if v == admit && min(h.Adds.Files, h.Adds.Bytes, h.Adds.Records) > 0 {
		part := divided(m.lastRoom.Plus(uncounted), int64(m.records.Config().ServerCount()))
		m.allowance, m.allowedUnder = own.share.Min(part).Minus(uncounted), own.config
	} else if r.current {
		m.allowance = m.allowance.Min(m.limit.Minus(r.most))
	}
	return v, adds, err
}

func (m *meter) allows(w weight) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return fits(w, m.allowance, w)
}
