//go:build browser

package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
)

func TestTheConsoleShowsGatewaysVersionsAndTheBackup(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3, TLS: true}), startVault(t)
	gateway := c.addGateway()
	u := c.user("s1")
	must(t, u.createBucket("ink"))
	must(t, u.enableVersioning("ink"))
	must(t, u.put("ink", "file", content(1, 100<<10)))
	must(t, u.put("ink", "file", content(2, 100<<10)))
	snapshot := c.backUpTo(vault).Snapshot
	c.startConsole(vault, "--gateways", c.Process(gateway).Endpoint)
	b := openBrowser(t)
	b.do(chromedp.Navigate(c.Console))
	b.signIn("ana", c.ConsolePassword)
	b.see("#usage", "200 KiB in 2 files")
	b.see("#usage", "Versioning is enabled")
	b.see("#backup .good", snapshot)
	b.see("#gateways", c.Process(gateway).Endpoint)
	b.see("#gateways .good", "ready")
	c.kill(gateway)
	b.see("#gateways .bad", "unreachable")
	b.see("#verdict", "1 gateway not ready")
}

func TestTheConsoleWarnsOfABackupThatIsNotFresh(t *testing.T) {
	share(t)
	good := backup.Snapshot{Name: "good", Time: time.Now().Add(-72 * time.Hour), Complete: true}
	flawed := backup.Snapshot{Name: "flawed", Time: time.Now(), Complete: true, Failed: 1}
	unfinished := backup.Snapshot{Name: "unfinished", Time: time.Now()}
	b := openBrowser(t)
	for _, c := range []struct {
		list           []backup.Snapshot
		err            error
		selector, text string
	}{
		{[]backup.Snapshot{good, flawed, unfinished}, nil, "#backup .warn", "began 3 days ago"},
		{[]backup.Snapshot{unfinished}, nil, "#backup", "1 run unfinished"},
		{nil, nil, "#backup .warn", "no good snapshot"},
		{nil, errors.New(markup), "#backup", "Its age is not known.\n\nThe vault cannot be read: " + markup},
	} {
		script := scriptedController{snapshots: func(context.Context) ([]backup.Snapshot, error) { return c.list, c.err }}
		b.do(chromedp.Navigate(script.console(t)("ana")))
		b.see(c.selector, c.text)
	}
}
