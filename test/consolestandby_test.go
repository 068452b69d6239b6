//go:build browser

package test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/proto/api"
)

func TestTheConsoleShowsAStandbysLag(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	must(t, east.user("s1").createBucket("ink"))
	west.startConsole()
	worker := west.startWorker(east)
	b := openBrowser(t)
	b.do(chromedp.Navigate(west.Console))
	b.signIn("ana", west.ConsolePassword)
	b.see("#verdict", "Standby, ")

	// This report stands for that of a worker which stopped hours ago.
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()
	west.eventually(func() error { // the worker's last report may come after this one
		err := west.operator.ReportStandby(api.StandbyReport{Resolved: time.Now().Add(-190 * time.Minute)})
		if shown := evaluate[string](b, element("#verdict")+".innerText"); !strings.Contains(shown, "Standby, 3 h") {
			return errors.Join(err, fmt.Errorf("the verdict is %q", shown))
		}
		return nil
	})

	_, err := askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	b.see("#verdict", "Healthy")
}
