package meter

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

const (
	// roundEvery is how often counts are handed on, and so how much a crash of their server loses.
	roundEvery = 5 * time.Second
	// storesPerRound keeps 40,000 busy buckets from costing 60 servers more than 300 writes a second.
	storesPerRound = 25
	askTimeout     = time.Second
	// leaveTimeout is how long a server that stops waits to hand its counts on.
	leaveTimeout = 250 * time.Millisecond
)

// Options connect a Service to its server.
type Options struct {
	Records *coord.Coordinator
	Tasks   *env.Group
	// Refund gives back what a call has been charged twice.
	Refund func(record.BucketID, config.Limit)
}

// Service is one server's part in meters. It is safe for concurrent use.
type Service struct {
	Options
	rt      env.Runtime
	peers   *peers.Peers
	storing atomic.Bool

	mu sync.Mutex
	// own is what this boot has served, and grown has the buckets of which some is not yet pending.
	own   map[record.BucketID]record.Totals
	grown map[record.BucketID]bool
	// pending has the counts, of any server, that this one has yet to hand on or store.
	pending  map[record.BucketID]*backlog
	running  bool
	attempts attempts
}

type backlog struct {
	counts []record.BootCount // one for each boot
	since  time.Duration
}

// New returns a Service, which does nothing until it has something to count.
func New(o Options) *Service {
	return &Service{
		Options: o, rt: o.Records.Runtime, peers: o.Records.Peers,
		own: map[record.BucketID]record.Totals{}, grown: map[record.BucketID]bool{}, pending: map[record.BucketID]*backlog{},
	}
}

// Register adds the handler of the requests about meters.
func (s *Service) Register(m *wire.Mux) {
	m.On(wire.KindMeter, func(req *wire.Request) *wire.Reply {
		s.Keep(req.Meter.Keep)
		if a := req.Meter.Count; a != nil {
			s.count(*a)
		}
		return &wire.Reply{Meter: &wire.MeterReply{Counts: s.countsOf(req.Meter.Gather), Shown: s.show(req.Meter.Show)}}
	})
}

// Keep takes counts that are to be stored.
func (s *Service) Keep(counts []wire.BucketCount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range counts {
		s.keep(c)
	}
}

func (s *Service) keep(c wire.BucketCount) {
	b := s.pending[c.Bucket]
	if b == nil {
		b = &backlog{since: s.rt.Elapsed()}
		s.pending[c.Bucket] = b
	}
	sameBoot := func(o record.BootCount) bool { return o.Server == c.Count.Server && o.Boot == c.Count.Boot }
	if i := slices.IndexFunc(b.counts, sameBoot); i >= 0 {
		b.counts[i].Totals = b.counts[i].Totals.Max(c.Count.Totals)
	} else {
		b.counts = append(b.counts, c.Count)
	}
	s.start()
}

func (s *Service) ownCount(id record.BucketID) wire.BucketCount {
	count := record.BootCount{Server: uint32(s.peers.Self), Boot: uint64(s.peers.Boot), Totals: s.own[id]}
	return wire.BucketCount{Bucket: id, Count: count}
}

func (s *Service) appendPending(to []wire.BucketCount, id record.BucketID) []wire.BucketCount {
	if b := s.pending[id]; b != nil {
		for _, c := range b.counts {
			to = append(to, wire.BucketCount{Bucket: id, Count: c})
		}
	}
	return to
}

func (s *Service) countsOf(buckets []record.BucketID) (counts []wire.BucketCount) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range buckets {
		counts = s.appendPending(counts, id)
		if _, served := s.own[id]; served {
			counts = append(counts, s.ownCount(id))
		}
	}
	return counts
}

// start has rounds run for as long as anything is not stored. The caller holds the lock.
func (s *Service) start() {
	if s.running {
		return
	}
	s.running = true
	s.Tasks.Go(func() {
		for more := true; more && s.Tasks.Sleep(roundEvery); {
			s.round()
			s.mu.Lock()
			more = len(s.grown)+len(s.pending) > 0
			s.running = more
			s.mu.Unlock()
		}
	})
}

func (s *Service) round() {
	most := storesPerRound
	if s.storing.Load() {
		most = 0
	} else if s.Records.Config().Server(s.peers.Self).Leaves != 0 {
		most = math.MaxInt // its disk is about to be thrown away
	}
	due := s.takeDue(0, most)
	if here := due[s.peers.Self]; here != nil {
		s.Keep(here) // at the end of the line, until they are stored
		s.storing.Store(true)
		s.rt.Go(func() { s.storeAll(here) }) // it may wait long for owners, and must not hold up a round or a stop
	}
	delete(due, s.peers.Self)
	s.handOn(due, askTimeout)
}

func (s *Service) storeAll(counts []wire.BucketCount) {
	defer s.storing.Store(false)
	byBucket := countsByBucket(counts)
	env.Each(s.rt, slices.Sorted(maps.Keys(byBucket)), storers, func(id record.BucketID) {
		if s.Tasks.Stopped() || s.store(id, byBucket[id], func(record.Totals) {}) != nil {
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if b := s.pending[id]; b != nil {
			b.counts = slices.DeleteFunc(b.counts, func(c record.BootCount) bool {
				return slices.Contains(byBucket[id], wire.BucketCount{Bucket: id, Count: c})
			})
			if len(b.counts) == 0 {
				delete(s.pending, id)
			}
		}
	})
}

// takeDue takes counts out of pending, by the server that is to store them. Of those for this server it takes
// the buckets that have waited longest.
func (s *Service) takeDue(avoid config.ServerID, mostHere int) map[config.ServerID][]wire.BucketCount {
	s.mu.Lock()
	defer s.mu.Unlock()
	cfg, due := s.Records.Config(), map[config.ServerID][]wire.BucketCount{}
	for id := range s.grown {
		s.keep(s.ownCount(id))
	}
	clear(s.grown)
	maps.DeleteFunc(s.own, func(id record.BucketID, _ record.Totals) bool { return cfg.Bucket(id) == nil })
	oldestFirst := func(a, b record.BucketID) int {
		return cmp.Or(cmp.Compare(s.pending[a].since, s.pending[b].since), cmp.Compare(a, b))
	}
	for _, id := range slices.SortedFunc(maps.Keys(s.pending), oldestFirst) {
		if route := cfg.RouteOf(record.MetersKey(id)); route != nil {
			keeper := s.keeperOf(route, avoid)
			if keeper == s.peers.Self {
				mostHere--
				if mostHere < 0 {
					continue
				}
			}
			due[keeper] = s.appendPending(due[keeper], id)
		} else if id > cfg.LastBucket {
			continue // this server has yet to hear of it
		}
		delete(s.pending, id)
	}
	return due
}

// keeperOf picks one server for all to use, so that a bucket costs one write and not one for each. Any would be safe.
func (s *Service) keeperOf(r *config.Route, avoid config.ServerID) config.ServerID {
	owners := r.Last().Owners
	for i := range owners {
		if id := owners[(int(r.Span.Bucket)+i)%len(owners)]; id != avoid && !s.failing(id) {
			return id
		}
	}
	return s.peers.Self
}

func (s *Service) failing(id config.ServerID) bool { return s.peers.Health(id, wire.Anything).Failing }

// handOn keeps what a server does not confirm.
func (s *Service) handOn(due map[config.ServerID][]wire.BucketCount, timeout time.Duration) {
	requests := map[config.ServerID]wire.Request{}
	for id, counts := range due {
		requests[id] = wire.Request{Meter: &wire.Meter{Keep: counts}}
	}
	replies := s.peers.SendEach(requests, timeout)(nil)
	for id, counts := range due {
		if reply := replies[id]; reply == nil || reply.Status != wire.OK {
			s.Keep(counts)
		}
	}
}

// Leave is for a server whose tasks have stopped. It hands on what is not stored, in case the server never returns.
// It also returns that for the next boot to Keep, in case the others are stopping too.
func (s *Service) Leave() (unstored []wire.BucketCount) {
	due := s.takeDue(s.peers.Self, math.MaxInt)
	for _, id := range slices.Sorted(maps.Keys(due)) {
		unstored = append(unstored, due[id]...)
	}
	delete(due, s.peers.Self)
	s.handOn(due, leaveTimeout)
	return unstored
}
