package test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
)

// stocked is a cluster with a bucket of files that take one blob each.
type stocked struct{ *cluster }

const stockBucket, stockFiles = "stock", 30

func stockedFile(i int) (key string, body []byte) { return fmt.Sprint(i), content(i, 50_000) }

func startStocked(t *testing.T, o local.Options) stocked {
	c := stocked{startCluster(t, o)}
	u := c.user("s1")
	must(t, u.createBucket(stockBucket))
	for i := range stockFiles {
		key, body := stockedFile(i)
		must(t, u.put(stockBucket, key, body))
	}
	c.awaitComplete()
	return c
}

func (c stocked) expectStock() {
	c.t.Helper()
	u := c.user("s1")
	for i := range stockFiles {
		key, body := stockedFile(i)
		must(c.t, u.expect(stockBucket, key, body))
	}
}

// withFlag returns a command in which a flag has another value.
func withFlag(command []string, flag, value string) []string {
	command = slices.Clone(command)
	command[slices.Index(command, flag)+1] = value
	return command
}

func digestsOf(t *testing.T, dir string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	if dir == "" {
		return nil
	}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name() != "ballast" {
			var content []byte
			content, err = os.ReadFile(path)
			digests[path] = sha256.Sum256(content)
		}
		return err
	}))
	return digests
}

// expectRefusal runs a command that must exit, say something, and leave a directory as it was, if one is given.
func expectRefusal(t *testing.T, command []string, dir, says string) {
	t.Helper()
	before := digestsOf(t, dir)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(out), says) {
		t.Errorf("want a refusal that says %q, got %v: %s", says, err, out)
	}
	if !maps.Equal(before, digestsOf(t, dir)) {
		t.Errorf("%s has changed", dir)
	}
}

func TestServersStartedUnderOtherNamesChangeNothing(t *testing.T) {
	share(t)
	c := startStocked(t, local.Options{Servers: 3})
	c.kill(c.serversBut()...)
	for _, p := range c.Servers {
		expectRefusal(t, withFlag(p.Command, "--name", p.Name+".example.com"), p.Dir, fmt.Sprintf("belongs to the server %q", p.Name))
	}
	c.restart(c.serversBut()...)
	c.expectStock()
	if servers := c.status().Servers; len(servers) != 3 {
		t.Errorf("the cluster has %d servers", len(servers))
	}
}

// The two clusters share their secret and their servers' names, as one that was copied from the other's scripts would.
func TestAnotherClustersDisksAreRefused(t *testing.T) {
	share(t)
	dirs := []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		writeSpecimenSecret(t, dir)
	}
	other := startStocked(t, local.Options{Servers: 3, Dir: dirs[0]})
	other.Stop()
	c := startStocked(t, local.Options{Servers: 3, Dir: dirs[1]})
	c.kill("s1")
	command, whole, pieces := c.Process("s1").Command, other.Process("s1").Dir, t.TempDir()
	must(t, os.CopyFS(filepath.Join(pieces, "pieces"), os.DirFS(filepath.Join(whole, "pieces"))))
	refusal := filepath.Join(pieces, "pieces") + " belongs to another cluster"

	expectRefusal(t, slices.Concat(command, []string{"--dir", pieces}), pieces, refusal)
	expectRefusal(t, append(withFlag(command, "--dir", t.TempDir()), "--dir", pieces), pieces, refusal)
	expectRefusal(t, withFlag(command, "--dir", whole), whole, filepath.Join(whole, "store")+" belongs to another cluster")
	c.kill("c3")
	member := other.Process("c3").Dir
	expectRefusal(t, withFlag(c.Process("c3").Command, "--dir", member), member, member+" belongs to another cluster")
	c.kill("c1", "c2")
	expectRefusal(t, slices.Concat(command, []string{"--dir", pieces}), pieces, refusal)
	c.restart(append(c.controls(), "s1")...)
	c.expectStock()
}

// Whichever config is the longer, members that are starting must not take another cluster's for their own.
func TestAControlPlaneIsNotFoundedOnAnotherClustersConfig(t *testing.T) {
	share(t)
	dirs := []string{t.TempDir(), t.TempDir()}
	for _, dir := range dirs {
		writeSpecimenSecret(t, dir)
	}
	other := startStocked(t, local.Options{Servers: 3, Dir: dirs[0]})
	for i := range 100 {
		must(t, other.user("s1").createBucket(fmt.Sprint("more-", i)))
	}
	other.Stop()
	c := startStocked(t, local.Options{Servers: 3, Dir: dirs[1]})
	for name, says := range map[string]string{"c2": "belong to different clusters", "s2": "has the config of another cluster"} {
		c.kill(append(c.controls(), "s2")...)
		p := c.Process(name)
		own := p.Command
		p.Command = withFlag(own, "--dir", other.Process(name).Dir)
		must(t, c.Restart("s2"))
		c.restart("c2", "c1")
		c.eventually(func() error {
			if log, _ := os.ReadFile(c.Process("c1").Log); !strings.Contains(string(log), says) {
				return fmt.Errorf("c1 has not said %q", says)
			}
			return nil
		})
		c.kill("c1", "c2", "s2")
		p.Command = own
		c.restart(append(c.controls(), "s2")...)
	}
	c.expectStock()
}

// Formats 1 and 2 wrote no labels, so their directories are known by what else they hold.
func TestSpecimensUnderOtherNamesAreRefused(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	c.kill("s1")
	for _, name := range []string{"format-1.zip", "format-2.zip"} {
		dir, _ := unpackSpecimen[specimen](t, filepath.Join(specimenDir, name))
		command := withFlag(c.Process("s1").Command, "--dir", filepath.Join(dir, "s1"))
		const anywhere = "" // the records must be opened to be recognized
		expectRefusal(t, command, anywhere, "another cluster")
		command = withFlag(command, "--name", "s1.example.com")
		command = withFlag(command, "--controls", c.Process("s1").Address) // its own port, where no controller answers
		expectRefusal(t, command, anywhere, `belongs to the server "s1"`)
	}
}

func TestADamagedLabelStopsNothingAndIsWrittenAgain(t *testing.T) {
	c := startWithSeveralDisks(t, false)
	c.kill("s1")
	sound := map[string][]byte{}
	for i, folder := range []string{c.dirs[0] + "/store", c.dirs[0] + "/pieces", c.dirs[1] + "/pieces"} {
		path := filepath.Join(folder, "owner")
		if label, err := os.ReadFile(path); err == nil {
			sound[path] = slices.Clone(label)
			label[i%2] ^= 2
			must(t, os.WriteFile(path, label, 0o600))
		}
	}
	must(t, os.WriteFile(c.dirs[2]+"/pieces/owner", content(1, 1024), 0o600))
	c.restart("s1")
	c.awaitAllPieces()
	if fetched := c.gauge("baton_repair_pieces_total"); fetched != 0 || len(sound) != 3 {
		t.Errorf("s1 fetched %d pieces, and had %d labels", fetched, len(sound))
	}
	for path, want := range sound {
		got, err := os.ReadFile(path)
		must(t, err)
		same(t, path, string(got), string(want))
	}
}

// The control members are lost too, since they refuse a directory that was made under another secret.
func TestDirectoriesOutliveTheSecretAndTheControlMembers(t *testing.T) {
	share(t)
	dir := t.TempDir()
	port, release, err := local.FreePorts(local.PortsFor(3))
	must(t, err)
	t.Cleanup(release)
	c := startStocked(t, local.Options{Servers: 3, Dir: dir, Port: port, Plain: true})
	c.Stop()
	for _, name := range c.controls() {
		c.wipe(name)
	}
	must(t, os.RemoveAll(filepath.Join(c.Process("s2").Dir, "store")))
	writeSpecimenSecret(t, dir)
	stocked{startCluster(t, local.Options{Servers: 3, Dir: dir, Port: port})}.expectStock()
}

// startTwin runs a server's command on other ports and an empty directory, and returns its endpoint and its log's path.
func (c *cluster) startTwin(name string) (endpoint, log string) {
	port, release, err := local.FreePorts(3)
	must(c.t, err)
	c.t.Cleanup(release)
	command, log := withFlag(c.Process(name).Command, "--dir", c.t.TempDir()), filepath.Join(c.t.TempDir(), "log")
	for i, flag := range []string{"--listen", "--peer-listen", "--monitor-listen"} {
		command = withFlag(command, flag, fmt.Sprint("127.0.0.1:", port+i))
	}
	out, err := os.Create(log)
	must(c.t, err)
	defer out.Close()
	twin := exec.CommandContext(c.t.Context(), command[0], command[1:]...)
	twin.Stderr = out
	must(c.t, twin.Start())
	c.t.Cleanup(func() { _ = twin.Wait() }) // the context has killed it
	return fmt.Sprint("http://127.0.0.1:", port), log
}

func TestAReplacedProcessThatWakesAnswersNothing(t *testing.T) {
	share(t)
	c := startStocked(t, local.Options{Servers: 3})
	old := c.Process("s2")
	twin, log := c.startTwin("s2")
	c.eventually(func() error {
		if status, _ := fetch(twin + "/-/ready"); status == http.StatusOK {
			t.Fatal("a second process has taken the name of one that is running")
		}
		if said, _ := os.ReadFile(log); !strings.Contains(string(said), "is still reporting as s2") {
			return fmt.Errorf("the second process says: %s", said)
		}
		return nil
	})
	must(t, c.Pause("s2"))
	c.awaitStatus(twin+"/-/ready", http.StatusOK)
	c.awaitComplete()

	must(t, c.Resume("s2"))
	c.awaitStatus(old.Endpoint+"/-/ready", http.StatusServiceUnavailable)
	c.eventually(func() error {
		if status, why := fetch(old.Monitor + "/-/ready"); status != http.StatusServiceUnavailable || !strings.Contains(why, "has started as s2") {
			return fmt.Errorf("the old process's monitor says %d: %s", status, why)
		}
		return nil
	})
	if err := c.user("s2").put(stockBucket, "late", content(0, 50_000)); errorCode(err) != "ServiceUnavailable" {
		t.Errorf("a write through the old process: %v", err)
	}
	c.awaitStatus(old.Monitor+"/-/live", http.StatusOK)
	c.awaitStatus(twin+"/-/ready", http.StatusOK)
	c.expectStock()
	must(t, c.user("s1").expect(stockBucket, "late", nil))
}
