package test

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// typed runs an operator's command line, and returns its stdout.
func (c *cluster) typed(line string) (string, error) {
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(c.t.Context(), binary, append(strings.Fields(line), "--cluster", c.File)...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	if err := cmd.Run(); err != nil {
		return "", fmt.Errorf("baton %s: %w: %s", line, err, &stderr)
	}
	return stdout.String(), nil
}

// prints expects a command line to succeed and to print something.
func (c *cluster) prints(line, want string) {
	c.t.Helper()
	out, err := c.typed(line)
	must(c.t, err)
	if !strings.Contains(out, want) {
		c.t.Fatalf("baton %s: want %q in:\n%s", line, want, out)
	}
}

// fails expects a command line to fail and to say something.
func (c *cluster) fails(line, want string) {
	c.t.Helper()
	if _, err := c.typed(line); err == nil || !strings.Contains(err.Error(), want) {
		c.t.Fatalf("baton %s: got %v, want an error with %q", line, err, want)
	}
}

// scripted runs a command line with --json.
func scripted[Result any](c *cluster, line string) Result {
	c.t.Helper()
	return ask[Result](c, strings.Fields(line)...)
}

func TestOperatorCommandsUnderLoad(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	l := c.startLoad()
	routes := func() int { return len(scripted[[]api.Route](c, "routes --bucket "+l.hot)) }

	for _, line := range []string{"move --routes 2", "split " + l.hot, "rebalance", "drain s1"} {
		c.prints(line+" --dry-run", "Dry run")
	}
	if plans := scripted[api.Status](c, "status").Plans; len(plans) > 0 {
		t.Fatalf("dry runs made plans: %+v", plans)
	}
	for _, line := range []string{"move --routes 2", "split " + l.hot, "drain s1 --wait=false"} {
		c.prints("cancel "+scripted[api.Moved](c, line+" --in 1h").Plan, "is cancelled")
	}
	c.prints("split "+l.hot, "is complete")
	if routes() != 2 {
		t.Fatalf("a split left %d routes", routes())
	}

	c.prints("drain s1 --in 1s", "may be destroyed")
	c.kill("s1")
	c.wipe("s1")
	if s := scripted[api.Status](c, "wait --until complete"); s.Routes.Short > 0 {
		t.Errorf("%d routes are short of copies without the drained server", s.Routes.Short)
	}
	c.restart("s1")
	c.prints("status", "up, drained")
	c.prints("drain s1 --undo", "takes routes again")
	if moved := scripted[api.Moved](c, "rebalance --in 1s --wait"); moved.Routes == 0 || moved.Bytes == 0 {
		t.Errorf("the new s1 was given nothing: %+v", moved)
	}
	c.prints("status", "0 routes short of three")
	for line, want := range map[string]string{
		"drain s9": `no server "s9"`, "split nothing": `no bucket "nothing"`, "cancel p99": "no plan p99", "salvage s2": "s2 is up",
	} {
		if _, err := c.typed(line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	l.verifyUnharmed()
}

// The survivor misses the second write, so salvage loses it. It must stay lost when a disk that has it comes back.
func TestSalvageServesWhatIsLeftAndNeverCountsTheOldDisks(t *testing.T) {
	share(t)
	const bucket = "salvaged"
	c := startCluster(t, local.Options{Servers: 6})
	must(t, c.user("s1").createBucket(bucket))
	owners := c.owners(bucket)
	lost, survivor, u := owners[:2], owners[2], c.user(c.serversBut(owners...)[0])
	first := content(1, 100<<10)
	must(t, u.put(bucket, "file", first))
	c.eventually(func() error {
		if at := scripted[admin.Location](c, "locate "+bucket+" file"); at.Copies < 3 || len(at.Record) < 3 {
			return fmt.Errorf("not on all three yet: %+v", at)
		}
		return nil
	})
	c.kill(survivor)
	must(t, u.put(bucket, "file", content(2, 100<<10)))
	c.kill(lost...)
	c.restart(survivor)
	if err := u.expect(bucket, "file", first); errorCode(err) != "ServiceUnavailable" {
		t.Fatalf("want a refusal, got %v", err)
	}

	line := "salvage " + strings.Join(lost, " ")
	c.eventually(func() error { _, err := c.typed(line); return err })
	c.prints(line, "had not reached "+survivor)
	c.prints("status", "1 refusing")
	c.prints(line+" --accept-data-loss", "Salvaged: 1 route")
	c.restart(lost...)
	for _, server := range c.serversBut() {
		must(t, c.user(server).expect(bucket, "file", first))
	}
	c.awaitComplete()
	must(t, u.expect(bucket, "file", first))
	must(t, u.put(bucket, "file", nil))
}
