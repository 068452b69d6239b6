//go:build browser

package test

import (
	"context"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// tab is a page in a headless Chromium of its own. Its methods fail the test when something goes wrong.
type tab struct {
	t   testing.TB
	ctx context.Context
}

// openBrowser finds chromium on the PATH.
func openBrowser(t testing.TB, more ...chromedp.ExecAllocatorOption) tab {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.DisableGPU, chromedp.WindowSize(1440, 1200),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.WSURLReadTimeout(patience))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // or else it refuses to start
	}
	ctx, end := chromedp.NewExecAllocator(context.Background(), append(options, more...)...)
	t.Cleanup(end)
	ctx, end = chromedp.NewContext(ctx)
	t.Cleanup(end)
	if err := chromedp.Do(ctx); err != nil {
		t.Fatalf("starting Chromium: %v", err)
	}
	return tab{t, ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

// evaluate returns the value of a JavaScript expression, awaited if it is a promise.
func evaluate[T any](b tab, expression string) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatalf("%.200s: %v", expression, err)
	}
	return value
}

func (b tab) click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

// enter types text in place of what a field holds.
func (b tab) enter(selector, text string) {
	b.t.Helper()
	b.do(chromedp.WaitVisible(chromedp.CSS(selector)))
	evaluate[chromedp.Void](b, element(selector)+".select()")
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text))
}

// see waits until an element shows a text.
func (b tab) see(selector, text string) {
	b.t.Helper()
	for giveUp := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		shown := evaluate[string](b, "(e => e?.checkVisibility() ? e.innerText : '')("+element(selector)+")")
		if strings.Contains(shown, text) {
			return
		}
		if time.Now().After(giveUp) {
			b.t.Fatalf("%s shows %q, and not %q", selector, shown, text)
		}
	}
}

func element(selector string) string {
	quoted, _ := json.Marshal(selector) // a string always marshals
	return "document.querySelector(" + string(quoted) + ")"
}
