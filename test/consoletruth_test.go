//go:build browser

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/console"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// choose picks what the open dialog is to move.
func (b tab) choose(what string) {
	b.t.Helper()
	evaluate[chromedp.Void](b, fmt.Sprintf(`(e => { e.value = %q; e.dispatchEvent(new Event('input', {bubbles: true})); })(%s)`, what, element("#move [name=what]")))
}

// scriptedController is a controller that reports the states that a real cluster is slow to reach, and holds each for as long as a test needs.
type scriptedController struct {
	change    atomic.Pointer[func(*api.Overview)]
	minutes   atomic.Int64
	snapshots func(context.Context) ([]backup.Snapshot, error) // of the console's vault, if it has one
}

// enter begins a state a minute after the last, so that none is judged by another's samples.
func (s *scriptedController) enter(state func(*api.Overview)) {
	s.change.Store(&state)
	s.minutes.Add(1)
}

// console serves a console of the script, and returns what makes a link that signs in.
func (s *scriptedController) console(t *testing.T) (link func(name string) string) {
	s.enter(func(*api.Overview) {})
	controller := direct(func(*wire.Request) *wire.Reply {
		now := time.Now().Add(time.Duration(s.minutes.Load()) * time.Minute)
		o := api.Overview{
			Status:     &api.Status{Time: now, Plans: []api.Plan{}, Servers: []api.Server{{Name: "s1", Health: api.Up}, {Name: "s2", Health: api.Up}}},
			Boundaries: []api.Boundary{}, Changes: []api.Change{}, ByServer: map[string]api.Traffic{}, Traffic: api.Traffic{Rate: 1000},
		}
		o.Storage.FailuresTolerated = 2
		(*s.change.Load())(&o)
		payload, _ := json.Marshal(o) // it always marshals
		return &wire.Reply{Attachment: payload}
	})
	page := console.New(admin.NewClient(env.Real(0), controller, []string{"c1"}), secret.Generate(), slog.New(slog.DiscardHandler))
	page.Snapshots = s.snapshots
	go page.Watch(t.Context())
	server := httptest.NewServer(page.Server().Handler)
	t.Cleanup(server.Close)
	return func(name string) string { return page.Link(server.URL, name) }
}

func TestTheConsolesVerdict(t *testing.T) {
	share(t)
	var script scriptedController
	link, enter := script.console(t), script.enter
	b := openBrowser(t)
	b.do(chromedp.Navigate(link("ana")))
	b.see("#verdict", "Healthy")
	for verdict, state := range map[string]func(*api.Overview){
		"Slow: requests wait 10.0 s":    func(o *api.Overview) { o.Traffic.P99 = 10 * time.Second },
		"20% of requests are failing":   func(o *api.Overview) { o.Traffic.Failed = 200 },
		"Some requests are failing":     func(o *api.Overview) { o.Traffic.Failed = 1 },
		"1 disk full":                   func(o *api.Overview) { o.Servers[0].Disks = []api.Disk{{}, {Full: true}} },
		"2 disks full":                  func(o *api.Overview) { o.Servers[0].Full, o.Servers[1].Full = true, true },
		"1 server not heard from yet":   func(o *api.Overview) { o.Servers[0].Health = api.Unknown },
		"No server has been heard from": func(o *api.Overview) { o.Servers[0].Health, o.Servers[1].Health = api.Unknown, api.Unknown },
		"No server is up":               func(o *api.Overview) { o.Servers[0].Health, o.Servers[1].Health = api.Down, api.Down },
		"One more lost server":          func(o *api.Overview) { o.Storage.FailuresTolerated = 0 },
	} {
		enter(state)
		b.see("#verdict", verdict)
	}
	for verdict, standby := range map[string]api.Standby{
		"Standby: no worker has reported":   {},
		"the first full copy has not ended": {Reported: true},
		"may have lost writes":              {Reported: true, Lag: new(1.0), StandbyReport: api.StandbyReport{Kept: 1}},
		"lacks the secret":                  {Reported: true, StandbyReport: api.StandbyReport{MissingSecrets: []string{"east"}}},
	} {
		enter(func(o *api.Overview) { o.Standby = &standby })
		b.see("#verdict", verdict)
	}
	enter(func(o *api.Overview) {
		o.Servers[0].Health, o.Standby = api.Down, &api.Standby{Reported: true, Lag: new(90.0)}
	})
	b.see("#verdict.bad", "1 server down, every route serving. Standby, 90 s behind")

	// The console watches with no page open, and shows a new one what it has missed.
	b.do(chromedp.Navigate("about:blank"))
	var looks atomic.Int32
	enter(func(o *api.Overview) { o.Traffic.P99 = 7 * time.Second; looks.Add(1) })
	for giveUp := time.Now().Add(patience); looks.Load() < 3; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("the console has stopped watching")
		}
	}
	script.change.Store(new(func(*api.Overview) {}))
	b.do(chromedp.Navigate(link("ben")))
	b.see("#waits dl", "p99\n0 ms")
	samples := evaluate[[]api.Traffic](b, `import('./api.js').then(api => api.call('samples'))`)
	if !slices.ContainsFunc(samples, func(s api.Traffic) bool { return s.P99 == 7*time.Second }) {
		t.Errorf("the new page was given %+v", samples)
	}
}

func TestTheConsolesPlansAndOutages(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6})
	process := c.startConsole()
	for i := range 12 {
		must(t, c.user("s1").createBucket(fmt.Sprint("bucket-", i)))
	}
	must(t, c.user("s1").put("bucket-0", "file", content(1, 100<<10)))
	_, err := c.operator.SetQuota(api.SetQuota{Bucket: "bucket-0", Bytes: new(int64(1 << 30))})
	must(t, err)
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	b.signIn("ana", c.ConsolePassword)
	b.see("#usage", "100 KiB in 1 file")
	b.see("#usage", "Quota: 1.0 GiB")

	// The two servers share bucket-0, so the move cannot take it off the first. Some pair also has a route to move.
	var from, to string
	for _, from = range c.owners("bucket-0") {
		i := slices.IndexFunc(c.owners("bucket-0"), func(to string) bool {
			_, err := c.operator.Move(api.Move{From: from, To: to, DryRun: true})
			return err == nil
		})
		if i >= 0 {
			to = c.owners("bucket-0")[i]
			break
		}
	}
	b.click("#open-move")
	b.choose("from")
	b.enter("#move [name=from]", from)
	b.enter("#move [name=to]", from)
	b.see("#move output", "“Server” and “To server” name the same server")
	b.enter("#move [name=to]", to)
	b.enter("#move [name=in]", "1 Sec")
	b.see("#move output", "unmoved")
	b.click("#move .primary")
	b.see("[data-plan=p1]", "left out")
	b.see("[data-plan=p1]", "move --from "+from)

	b.click("#open-move")
	b.enter("#move [name=for]", "1 day")
	b.enter("#move [name=in]", "0s")
	b.see("#move output", "This lends 1 route")
	b.click("#move .primary")
	b.see("[data-plan=p2]", "On loan")
	b.click("[data-plan=p2] button")
	b.click("#cancel .danger")
	b.see("[data-plan=p2]", "Cancelled after its start")
	c.awaitComplete()

	b.click("#open-move")
	b.see("#move output", "This moves 1 route") // and so has not kept the loan
	b.choose("drain")
	b.enter("#move [name=from]", "s6")
	b.enter("#move [name=in]", "0s")
	b.see("#move output", "This moves")
	b.click("#move .primary")
	b.see("[data-plan=p3]", "Complete")
	if servers := c.status().Servers; !servers[5].Drained {
		t.Errorf("the drain shows as complete, but the server is %+v", servers[5])
	}
	b.click("#open-move")
	b.choose("rebalance")
	b.enter("#move [name=in]", "1h")
	b.click("#move .primary")
	b.see("#changes", "rebalance --in 1h")

	dead := c.serversBut(append(c.owners("bucket-0"), "s6")...)[0]
	c.kill(dead)
	b.see("#verdict", "1 server down")
	b.click("#open-move")
	b.enter("#move [name=to]", dead)
	b.see("#move output", dead+" is down")
	b.click("#move .close")

	must(t, process.Signal(syscall.SIGSTOP))
	func() {
		defer func() { must(t, process.Signal(syscall.SIGCONT)) }()
		b.see("#offline", "has stopped answering") // which is only said while the call has yet to time out
	}()
	b.see("#verdict", "1 server down")

	c.kill(c.controls()...)
	b.see("#offline", "0 of 3 control members answer. 5 of 6 servers answer.")
	c.kill(c.serversBut(dead)...)
	b.see("#offline", "0 of 6 servers answer.")
}
