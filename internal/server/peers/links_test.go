package peers

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/latency"
	"baton.example/baton/internal/sys/pace"
)

// links is the network of s1, in a cluster of six with the zones s1 and s4, s2 and s5, and s3 and s6.
type links struct {
	*Peers
	process      *world.Process
	cut, unheard []config.ServerID
	// refusals come at once, and other answers after a millisecond.
	refusals map[config.ServerID]wire.Status
	left     time.Duration // of the last request
	slow     []config.ServerID
	slowBy   time.Duration
}

func (l *links) Send(_ string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	l.left = req.Left
	l.process.Go(func() {
		if slices.Contains(l.cut, req.To) {
			env.Sleep(l.process, timeout)
			done(nil, wire.ErrTimeout)
			return
		}
		if slices.Contains(l.slow, req.To) {
			env.Sleep(l.process, l.slowBy)
		}
		status := l.refusals[req.To]
		if status == wire.OK {
			env.Sleep(l.process, time.Millisecond)
		}
		from := wire.Sender{Server: req.To, Unheard: slices.Contains(l.unheard, req.To)}
		done(&wire.Reply{Status: status, From: from, Room: 1 << 30}, nil)
	})
}

func withLinks(t *testing.T, test func(*links)) { withLinksAmong(t, 6, test) }

func withLinksAmong(t *testing.T, servers config.ServerID, test func(*links)) {
	var d config.Delta
	for i := range servers {
		d.Boots = append(d.Boots, config.Boot{Name: fmt.Sprint("s", i+1)})
	}
	for i := range config.ServerID(8) {
		d.CreateBuckets = append(d.CreateBuckets, config.NewBucket{Name: fmt.Sprint("b", i), Owners: config.Owners{1 + i&1*3, 2 + i>>1&1*3, 3 + i>>2*3}})
	}
	cfg, _, err := new(config.Config).Apply(d.Encode())
	if err != nil {
		t.Fatal(err)
	}
	w := world.New(1)
	defer w.Close()
	l := &links{process: w.NewProcess("s1")}
	updates := feed.New(l.process, cfg)
	l.Peers = New(Options{
		Runtime: l.process, Network: l, Feed: updates, Newest: updates, Self: 1, Pacer: pace.New(l.process),
		Head: func() record.Position { return record.Position{} }, Behind: func(config.Version, config.ServerID) {},
	})
	if !l.process.Do(time.Hour, func() { test(l) }) {
		t.Fatal(w.Err())
	}
}

func TestAServerListensForThoseThatTheControllerDoesNotHear(t *testing.T) {
	withLinks(t, func(l *links) {
		l.cut, l.unheard = []config.ServerID{2}, []config.ServerID{3} // s4 answers, but has stopped reporting
		for range 500 {
			l.HearFleet(&wire.Fleet{Down: []config.ServerID{2, 3, 4}})
			env.Sleep(l.process, 100*time.Millisecond)
		}
		if heard := l.TakeHeard(); !slices.Equal(heard, l.unheard) {
			t.Errorf("it has heard %v", heard)
		}
		l.HearFleet(nil)
		if !l.Sender().Unheard {
			t.Error("it does not say that its report went unanswered")
		}
	})
}

func TestAServerThatRefusesQuicklyIsAskedLast(t *testing.T) {
	for status, req := range map[wire.Status]wire.Request{
		wire.Absent: {GetCopy: &wire.GetCopy{}}, wire.NotReady: {Query: &wire.Query{}}, wire.Failed: {Query: &wire.Query{}},
	} {
		withLinks(t, func(l *links) {
			l.refusals = map[config.ServerID]wire.Status{2: status}
			firstAfter := func(calls int) config.ServerID {
				ids := []config.ServerID{2, 3}
				for range calls {
					l.SendEach(map[config.ServerID]wire.Request{2: req, 3: req}, time.Second)(nil)
				}
				l.RankFor(req.Kind().Errand(), ids, []config.ServerID{2})
				return ids[0]
			}
			if firstAfter(1) != 2 {
				t.Errorf("%v: one refusal has cost a server its preference", status)
			}
			if firstAfter(5) != 3 {
				t.Errorf("%v: the server that always refuses is asked first", status)
			}
			env.Sleep(l.process, 5*latency.HalfLife)
			if firstAfter(0) != 2 {
				t.Errorf("%v: the server gets no second chance", status)
			}
		})
	}
}

func TestFewCallsAreHedgedWhenAllWaitsAreLongAndUneven(t *testing.T) {
	const calls = 20_000
	h, rng, hedged := latency.Hedge{Least: leastFetchHedge}, rand.New(rand.NewPCG(1, 1)), 0
	for range calls {
		took := time.Duration(rng.ExpFloat64() * float64(20*time.Millisecond))
		if took > h.After() {
			hedged++
		}
		h.Observe(took)
	}
	if hedged > calls/50 {
		t.Errorf("%d calls of %d were hedged", hedged, calls)
	}
}

func TestACheckupLooksAtFewOfALargeFleet(t *testing.T) {
	const servers, zones = 12 * peersSampled, 3
	withLinksAmong(t, servers, func(l *links) {
		l.cut = []config.ServerID{3, 500}
		env.Sleep(l.process, time.Second) // since a time of zero stands for none
		for id := config.ServerID(2); id <= servers; id++ {
			l.ping(id, time.Hour)
		}
		for range 5 {
			env.Sleep(l.process, watchEvery)
			l.watch()
		}
		ids := func(all []sighting) (ids []config.ServerID) {
			for _, s := range all {
				ids = append(ids, s.ID)
			}
			return ids
		}
		cfg, down := l.Newest.Current(), []config.ServerID{4}
		if got := ids(l.silent(cfg, down)); !slices.Equal(got, l.cut) || len(l.owing) != len(l.cut) {
			t.Errorf("%v are silent, and %d owe an answer", got, len(l.owing))
		}
		if got := ids(l.neighbours(cfg, down)); !slices.Equal(got, []config.ServerID{2, 5, 6}) {
			t.Errorf("its neighbours are %v", got)
		}
		sample := ids(l.sample(cfg, down))
		var inTurn, inBlocks [zones]int // as zones would be dealt
		for _, id := range sample {
			inTurn[id%zones]++
			inBlocks[(id-1)*zones/servers]++
		}
		if least := min(slices.Min(inTurn[:]), slices.Min(inBlocks[:])); len(sample) > peersSampled || least < peersSampled/4 {
			t.Errorf("it compares itself with %v", sample)
		}
	})
}
