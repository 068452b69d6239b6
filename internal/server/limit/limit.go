package limit

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// untold is how many seconds of a limit all servers together may spend before their news is urgent.
	untold = 0.5
	// sweepEvery is how often what is known of idle buckets is dropped.
	sweepEvery = 5 * time.Second
)

// Options connect a Service to its server. None of the functions may block.
type Options struct {
	Runtime env.Runtime
	Tasks   *env.Group
	Self    config.ServerID
	Config  func() *config.Config
	// Failing reports whether a server has stopped answering this one.
	Failing func(config.ServerID) bool
	// Send may lose the news, and may be given this server.
	Send func(to config.ServerID, news *wire.Limit)
}

// Service is one server's part in limits. Its methods never block, and are safe for concurrent use.
type Service struct {
	Options
	bank bank

	mu    sync.Mutex
	gates map[wire.Gate]*gate
	// joined counts the flows that Join has returned, until they end.
	joined map[record.BucketID]int
	// untold has the gates with news, by shard.
	untold  [shards][]*gate
	urgent  [shards]bool
	telling pump
	swept   time.Duration
}

// gate is one limit of one bucket, as this server keeps it.
type gate struct {
	// own has this server's spending alone. It bounds that whatever becomes of the banker.
	own    balance
	news   wire.Spent
	listed bool // in Service.untold

	ration wire.Ration
	until  time.Duration // the end of the ration
	// turn rises by the ration's Pass with each who asks, and one passes as it reaches 1. That is more even than a die.
	turn float32
}

// New returns a Service, which does nothing until a bucket with a limit is used.
func New(o Options) *Service {
	s := &Service{Options: o, gates: map[wire.Gate]*gate{}, joined: map[record.BucketID]int{}}
	s.telling = pump{Options: &s.Options, round: s.tell}
	s.bank.open(&s.Options)
	return s
}

// Refusal is the error of a call that is past a limit. Its text is for the bucket's users.
type Refusal struct {
	Limit      string // "calls" or "bytes"
	Rate       int64
	RetryAfter time.Duration
}

func (r *Refusal) Error() string {
	return fmt.Sprintf("the bucket is past its limit of %d %s a second", r.Rate, r.Limit)
}

// Kind picks one of a bucket's limits.
type Kind bool

// The kinds.
const (
	Calls Kind = false
	Bytes Kind = true
)

func (k Kind) String() string {
	if k == Bytes {
		return "bytes"
	}
	return "calls"
}

// rateIn returns zero for no limit. The bucket may be nil.
func (k Kind) rateIn(b *config.Bucket) int64 {
	switch {
	case b == nil:
		return 0
	case k == Bytes:
		return b.Limit.Bytes
	}
	return b.Limit.Calls
}

func rateOf(cfg *config.Config, g wire.Gate) float64 {
	return float64(Kind(g.Bytes).rateIn(cfg.Bucket(g.Bucket)))
}

// Ask decides whether a call may begin. It returns a *Refusal or nil, and charges nothing.
func (s *Service) Ask(b *config.Bucket, k Kind) error {
	return s.at(b, k, func(g *gate, rate float64) (passes bool) {
		g.news.Asked++
		s.note(g, tick)
		if g.own.seconds(rate) <= -overdraft {
			return false
		}
		g.turn += g.ration.Pass
		if g.turn < 1 {
			return false
		}
		g.turn--
		g.news.Passed++
		return true
	})
}

// Recheck is Ask for a further request of a call that has passed.
func (s *Service) Recheck(b *config.Bucket, k Kind) error {
	return s.at(b, k, func(g *gate, rate float64) bool { return g.debt(rate) < deepDebt })
}

// AskSpare is Ask for a request that may be of no use. It is refused whenever calls are.
func (s *Service) AskSpare(b *config.Bucket, k Kind) error {
	return s.at(b, k, func(g *gate, rate float64) bool { return g.ration.Pass == 1 && g.own.seconds(rate) > 0 })
}

// Charge spends calls or bytes, if need be on credit. An amount below zero is a refund.
func (s *Service) Charge(b *config.Bucket, k Kind, amount int64) {
	if amount == 0 {
		return
	}
	_ = s.at(b, k, func(g *gate, rate float64) bool {
		g.own.spend(g.own.at, rate, float64(amount))
		g.news.Amount += float32(amount)
		switch {
		case float64(g.news.Amount) < untold*rate/float64(s.Config().ServerCount()):
			s.note(g, tick)
		case g.news.Passed < 2: // every call of a bucket with a low limit is such news
			s.note(g, soon)
		default:
			s.note(g, atOnce)
		}
		return true
	})
}

func (g *gate) debt(rate float64) float64 { return max(float64(g.ration.Debt), -g.own.seconds(rate)) }

// at brings a gate up to date, if the bucket has that limit, and returns a Refusal unless passes reports true.
func (s *Service) at(b *config.Bucket, k Kind, passes func(g *gate, rate float64) bool) error {
	limit := k.rateIn(b)
	if limit == 0 {
		return nil
	}
	rate := float64(limit)
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.Runtime.Elapsed()
	g := s.gate(wire.Gate{Bucket: b.ID, Bytes: bool(k)})
	g.own.spend(now, rate, 0)
	if now >= g.until {
		g.ration = wire.Ration{Pass: 1}
	}
	if passes(g, rate) {
		return nil
	}
	const year = 365 * 24 * 3600
	wait := time.Duration(min(g.debt(rate)+1/rate, year) * float64(time.Second))
	return &Refusal{Limit: k.String(), Rate: limit, RetryAfter: max(wait, tick)}
}

func (s *Service) gate(name wire.Gate) *gate {
	g := s.gates[name]
	if g == nil {
		// Servers that all began at the same turn would all let a call pass at the same time.
		g = &gate{news: wire.Spent{Gate: name}, turn: float32(s.Runtime.Uint64()>>40) / (1 << 24)}
		s.gates[name] = g
	}
	return g
}

func (s *Service) note(g *gate, gap time.Duration) {
	shard := g.news.Gate.Bucket % shards
	if !g.listed {
		g.listed, s.untold[shard] = true, append(s.untold[shard], g)
	}
	s.urgent[shard] = s.urgent[shard] || gap < tick
	s.telling.wake(gap)
}

// tell sends the bankers the news.
func (s *Service) tell(all bool) (rest time.Duration) {
	var news [shards][]wire.Spent
	s.mu.Lock()
	for shard, gates := range s.untold {
		if !all && !s.urgent[shard] {
			continue
		}
		for _, g := range gates {
			news[shard] = append(news[shard], g.news)
			g.news, g.listed = wire.Spent{Gate: g.news.Gate}, false
		}
		s.untold[shard], s.urgent[shard] = nil, false
	}
	s.sweep()
	if len(s.gates) > 0 {
		rest = tick
	}
	s.mu.Unlock()
	for shard, spent := range news {
		if spent != nil {
			s.Send(s.bankerOf(shard), &wire.Limit{Spent: spent})
		}
	}
	return rest
}

func (s *Service) sweep() {
	now, cfg := s.Runtime.Elapsed(), s.Config()
	if now-s.swept < sweepEvery {
		return
	}
	s.swept = now
	maps.DeleteFunc(s.gates, func(name wire.Gate, g *gate) bool {
		rate := rateOf(cfg, name)
		g.own.spend(now, rate, 0)
		return !g.listed && (rate == 0 || g.own.used == 0 && now >= g.until)
	})
}

// Hear takes another server's news, or this one's.
func (s *Service) Hear(news *wire.Limit) {
	if len(news.Rations) == 0 {
		s.bank.take(news.Spent)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	until := s.Runtime.Elapsed() + news.For
	for _, r := range news.Rations {
		g := s.gate(r.Gate)
		g.ration, g.until = r, until
	}
	s.telling.wake(tick) // to sweep
}
