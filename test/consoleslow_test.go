//go:build browser

package test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/ops/local"
)

func TestTheConsoleNamesASlowServerAndShowsWhatItsClientsWait(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	c.startConsole()
	must(t, c.user("s1").createBucket("ink"))
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	b.signIn("ana", c.ConsolePassword)
	b.see("#verdict", "Healthy")

	// This call is quick, and only its time in the socket is long.
	var mu sync.Mutex
	var waits []time.Duration
	c.keepCalling(func() {
		began := time.Now()
		send(c.signed("s2", http.MethodGet, "ink?location", nil))
		mu.Lock()
		defer mu.Unlock()
		waits = append(waits[max(len(waits)-30, 0):], time.Since(began))
	})
	c.throttle("s2", 400*time.Millisecond)
	b.see("#verdict.warn", "s2 is slow: its peers wait")
	b.see("#servers tbody", "up, slow CPU")
	// Now and then a stall begins inside a call, which the server would time anyway. So several seconds in a row must agree.
	c.eventually(func() error {
		for range 4 {
			time.Sleep(1200 * time.Millisecond)
			cell := evaluate[string](b, `[...document.querySelectorAll('#servers tbody tr')].find(row => row.cells[0].innerText === 's2').cells[6].innerText`)
			shown, _ := time.ParseDuration(strings.ReplaceAll(cell, " ", "")) // anything else is wrong too
			mu.Lock()
			measured := slices.Max(waits)
			mu.Unlock()
			if shown < measured/2 || shown > 2*measured || measured < 200*time.Millisecond {
				return fmt.Errorf("s2's client waits up to %v, and the console's p99 is %s", measured, cell)
			}
		}
		return nil
	})
}
