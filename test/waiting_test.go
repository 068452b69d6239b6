package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// saysWhileWaiting runs a command line until it has written something to stderr, and then ends it.
func (c *cluster) saysWhileWaiting(line, want string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, append(strings.Fields(line), "--cluster", c.File)...)
	stderr, err := cmd.StderrPipe()
	must(c.t, err)
	must(c.t, cmd.Start())
	var said string
	for lines := bufio.NewScanner(stderr); !strings.Contains(said, want) && lines.Scan(); {
		said += lines.Text() + "\n"
	}
	cancel()
	_ = cmd.Wait() // it has been killed
	if !strings.Contains(said, want) || strings.Contains(said, "baton: ") {
		c.t.Fatalf("baton %s: want %q before it ends, and it said:\n%s", line, want, said)
	}
}

// putMany stores files whose keys are numbers.
func (c *cluster) putMany(bucket string, files, size int) {
	c.t.Helper()
	users := slices.Repeat([]user{c.user("s1")}, 8)
	must(c.t, errors.Join(race(users, func(first int, u user) (err error) {
		for i := first; i < files && err == nil; i += len(users) {
			err = u.put(bucket, fmt.Sprint(i), content(i, size))
		}
		return err
	})...))
}

func TestCommandsSayWhatTheyWaitForAndFinishedPlansSaySo(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 5})
	must(t, c.user("s1").createBucket("bucket"))
	c.putMany("bucket", 20, 20<<10)
	state := func(plan string) string {
		out, err := c.typed("status")
		must(t, err)
		_, row, _ := strings.Cut(out, "\n"+plan+" ")
		row, _, _ = strings.Cut(row, "\n")
		return row[strings.LastIndex(row, "  ")+2:]
	}

	later := scripted[api.Moved](c, "move --bucket bucket --in 1h")
	c.saysWhileWaiting("wait --until settled", "plan "+later.Plan+" starts at")
	same(t, "a plan for later", state(later.Plan), "planned")
	c.prints("cancel "+later.Plan, "is cancelled")

	now := scripted[api.Moved](c, "move --bucket bucket --in 0s")
	c.awaitComplete()
	same(t, "a finished plan", state(now.Plan), "complete")

	// s3 is alone in its zone, so it is in every route and group, and no other server may stop while it is down.
	const dead = "s3"
	leaver := slices.DeleteFunc(c.owners("bucket"), func(name string) bool { return name == dead })[0]
	c.saysWhileWaiting("drain "+leaver+" --in 1h", "(plan p3 starts at")
	if plans := c.status().Plans; !plans[1].Complete || plans[2].Complete {
		t.Errorf("the plans are %+v", plans)
	}
	c.prints("cancel p3", "is cancelled")

	// The route cannot complete without all three owners.
	c.kill(dead)
	c.awaitHealth(dead, api.Down)
	c.saysWhileWaiting("wait --until complete", "servers down: ["+dead+"]")
	c.saysWhileWaiting("redeploy --exec true", "waiting for "+dead+", which is down")
	c.saysWhileWaiting("drain "+leaver+" --in 0s", "servers down: ["+dead+"]")
	c.eventually(func() error {
		if got := state("p4"); !slices.Contains([]string{"handing over", "moving"}, got) {
			return fmt.Errorf("a drain that cannot complete is %q", got)
		}
		return nil
	})

	c.kill("c2", "c3")
	c.saysWhileWaiting("wait --until complete", "waiting: no controller")
	c.saysWhileWaiting("control recover", "only 1 of 3 control members answer, and 2 must: start "+c.Process("c2").Address)
}
