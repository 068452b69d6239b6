//go:build browser

package test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// markup would run, or at least make an element, if it were ever taken as HTML.
const markup = `<img src=x onerror="window.ran=1">`

func (b tab) signIn(name, password string) {
	b.t.Helper()
	b.enter("#sign-in [name=name]", name)
	b.enter("#sign-in [name=password]", password)
	b.click("#sign-in button")
}

func (b tab) scheduleMove(routes, in, preview string) {
	b.t.Helper()
	b.click("#open-move")
	b.enter("#move [name=routes]", routes)
	b.enter("#move [name=in]", in)
	b.see("#move output", preview)
	b.click("#move .primary")
}

func TestConsole(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 6, Skew: 2 * time.Second, Adjust: func(p *local.Process) {
		if p.Zone == "z3" {
			p.Command[slices.Index(p.Command, "--zone")+1] = markup
		}
	}})
	c.startConsole()
	l := c.startLoad()
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	evaluate[chromedp.Void](b, `window.problems = []; for (const kind of ['error', 'unhandledrejection', 'securitypolicyviolation'])
		addEventListener(kind, e => problems.push(kind + ' ' + (e.message ?? e.reason ?? e.violatedDirective)))`)

	b.signIn(markup, c.SecretKey)
	b.see("#sign-in output", "nor this cluster's console_password")
	b.signIn(markup, c.ConsolePassword)
	b.see("#verdict", "Healthy")
	b.see("#figures", "6 of 6")
	b.see("#servers", markup)
	b.see("#waits dl", " ms")
	b.enter("#bucket-name", markup)
	b.see("#routes", "there is no bucket")
	b.enter("#bucket-name", l.hot)
	b.see("#routes .complete", strings.Join(c.owners(l.hot), ""))

	b.see("#usage", "No quota")
	b.see("#usage", "No versioning")
	b.see("#busiest", l.hot)
	b.see("#members", "controller")

	b.scheduleMove("99", "1h", "cannot move 99 routes")
	b.click("#move .close")
	b.scheduleMove("5", "1h", "This moves 5 routes")
	b.see("[data-plan=p1]", "Pre-copying, opens in 59 min")
	b.see("#changes", "root ("+markup+", console)")
	b.click("[data-plan=p1] button")
	b.click("#cancel .danger")
	b.see("[data-plan=p1]", "Cancelled")
	if plans := c.status().Plans; len(plans) != 1 || !plans[0].Cancelled || plans[0].Routes != 5 {
		t.Errorf("the controller has the plans %+v", plans)
	}

	before := c.owners(l.hot)
	b.scheduleMove(fmt.Sprint(loadBuckets), "2s", "This moves 12 routes")
	b.see("[data-plan=p2]", "Complete")
	if slices.Equal(c.owners(l.hot), before) {
		t.Errorf("%s is still on %v", l.hot, before)
	}
	b.see("#routes .complete", strings.Join(c.owners(l.hot), ""))

	l.running.Stop()
	c.kill("s2")
	b.see("#verdict", "1 server down, every route serving")
	b.see("#servers tbody tr", "s2")
	b.see("#outages", "s2")
	c.kill("c1", "c2")
	b.see("#verdict", "No answer from the controller")
	c.restart("c1", "s2")
	b.see("#verdict", "1 control member down")
	b.see("#members", "down")
	c.restart("c2")
	b.see("#verdict", "Healthy")

	if evaluate[bool](b, `'ran' in window || Boolean(document.querySelector('img[src=x]'))`) {
		t.Error("a name was taken as markup")
	}
	if problems := evaluate[[]string](b, "problems"); len(problems) > 0 {
		t.Errorf("the page had errors: %q", problems)
	}

	// A page on another port of the same host, as a file served over S3 is, gets nowhere even with the session's token.
	token := evaluate[string](b, "sessionStorage.session")
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "<!doctype html><p>Another site") }))
	defer other.Close()
	b.do(chromedp.Navigate(other.URL))
	evaluate[chromedp.Void](b, fmt.Sprintf(`Promise.allSettled(['cors', 'no-cors'].map(mode => fetch('%s/api/move',
		{method: 'POST', mode, headers: {Authorization: 'Bearer %s'}, body: '{"routes": 1, "in": "1h"}'})))`, c.Console, token))
	if plans := c.status().Plans; len(plans) != 2 {
		t.Errorf("another site has made a plan: %+v", plans)
	}

	b.do(chromedp.Navigate(c.Console))
	b.see("#changes", "cancel p1")
	evaluate[chromedp.Void](b, "sessionStorage.clear()")
	b.do(chromedp.Navigate(other.URL), chromedp.Navigate(c.Console+"/#"+token))
	b.see("#figures", "6 of 6")
	b.click("#sign-out")
	b.do(chromedp.WaitVisible(chromedp.CSS("#sign-in")))
	status := evaluate[int](b, fmt.Sprintf(`fetch('api/overview', {headers: {Authorization: 'Bearer %s'}}).then(r => r.status)`, token))
	if status != http.StatusUnauthorized {
		t.Errorf("after signing out, the token gets %d", status)
	}

	b.signIn("not her name", c.holder("ana", "operate").Token)
	b.scheduleMove("1", "1h", "This moves 1 route")
	b.see("[data-plan=p3]", "1 route")
	if last := ask[[]api.Change](c, "changes", "--last", "1")[0]; last.By != "ana" {
		t.Errorf("the order of a credential was recorded as %+v", last)
	}
	ask[api.Credential](c, "credential", "revoke", "ana")
	b.do(chromedp.WaitVisible(chromedp.CSS("#sign-in")))
}
