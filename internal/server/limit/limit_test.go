package limit

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

var seeds = flag.Uint64("seeds", 2, "how many seeds each case of accuracy runs")

const (
	servers = 60
	ms      = time.Millisecond
)

// cluster is sixty Services in fake time. It has no control plane.
type cluster struct {
	*world.World
	config    *config.Config
	processes []*world.Process
	services  []*Service
	// used is what has passed in each tenth of a second.
	used              []float64
	refused           int
	messages, entries int
}

func limitedBuckets(t testing.TB, buckets int, limit config.Limit) *config.Config {
	t.Helper()
	first, second := config.Delta{Format: format.Newest}, config.Delta{}
	for i := range servers {
		first.Boots = append(first.Boots, config.Boot{Name: fmt.Sprint(i)})
	}
	for i := range buckets {
		first.CreateBuckets = append(first.CreateBuckets, config.NewBucket{Name: fmt.Sprint("b", i), Owners: config.Owners{1, 2, 3}})
		second.Options = append(second.Options, config.OptionsChange{Bucket: record.BucketID(i + 1), Options: config.Options{Limit: limit}})
	}
	cfg := new(config.Config)
	for _, d := range []config.Delta{first, second} {
		var err error
		if cfg, _, err = cfg.Apply(d.Encode()); err != nil {
			t.Fatal(err)
		}
	}
	return cfg
}

func newCluster(t *testing.T, seed uint64, cfg *config.Config) *cluster {
	c := &cluster{World: world.New(seed), config: cfg, used: make([]float64, 1000)}
	t.Cleanup(c.Close)
	network := world.NewNetwork(c.World)
	for i := range servers {
		p, failed := c.NewProcess(fmt.Sprint(i+1)), map[config.ServerID]bool{}
		s := New(Options{
			Runtime: p, Tasks: env.NewGroup(p), Self: config.ServerID(i + 1),
			Config: func() *config.Config { return c.config }, Failing: func(id config.ServerID) bool { return failed[id] },
			Send: func(to config.ServerID, news *wire.Limit) {
				c.messages, c.entries = c.messages+1, c.entries+len(news.Spent)+len(news.Rations)
				network.From(p).Send(fmt.Sprint(to), &wire.Request{Limit: news}, time.Second, func(_ *wire.Reply, err error) {
					failed[to] = err != nil
				})
			},
		})
		network.Listen(p, func(req *wire.Request) *wire.Reply {
			s.Hear(req.Limit)
			return &wire.Reply{}
		})
		c.processes, c.services = append(c.processes, p), append(c.services, s)
	}
	return c
}

func (c *cluster) use(amount int64) { c.used[c.Elapsed()/(100*ms)] += float64(amount) }

// offer has calls arrive at random times, at a rate that may change.
func (c *cluster) offer(until time.Duration, rate func() float64, call func()) {
	c.After(time.Duration(-math.Log(1-c.Float64())/rate()*float64(time.Second)), func() {
		if c.Elapsed() < until {
			call()
			c.offer(until, rate, call)
		}
	})
}

func steady(rate float64) func() float64 { return func() float64 { return rate } }

func (c *cluster) call(server int, bucket record.BucketID, cost int64) {
	if p := c.processes[server]; p.Dead() {
		return
	}
	if s, b := c.services[server], c.config.Bucket(bucket); s.Ask(b, Calls) == nil {
		s.Charge(b, Calls, cost)
		c.use(cost)
	} else {
		c.refused++
	}
}

// transfer moves a file as the front end does, over a link of 1 GB/s.
func (c *cluster) transfer(server int, size int64) {
	s, p := c.services[server], c.processes[server]
	if s.Ask(c.config.Bucket(1), Bytes) != nil {
		return
	}
	p.Go(func() { c.move(p, s.Flow(1), size) })
}

func (c *cluster) move(p *world.Process, flow Flow, size int64) {
	defer flow.End()
	for flow.Charged < size {
		n := min(flow.Room(), size-flow.Charged)
		flow.Moved(n)
		c.use(n)
		if n == 0 {
			n = int64(20 * ms)
		}
		env.Sleep(p, time.Duration(n))
	}
}

// movePieces has each of some clients move one piece after another, until it is refused.
func (c *cluster) movePieces(clients int, size int64) {
	const at = 7
	for range clients {
		c.processes[at].Go(func() {
			for {
				flow, joined := c.services[at].Join(c.config.Bucket(1))
				if !joined {
					c.refused++
					return
				}
				c.move(c.processes[at], flow, size)
			}
		})
	}
}

// spans returns the least and the most that has passed in any ten seconds between two times, as shares of the limit.
func (c *cluster) spans(from, to time.Duration, limit float64) (least, most float64) {
	var shares []float64
	for start := from / (100 * ms); start+100 <= to/(100*ms); start++ {
		sum := 0.0
		for _, used := range c.used[start : start+100] {
			sum += used
		}
		shares = append(shares, sum/10/limit)
	}
	return slices.Min(shares), slices.Max(shares)
}

func TestALimitHoldsHoweverCallsAreSpread(t *testing.T) {
	const run = 25 * time.Second
	calls := func(rate float64, server func(*cluster) int) func(*cluster) {
		return func(c *cluster) { c.offer(run, steady(rate), func() { c.call(server(c), 1, 1) }) }
	}
	files := func(rate float64, size int64, server func(*cluster) int) func(*cluster) {
		return func(c *cluster) {
			c.transfer(server(c), size)
			c.offer(run, steady(rate), func() { c.transfer(server(c), size) })
		}
	}
	one := func(*cluster) int { return 7 }
	all := func(c *cluster) int { return c.IntN(servers) }
	shifting := func(c *cluster) int {
		phase := int(c.Elapsed() / (1500 * ms))
		return (phase*13 + c.IntN([]int{1, servers, 3}[phase%3])) % servers
	}
	for _, test := range []struct {
		name  string
		limit config.Limit
		load  func(*cluster)
	}{
		{"one server", config.Limit{Calls: 1000}, calls(3000, one)},
		{"all servers", config.Limit{Calls: 1000}, calls(3000, all)},
		{"a little over", config.Limit{Calls: 1000}, calls(1200, all)},
		{"a hundred times over", config.Limit{Calls: 100}, calls(10_000, all)},
		{"a spread that shifts", config.Limit{Calls: 1000}, calls(3000, shifting)},
		{"a demand that leaps", config.Limit{Calls: 200}, func(c *cluster) {
			rate := func() float64 { return []float64{300, 6000}[c.Elapsed()/(3*time.Second)%2] }
			c.offer(run, rate, func() { c.call(all(c), 1, 1) })
		}},
		{"five a second on one server", config.Limit{Calls: 5}, calls(50, one)},
		{"five a second of twenty", config.Limit{Calls: 5}, calls(20, all)},
		{"five a second of five hundred", config.Limit{Calls: 5}, calls(500, all)},
		{"calls of unequal work", config.Limit{Calls: 5000}, func(c *cluster) {
			c.offer(run, steady(1000), func() { c.call(all(c), 1, []int64{1000, 1}[min(c.IntN(100), 1)]) })
		}},
		{"small files", config.Limit{Bytes: 100e6}, files(1000, 300e3, all)},
		{"one file of 100 s", config.Limit{Bytes: 10e6}, files(1e-6, 1e9, one)},
		{"ten parts at a time", config.Limit{Bytes: 10e6}, func(c *cluster) { c.movePieces(10, 8<<20) }},
		{"small ranges on all servers", config.Limit{Bytes: 2e6}, func(c *cluster) {
			c.offer(run, steady(75), func() {
				at := all(c)
				if flow, joined := c.services[at].Join(c.config.Bucket(1)); joined {
					c.processes[at].Go(func() { c.move(c.processes[at], flow, 30e3) })
				} else {
					c.transfer(at, 30e3)
				}
			})
		}},
		{"files of 5 s", config.Limit{Bytes: 10e6}, files(20, 50e6, all)},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			cfg, lowest, highest := limitedBuckets(t, 1, test.limit), 1.0, 1.0
			for seed := range *seeds {
				c := newCluster(t, seed, cfg)
				test.load(c)
				c.Run(run)
				least, most := c.spans(0, run, float64(test.limit.Calls+test.limit.Bytes))
				if least < 0.9 || most > 1.1 {
					t.Errorf("seed %d: ten seconds had %.3f to %.3f of the limit", seed, least, most)
				}
				lowest, highest = min(lowest, least), max(highest, most)
			}
			t.Logf("%s: %.3f to %.3f", test.name, lowest, highest)
		})
	}
}

func TestCallsWithinTheLimitPass(t *testing.T) {
	c := newCluster(t, 1, limitedBuckets(t, 1, config.Limit{Calls: 100}))
	for range 80 { // on one server, which has heard nothing
		c.call(3, 1, 1)
	}
	c.Run(2 * time.Second)
	c.offer(30*time.Second, steady(70), func() { c.call(c.IntN(servers), 1, 1) })
	c.Run(30 * time.Second)
	if c.refused > 0 {
		t.Errorf("%d calls were refused", c.refused)
	}
}

func TestOnlyASurplusOfPiecesIsRefused(t *testing.T) {
	const surplus = 5
	c := newCluster(t, 1, limitedBuckets(t, 1, config.Limit{Bytes: 10e6}))
	c.movePieces(mostJoined+surplus, 1<<20)
	c.Run(30 * time.Second)
	if c.refused != surplus {
		t.Errorf("%d clients were refused", c.refused)
	}
}

func TestLoweringALimitDoesNotShutItsBucket(t *testing.T) {
	const run = 20 * time.Second
	c := newCluster(t, 1, limitedBuckets(t, 1, config.Limit{Calls: 1000}))
	c.offer(run, steady(2000), func() { c.call(7, 1, 1) })
	c.Run(3 * time.Second)
	c.config = limitedBuckets(t, 1, config.Limit{Calls: 20})
	c.Run(run - c.Elapsed())
	if least, most := c.spans(4*time.Second, run, 20); least < 0.9 || most > 1.1 {
		t.Errorf("ten seconds had %.3f to %.3f of the new limit", least, most)
	}
}

func TestALimitOutlastsItsBanker(t *testing.T) {
	for name, fault := range map[string]func(*world.Process){"killed": (*world.Process).Kill, "paused": (*world.Process).Pause} {
		c := newCluster(t, 1, limitedBuckets(t, 1, config.Limit{Calls: 500}))
		banker := int(c.services[0].bankerOf(1)) - 1
		c.offer(25*time.Second, steady(5000), func() { c.call((banker+1+c.IntN(servers-1))%servers, 1, 1) })
		c.After(10*time.Second, func() { fault(c.processes[banker]) })
		c.Run(25 * time.Second)
		least, most := c.spans(0, 25*time.Second, 500)
		t.Logf("%s: %.3f to %.3f", name, least, most)
		if least < 0.8 || most > 1.2 {
			t.Errorf("with the banker %s, ten seconds had %.3f to %.3f of the limit", name, least, most)
		}
	}
}

func TestADebtShutsEveryServerUntilItIsPaidOrLifted(t *testing.T) {
	c := newCluster(t, 1, limitedBuckets(t, 1, config.Limit{Calls: 10}))
	c.call(0, 1, 1000)
	c.Run(40 * time.Second)
	for _, s := range c.services {
		for _, err := range []error{s.Ask(c.config.Bucket(1), Calls), s.Recheck(c.config.Bucket(1), Calls)} {
			if r, ok := errors.AsType[*Refusal](err); !ok || r.RetryAfter.Round(2*time.Second) != time.Minute {
				t.Fatalf("server %d answers %#v", s.Self, err)
			}
		}
	}
	c.config = limitedBuckets(t, 1, config.Limit{Calls: 10_000})
	c.Run(time.Second)
	if err := c.services[0].Ask(c.config.Bucket(1), Calls); err != nil {
		t.Errorf("under a higher limit: %v", err)
	}
}

// The load is the main job's, and one call in ten goes to ten buckets that are far past their limits.
func TestFortyThousandLimitsCostFewMessages(t *testing.T) {
	const buckets, run = 40_000, 3 * time.Second
	c := newCluster(t, 1, limitedBuckets(t, buckets, config.Limit{Calls: 100}))
	c.Run(time.Minute)
	if c.messages > 0 {
		t.Fatalf("idle buckets took %d messages", c.messages)
	}
	c.offer(c.Elapsed()+run, steady(103_500), func() { c.call(c.IntN(servers), record.BucketID(11+c.IntN(buckets-10)), 1) })
	busy := 0
	c.offer(c.Elapsed()+run, steady(11_500), func() {
		before := c.refused
		c.call(c.IntN(servers), record.BucketID(1+c.IntN(10)), 1)
		busy, c.refused = busy+1-(c.refused-before), before
	})
	c.Run(run)
	perServer := float64(c.messages) / run.Seconds() / servers
	t.Logf("each server sent %.0f messages a second, with %.0f entries", perServer, float64(c.entries)/run.Seconds()/servers)
	if perServer > 300 || c.refused > 0 || busy < 10*300 || busy > 10*400 {
		t.Errorf("%.0f messages, %d refusals within a limit, and %d calls of the ten", perServer, c.refused, busy)
	}
	c.Run(20 * time.Second)
	c.messages = 0
	c.Run(time.Minute)
	for _, s := range c.services {
		if kept := len(s.gates) + len(s.bank.accounts) + c.messages; kept > 0 || s.telling.hurry != nil || s.bank.rationing.hurry != nil {
			t.Fatalf("idle again, server %d has %d accounts and messages, or a task", s.Self, kept)
		}
	}
}

func BenchmarkCall(b *testing.B) {
	for name, limit := range map[string]config.Limit{"unlimited": {}, "limited": {Calls: 1 << 40, Bytes: 1 << 50}} {
		b.Run(name, func(b *testing.B) {
			cfg, rt := limitedBuckets(b, 40_000, limit), env.Real(0)
			s := New(Options{
				Runtime: rt, Tasks: env.NewGroup(rt), Config: func() *config.Config { return cfg },
				Failing: func(config.ServerID) bool { return false }, Send: func(config.ServerID, *wire.Limit) {},
			})
			defer s.Tasks.Stop()
			buckets := slices.Collect(cfg.BucketsByID())
			for i := 0; b.Loop(); i += 7919 {
				bucket := buckets[i%len(buckets)]
				if errors.Join(s.Ask(bucket, Calls), s.Ask(bucket, Bytes)) != nil {
					b.Fatal("refused")
				}
				s.Charge(bucket, Calls, 1)
				s.Charge(bucket, Bytes, 300_000)
			}
		})
	}
}
