package peers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

// links is the network of s1, in a cluster of six with the zones s1 and s4, s2 and s5, and s3 and s6.
type links struct {
	*Peers
	process      *world.Process
	cut, unheard []config.ServerID
}

func (l *links) Send(_ string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	l.process.Go(func() {
		if slices.Contains(l.cut, req.To) {
			env.Sleep(l.process, timeout)
			done(nil, wire.ErrTimeout)
			return
		}
		done(&wire.Reply{From: wire.Sender{Server: req.To, Unheard: slices.Contains(l.unheard, req.To)}}, nil)
	})
}

func withLinks(t *testing.T, test func(*links)) {
	var d config.Delta
	for i := range config.ServerID(6) {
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

// cutOffAfterAWhile has s1 call some servers, hear the controller and be probed for five seconds.
func (l *links) cutOffAfterAWhile(fleet *wire.Fleet, called ...config.ServerID) (cutOff bool) {
	for range 50 {
		for _, id := range called {
			l.ping(id, time.Second)
		}
		l.HearFleet(fleet)
		env.Sleep(l.process, 100*time.Millisecond)
		cutOff = l.CutOff()
	}
	return cutOff
}

func TestAServerThatReachesFewOthersIsCutOff(t *testing.T) {
	others := []config.ServerID{2, 3, 5, 6}
	for name, test := range map[string]struct {
		cut   []config.ServerID
		fleet *wire.Fleet
		want  bool
	}{
		"it reaches only its zone":          {others, &wire.Fleet{}, true},
		"it reaches two zones":              {[]config.ServerID{2, 5}, &wire.Fleet{}, false},
		"the others are down for everybody": {others, &wire.Fleet{Down: others}, false},
		"no controller says if they are":    {others, nil, false},
	} {
		withLinks(t, func(l *links) {
			l.cut = test.cut
			if got := l.cutOffAfterAWhile(test.fleet, 2, 3, 4, 5, 6); got != test.want {
				t.Errorf("%s: cut off is %t", name, got)
			}
			l.cut = nil
			if l.cutOffAfterAWhile(test.fleet) {
				t.Errorf("%s: it stays cut off after the links are back, since no client has it call anybody", name)
			}
		})
	}
}

func TestAServerListensForThoseThatTheControllerDoesNotHear(t *testing.T) {
	withLinks(t, func(l *links) {
		l.cut, l.unheard = []config.ServerID{2}, []config.ServerID{3} // s4 answers, but has stopped reporting
		for range 10 {
			l.cutOffAfterAWhile(&wire.Fleet{Down: []config.ServerID{2, 3, 4}})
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
