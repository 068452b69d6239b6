//go:build browser

package test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// showDrain shows a plan as a drain whose routes have all moved.
func showDrain(plan api.Plan) func(*api.Overview) {
	plan.Plan, plan.Slots = "p1", 4
	return func(o *api.Overview) {
		o.Plans = []api.Plan{plan}
		o.Boundaries = []api.Boundary{{Plan: "p1", Cause: "drain", Start: time.Now().Add(-time.Hour), Complete: 3}}
	}
}

func TestTheConsolesFigures(t *testing.T) {
	share(t)
	var script scriptedController
	link := script.console(t)
	b := openBrowser(t)
	b.do(chromedp.Navigate(link("ana")))
	for name, c := range map[string]struct {
		state func(*api.Overview)
		shown map[string]string
	}{
		"coded bytes": {
			func(o *api.Overview) {
				o.Storage.Code, o.Storage.CodedBytes, o.Storage.BacklogBytes = "4+2", 3<<30, 5<<20
			},
			map[string]string{"#figures": "Coded\n3.0 GiB\n5.0 MiB due for 4+2"},
		},
		"garbage": {
			func(o *api.Overview) { o.Storage.FileBytes, o.Storage.StoredBytes, o.Garbage = 5<<30, 15<<30, 9<<30 },
			map[string]string{"#figures": "Files\n2.0 GiB\n3.00 stored per byte\nGarbage\n9.0 GiB"},
		},
		"a slow disk beside another trouble": {
			func(o *api.Overview) {
				o.Servers[0].Full = true
				o.Servers[1].Pace = api.Pace{Slow: true, Cause: api.SlowDisk, Sync: 80 * time.Millisecond}
			},
			map[string]string{"#verdict.warn": "1 disk full. s2 is slow: its disk takes 80 ms for a sync", "#servers tbody": "up, slow disk"},
		},
		"unreadable files": {
			func(o *api.Overview) { o.Storage.FailuresTolerated = -1 },
			map[string]string{"#figures": "Failures to spare\n-1\nsome files cannot be read", "#verdict": "Some files cannot be read"},
		},
		"a new controller": {
			func(o *api.Overview) { o.Servers[0].Health, o.Servers[1].Health = api.Unknown, api.Unknown },
			map[string]string{"#figures": "Servers up\nCounting\n0 of 2 heard from", "#verdict.warn": "the controller is new"},
		},
		"a margin that counts on an unheard server": {
			func(o *api.Overview) { o.Servers[0].Health = api.Unknown },
			map[string]string{"#figures": "Failures to spare\nCounting\n2 at most"},
		},
		"a drain that waits for its leftovers": {
			showDrain(api.Plan{KeptFor: api.Leftovers{StraysLeft: true, OnlyMoved: true}.Phrases()}),
			map[string]string{"[data-plan=p1]": "Keep the server running: it keeps its copies of what has moved"},
		},
		"a drain that was undone": {
			showDrain(api.Plan{Complete: true, Undone: true}),
			map[string]string{"[data-plan=p1]": "Undone"},
		},
		"stand-ins": {
			func(o *api.Overview) { o.Servers[0].Lent, o.Servers[1].Routes, o.Servers[1].Borrowed = 7, 9, 7 },
			map[string]string{
				"#servers tbody tr:first-child": "0 (7 lent)", "#servers tbody tr:last-child": "9 (7 borrowed)",
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			script.enter(c.state)
			for selector, text := range c.shown {
				tab{t, b.ctx}.see(selector, text)
			}
		})
	}
}

func TestTheConsoleKeepsAutomaticHandoversAfterAReload(t *testing.T) {
	share(t)
	var script scriptedController
	link := script.console(t)
	b := openBrowser(t)
	b.do(chromedp.Navigate(link("ana")))
	standIns := []api.Boundary{{Cause: api.CauseStandIn, Start: time.Now(), Settling: 7}}
	script.enter(func(o *api.Overview) { o.Boundaries = standIns })
	b.see("#boundaries", "Settling, 7 to go")
	script.enter(func(*api.Overview) {})
	b.see("#boundaries", "Complete")
	b.do(chromedp.Navigate("about:blank"))
	b.do(chromedp.Navigate(link("ben")))
	b.see("#boundaries", "Stand-in\n7 routes")
	b.see("#boundaries", "Complete, took")
}

func TestTheConsoleOfAStoppedCluster(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	c.startConsole()
	must(t, c.user("s1").createBucket("ink"))
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	b.signIn("", c.holder("ana", "operate").Token)
	b.scheduleMove("1", "1h", "This moves 1 route")
	b.see("[data-plan=p1]", "opens in 5")
	b.see("#members", "controller")
	c.kill(c.controls()...)
	c.kill(c.serversBut()...)
	b.see("#verdict", "No answer from the controller")

	t.Run("the timeline stands still", func(t *testing.T) {
		b := tab{t, b.ctx}
		// The age is written by the step that draws, so a new age shows that the timeline has been drawn again.
		passTwoHours := func(age string) (axis string) {
			evaluate[chromedp.Void](b, `{ const before = Date.now; Date.now = () => before() + 2 * 3600e3; }`)
			b.see("#offline", "What is shown is "+age)
			return evaluate[string](b, element("#axis")+".toDataURL()")
		}
		if passTwoHours("2 h") != passTwoHours("4 h") {
			t.Error("the axis has moved")
		}
		b.see("[data-plan=p1]", "opens in 5")
	})
	t.Run("the members stay listed", func(t *testing.T) {
		shown := evaluate[string](tab{t, b.ctx}, element("#members")+".innerText")
		for _, address := range c.ControlAddresses() {
			if !strings.Contains(shown, address+"\nwas ") {
				t.Errorf("%s is not shown with its old state in %q", address, shown)
			}
		}
	})
	t.Run("a token's holder signs out", func(t *testing.T) {
		b := tab{t, b.ctx}
		b.click("#sign-out")
		b.do(chromedp.WaitVisible(chromedp.CSS("#sign-in")))
		if evaluate[int](b, "sessionStorage.length") > 0 {
			t.Error("the tab still has the token")
		}
	})
}

func TestTheConsoleBesideSlowAnswers(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	c.startConsole()
	must(t, c.user("s1").createBucket("ink"))
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	b.enter("#sign-in [name=name]", "ana")
	b.enter("#sign-in [name=password]", c.ConsolePassword)
	evaluate[chromedp.Void](b, `{
		const fetchNow = fetch;
		window.asked = [];
		window.fetch = (url, options) => { asked.push(url); return window.silent ? new Promise(() => {}) : fetchNow(url, options); };
		const button = document.querySelector('#sign-in button');
		button.click();
		button.click();
	}`)
	b.see("#routes .complete", "s1")
	b.see("#usage", "No quota")
	if sessions := evaluate[int](b, `asked.filter(url => url === 'api/session').length`); sessions != 1 {
		t.Errorf("a double click has signed in %d times, and each draws the page", sessions)
	}
	evaluate[bool](b, "window.silent = true")
	b.enter("#bucket-name", "oil")
	if shown := evaluate[string](b, element("#routes")+".innerText + "+element("#usage")+".innerText"); shown != "" {
		t.Errorf("nothing is known of oil, and its card shows %q", shown)
	}
}

func TestTheBusiestBucketsFollowLowRates(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	c.startConsole()
	must(t, c.user("s1").createBucket("ink"))
	must(t, c.user("s1").createBucket("oil"))
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	b.signIn("ana", c.ConsolePassword)
	// One client reads both buckets, so their rates are four to one however slow the machine is, and under 10 a second.
	expectFirst := func(busy, calm string) {
		var client sync.WaitGroup
		defer client.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		client.Go(func() {
			for ctx.Err() == nil {
				for _, bucket := range []string{busy, busy, busy, busy, calm} {
					send(c.signed("s1", http.MethodHead, bucket+"/file", nil))
					time.Sleep(100 * time.Millisecond)
				}
			}
		})
		for giveUp := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
			shown := evaluate[map[string]int](b, `Object.fromEntries([...document.querySelectorAll('#busiest li:not(.empty)')]
				.map(item => [item.firstChild.textContent, Number(item.lastChild.textContent)]))`)
			if shown[busy] > 2*shown[calm] {
				return
			}
			if time.Now().After(giveUp) {
				t.Fatalf("%s gets four times the reads of %s, and the console shows %v", busy, calm, shown)
			}
		}
	}
	expectFirst("ink", "oil")
	expectFirst("oil", "ink")
}
