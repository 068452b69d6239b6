package test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// gauge returns a series from a server's monitoring port, or -1 if it has none.
func (c *cluster) gauge(server, series string) int64 {
	c.t.Helper()
	req, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.Process(server).Monitor+"/metrics", nil)
	must(c.t, err)
	resp, err := http.DefaultClient.Do(req)
	must(c.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	must(c.t, err)
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.*)$`).FindSubmatch(text)
	if match == nil {
		return -1
	}
	value, err := strconv.ParseFloat(string(match[1]), 64)
	must(c.t, err)
	return int64(value)
}

func (c *cluster) dirGauge(server, name, dir string) int64 {
	c.t.Helper()
	return c.gauge(server, fmt.Sprintf("baton_dir_%s{dir=%q}", name, dir))
}

// severalDisks is a cluster of three, whose s1 has two more directories, and a bucket of files that take one blob each.
type severalDisks struct {
	*cluster
	dirs []string
}

const (
	disksBucket = "disks"
	disksFiles  = 90
)

func startWithSeveralDisks(t *testing.T) severalDisks {
	share(t)
	c := severalDisks{cluster: startCluster(t, local.Options{Servers: 3})}
	c.dirs = []string{c.Process("s1").Dir, t.TempDir(), t.TempDir()}
	t.Cleanup(c.Stop) // before those directories are removed
	c.kill("s1")
	c.wipe("s1")
	c.Process("s1").Command = append(c.Process("s1").Command, "--dir", c.dirs[1], "--dir", c.dirs[2])
	c.restart("s1")
	u := c.user("s2")
	must(t, u.createBucket(disksBucket))
	for i := range disksFiles {
		must(t, u.put(disksBucket, fmt.Sprint(i), content(i, 100_000)))
	}
	c.awaitAllPieces()
	for _, dir := range c.dirs {
		if used := c.dirGauge("s1", "used_bytes", dir); used < 100_000 {
			t.Fatalf("%s has %d bytes of pieces", dir, used)
		}
	}
	return c
}

func (c severalDisks) awaitAllPieces() {
	c.t.Helper()
	c.eventually(func() error {
		if held, unfinished := c.gauge("s1", "baton_pieces"), c.gauge("s1", "baton_groups_unfinished"); held < disksFiles || unfinished != 0 {
			return fmt.Errorf("s1 has %d of %d pieces, and %d groups to finish", held, disksFiles, unfinished)
		}
		return nil
	})
}

// checkOnlyOneDiskWasLost ends by reading every file when only s1 has its bytes.
func (c severalDisks) checkOnlyOneDiskWasLost(lost string) {
	c.t.Helper()
	c.eventually(func() error {
		if c.dirGauge("s1", "failed", lost) != 1 {
			return fmt.Errorf("%s has not failed", lost)
		}
		return nil
	})
	c.awaitAllPieces()
	for _, dir := range c.dirs {
		if dir != lost && c.dirGauge("s1", "failed", dir) != 0 {
			c.t.Errorf("%s has failed too", dir)
		}
	}
	if fetched := c.gauge("s1", "baton_repair_pieces_total"); fetched == 0 || fetched >= disksFiles {
		c.t.Errorf("s1 fetched %d of %d pieces, after losing one disk of three", fetched, disksFiles)
	}
	c.kill("s2", "s3")
	must(c.t, os.RemoveAll(filepath.Join(c.Process("s2").Dir, "pieces")))
	c.restart("s2")
	for i := range disksFiles {
		must(c.t, c.user("s1").expect(disksBucket, fmt.Sprint(i), content(i, 100_000)))
	}
}

func TestAMissingDirectoryCostsOnlyItsPiecesAndIsNotRefilled(t *testing.T) {
	c := startWithSeveralDisks(t)
	c.kill("s1")
	must(t, os.RemoveAll(c.dirs[1]))
	c.restart("s1")
	c.checkOnlyOneDiskWasLost(c.dirs[1])
	if _, err := os.Stat(c.dirs[1]); err == nil {
		t.Error("the missing directory was made again")
	}
}

func TestDirectoriesInAnotherOrder(t *testing.T) {
	c := startWithSeveralDisks(t)
	c.kill("s1")
	command := c.Process("s1").Command
	swap := func(a, b string) {
		i, j := slices.Index(command, a), slices.Index(command, b)
		command[i], command[j] = b, a
	}
	swap(c.dirs[0], c.dirs[1])
	out, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput()
	if want := c.dirs[0] + " holds a server's records, so it must come first"; err == nil || !strings.Contains(string(out), want) {
		t.Fatalf("with the records second: %v: %s", err, out)
	}
	swap(c.dirs[0], c.dirs[1])
	swap(c.dirs[1], c.dirs[2])
	c.restart("s1")
	c.awaitAllPieces()
	if fetched := c.gauge("s1", "baton_repair_pieces_total"); fetched != 0 {
		t.Errorf("s1 fetched %d pieces", fetched)
	}
}
