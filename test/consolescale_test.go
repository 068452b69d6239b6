//go:build browser

package test

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/control"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/console"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// soloLedger is the ledger of a lone controller, which never needs to read what it has written itself.
type soloLedger struct {
	mu     sync.Mutex
	first  [][]byte
	latest config.Version
}

func (*soloLedger) CommonFormat() format.Level { return format.Newest }

func (*soloLedger) PlainMembers() ([]string, bool) { return nil, false }

func (*soloLedger) Leads() bool                          { return true }
func (*soloLedger) Compact(config.Version, []byte) error { return nil }

func (l *soloLedger) Append(v config.Version, _ []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latest = v
	return nil
}

func (l *soloLedger) Latest() (config.Version, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.latest, nil
}

func (l *soloLedger) Read(after config.Version, _ time.Duration) (deltas [][]byte, snapshot []byte, err error) {
	return l.first[min(int(after), len(l.first)):], nil, nil
}

type direct wire.Handler

func (handle direct) Send(_ string, req *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	go func() { done(handle(req), nil) }()
}

// startFakeFleet runs the real controller over servers that are nothing but heartbeats, and returns its operator.
func startFakeFleet(b *testing.B, servers, routes int) *admin.Client {
	settings := config.DefaultSettings()
	boots, buckets := config.Delta{Settings: &settings}, config.Delta{}
	for i := range servers {
		boots.Boots = append(boots.Boots, config.Boot{Name: fmt.Sprint("s", i+1), Zone: fmt.Sprint("z", i%3+1), Intact: true})
	}
	for i := range routes {
		first := config.ServerID(i % (servers - 2))
		buckets.CreateBuckets = append(buckets.CreateBuckets, config.NewBucket{
			Name: fmt.Sprintf("team-%06d", i), Created: config.TimeOf(time.Now()), Owners: config.Owners{first + 1, first + 2, first + 3},
		})
	}
	rt, ledger := env.Real(0), &soloLedger{first: [][]byte{boots.Encode(), buckets.Encode()}, latest: 2}
	member := control.Start(control.Options{Runtime: rt, Ledger: ledger, Log: slog.New(slog.DiscardHandler)})
	b.Cleanup(member.Stop)
	hearts := env.NewGroup(rt)
	b.Cleanup(hearts.Stop)
	hearts.Go(func() {
		for hearts.Sleep(250 * time.Millisecond) {
			for s := range member.Config().Servers() {
				report := &wire.Report{Term: 1, Clock: config.TimeOf(time.Now()), Usage: wire.Usage{Used: 1 << 40, Free: 1 << 40}, Traffic: &wire.Traffic{}}
				report.Traffic.Waits[rt.Uint64()%6] = float32(rt.Uint64() % 200)
				member.Handle(&wire.Request{From: wire.Sender{Server: s.ID, Boot: s.Boot}, Report: report})
			}
		}
	})
	return admin.NewClient(rt, direct(member.Handle), []string{"controller"})
}

// BenchmarkConsole has 1,000 servers and 200,000 routes, a quarter of which are about to move.
func BenchmarkConsole(b *testing.B) {
	operator := startFakeFleet(b, 1000, 200_000)
	_, err := operator.Move(api.Move{Routes: 50_000, Replace: 3, In: time.Hour})
	if err != nil {
		b.Fatal(err)
	}
	page := console.New(operator, secret.Generate(), slog.New(slog.DiscardHandler))
	server := httptest.NewServer(page.Server().Handler)
	defer server.Close()
	tab := openBrowser(b)

	b.Run("overview", func(b *testing.B) {
		for b.Loop() {
			if _, err := operator.Overview(); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			tab.do(chromedp.Navigate("about:blank"), chromedp.Navigate(page.Link(server.URL, "bench")))
			tab.see("[data-plan=p1]", "50,000 routes")
		}
	})
	b.Run("find-a-bucket", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			first := (199_999 - i) % 998
			tab.enter("#bucket-name", fmt.Sprintf("team-%06d", 199_999-i))
			tab.see("#routes .complete", fmt.Sprintf("s%ds%ds%d", first+1, first+2, first+3))
		}
	})
	b.Run("watch", func(b *testing.B) {
		var longest float64
		for b.Loop() {
			longest = max(longest, evaluate[float64](tab, `(async () => {
				let longest = 0;
				for (let last = performance.now(), end = last + 10e3; last < end;) {
					await new Promise(requestAnimationFrame);
					[longest, last] = [Math.max(longest, performance.now() - last), performance.now()];
				}
				return longest;
			})()`))
		}
		b.ReportMetric(longest, "ms-longest-frame")
		b.ReportMetric(evaluate[float64](tab, `performance.getEntriesByName(location.origin + '/api/overview').at(-1).transferSize`), "bytes/overview")
	})
}
