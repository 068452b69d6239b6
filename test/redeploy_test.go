package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// askTest is a redeploy's command. It leaves the restart to the test, whose children the servers are.
const askTest = `cd "$ASKS" && echo "$BATON_SERVER $BATON_ENDPOINT" > ask.new && mv ask.new ask
until [ -e answer ] || [ ! -d "$ASKS" ]; do sleep 0.05; done; read code < answer; rm answer; exit "$code"`

// rollout runs `baton redeploy` and plays its command.
type rollout struct {
	*cluster
	asks, next string // a directory, and the program to restart servers with
	restarts   map[string]int
}

type redeployRun struct {
	*exec.Cmd
	stdout bytes.Buffer
	stderr string // a file, since an orphaned command would hold a pipe open
}

func (r *rollout) run() *redeployRun {
	run := &redeployRun{Cmd: exec.CommandContext(r.t.Context(), r.next, "redeploy", "--cluster", r.File, "--json", "--exec", askTest)}
	stderr, err := os.CreateTemp(r.t.TempDir(), "stderr")
	must(r.t, err)
	defer stderr.Close()
	run.Env, run.Stdout, run.Stderr, run.stderr = append(os.Environ(), "ASKS="+r.asks), &run.stdout, stderr, stderr.Name()
	must(r.t, run.Start())
	return run
}

func (r *rollout) awaitSaying(run *redeployRun, words string) {
	r.t.Helper()
	r.eventually(func() error {
		if said, err := os.ReadFile(run.stderr); !strings.Contains(string(said), words) {
			return errors.Join(err, fmt.Errorf("redeploy has not said %q, but %q", words, said))
		}
		return nil
	})
}

func (r *rollout) expectFailure(run *redeployRun, words string) {
	r.t.Helper()
	r.awaitSaying(run, words)
	if run.Wait() == nil {
		r.t.Fatalf("redeploy said %q and succeeded", words)
	}
}

// asked waits for the command to be run, and returns its server, which no request may consult.
func (r *rollout) asked() string {
	r.t.Helper()
	var ask []byte
	r.eventually(func() (err error) {
		ask, err = os.ReadFile(filepath.Join(r.asks, "ask"))
		return err
	})
	must(r.t, os.Remove(filepath.Join(r.asks, "ask")))
	name, endpoint, _ := strings.Cut(strings.TrimSpace(string(ask)), " ")
	if endpoint != r.Process(name).Endpoint {
		r.t.Fatalf("the command was given %q", ask)
	}
	r.expectUnconsulted(name)
	return name
}

func (c *cluster) expectUnconsulted(server string) {
	c.t.Helper()
	routes, err := c.operator.Routes("")
	must(c.t, err)
	for _, route := range routes {
		for _, w := range slices.Backward(route.Windows) {
			if w.State != api.Planned && slices.Contains(w.Owners, server) {
				c.t.Errorf("requests consult %s: %+v", server, route)
			}
			if w.State == api.Settled || w.State == api.Complete {
				break
			}
		}
	}
}

func (r *rollout) answer(code string) {
	must(r.t, os.WriteFile(filepath.Join(r.asks, "answer.new"), []byte(code+"\n"), 0o600))
	must(r.t, os.Rename(filepath.Join(r.asks, "answer.new"), filepath.Join(r.asks, "answer")))
}

func (r *rollout) upgrade(name string) {
	must(r.t, r.Terminate(name))
	r.Process(name).Command[0] = r.next
	r.restart(name)
	r.restarts[name]++
	r.expectUnconsulted(name)
	r.answer("0")
}

func TestRedeployToAnotherBuildUnderLoad(t *testing.T) {
	share(t)
	next := variant(t, "-ldflags", "-X main.version=next")
	options := forgetful()
	options.Servers = 6
	r := &rollout{cluster: startCluster(t, options), asks: t.TempDir(), next: next, restarts: map[string]int{}}
	if old := r.status().Servers[0].Build; old == "" || old == "next" {
		t.Fatalf("the first build is %q", old)
	}
	load := r.startLoad()

	run := r.run()
	r.upgrade(r.asked())
	name := r.asked()
	r.expectFailure(r.run(), "another redeploy is running")

	r.logf("killing redeploy while its command for %s runs", name)
	must(t, run.Process.Kill())
	_ = run.Wait()
	run = r.run()
	r.awaitSaying(run, "waiting for the commands of the interrupted redeploy")
	r.upgrade(name)

	name = r.asked()
	r.logf("failing the command for %s, which it has stopped", name)
	must(t, r.Terminate(name))
	r.answer("3")
	r.expectFailure(run, "restarting "+name+": exit status 3")
	r.expectUnconsulted(name)
	run = r.run()
	if again := r.asked(); again != name {
		t.Fatalf("redeploy went on with %s while %s was down", again, name)
	}
	r.upgrade(name)

	for _, member := range r.controls() { // one of them is the controller
		name = r.asked()
		r.kill(member)
		r.upgrade(name)
		r.restart(member)
	}
	var result admin.Redeployed
	must(t, errors.Join(run.Wait(), json.Unmarshal(run.stdout.Bytes(), &result)))
	if len(result.Restarted) != options.Servers || !result.Resumed {
		t.Errorf("%+v", result)
	}
	r.awaitComplete()
	for _, s := range r.status().Servers {
		if s.Build != "next" || r.restarts[s.Name] != 1 {
			t.Errorf("%s runs build %q after %d restarts", s.Name, s.Build, r.restarts[s.Name])
		}
	}
	load.verifyUnharmed()
}

// The first redeploy must copy nothing. Before the second an owner loses its disk, so at first the bucket's blobs have
// two holders, and neither may stop.
func TestRedeployWaitsForThirdCopiesAndMovesNoOldBytes(t *testing.T) {
	share(t)
	const bucket, files, inline, blob = "archive", 200, 12 << 10, 1 << 20
	c := startCluster(t, local.Options{Servers: 4})
	name := func(i int) string { return fmt.Sprintf("file-%03d", i) }
	writer := c.user("s1")
	must(t, writer.createBucket(bucket))
	for i := range files {
		must(t, writer.put(bucket, name(i), content(i, []int{inline, blob}[i%2])))
	}
	owners := c.owners(bucket)
	borrower := c.serversBut(owners...)[0]

	// Nothing reads during this one, since a read that finds the third owner slow writes its file to the borrower.
	c.awaitComplete()
	var before []api.Server
	c.eventually(func() error { // the figures in status lag behind the writes
		before = c.status().Servers
		if i := slices.IndexFunc(before, func(s api.Server) bool { return s.Name != borrower && recordBytes(s) < files/2*inline }); i >= 0 {
			return fmt.Errorf("%s reports only %d bytes", before[i].Name, recordBytes(before[i]))
		}
		return nil
	})
	pieces := map[string]int64{}
	for i := 1; i < files; i += 2 {
		for _, server := range c.locate(bucket, name(i)).Bytes {
			pieces[server]++
		}
	}
	checkPieces := func() error {
		for _, s := range c.status().Servers {
			if s.Pieces > pieces[s.Name] {
				return fmt.Errorf("%s had %d pieces, and now has %d", s.Name, pieces[s.Name], s.Pieces)
			}
		}
		return nil
	}
	c.restartEach(c.Terminate, func(server string) error {
		if server == borrower { // a restart within a chain that it has borrowed in would make it pull
			c.awaitRoutesComplete()
		}
		time.Sleep(2 * time.Second) // for the controller to find it down, and for any copying to show
		return checkPieces()
	})
	must(t, checkPieces())
	for i, s := range c.status().Servers {
		if grown := recordBytes(s) - recordBytes(before[i]); grown >= files/2*inline/2 {
			t.Errorf("%s has grown by %d bytes (the borrower is %s)", s.Name, grown, borrower)
		}
	}

	// Turns go in order of id, so the others' come first.
	last := slices.MaxFunc(slices.DeleteFunc(c.status().Servers, func(s api.Server) bool { return s.Name == borrower }),
		func(a, b api.Server) int { return int(a.ID) - int(b.ID) }).Name
	c.kill(last)
	c.wipe(last)
	c.restart(last)

	c.restartEach(c.Kill, func(string) error {
		for i := files - 1; i >= 0; i-- { // repair comes to the last names last
			at, err := c.operator.Locate(bucket, name(i))
			if err != nil || len(at.Record) < 2 || at.Copies < 2 {
				return errors.Join(err, fmt.Errorf("too few copies: %+v", at))
			}
		}
		return nil
	})
}

// restartEach redeploys, calls whileDown in between, and returns once every route is complete.
func (c *cluster) restartEach(stop, whileDown func(server string) error) {
	c.t.Helper()
	_, err := c.operator.Redeploy(c.t.Context(), admin.Redeploy{Timeout: patience, Restart: func(turn api.Turn) error {
		return errors.Join(stop(turn.Name), whileDown(turn.Name), c.Restart(turn.Name))
	}})
	must(c.t, err)
	c.awaitComplete()
}

// recordBytes is what a server's records take on its disk.
func recordBytes(s api.Server) int64 {
	for _, d := range s.Disks {
		s.Used -= d.Used
	}
	return s.Used
}
