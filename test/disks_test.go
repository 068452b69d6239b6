package test

import (
	"bytes"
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
	"baton.example/baton/internal/sys/inject"
)

func (c *severalDisks) gauge(series string) int64 { return c.serverGauge("s1", series) }

// serverGauge returns a series from a server's monitoring port, or -1 if it has none.
func (c *cluster) serverGauge(server, series string) int64 {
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

func (c *severalDisks) dirGauge(name, dir string) int64 {
	c.t.Helper()
	return c.gauge(fmt.Sprintf("baton_dir_%s{dir=%q}", name, dir))
}

// severalDisks is a cluster of three, whose s1 has two more directories, and a bucket of files that take one blob each.
type severalDisks struct {
	*cluster
	dirs  []string
	files int
}

const disksBucket = "disks"

// With faulty, s1 obeys the signals of package inject, for its second directory alone.
func startWithSeveralDisks(t *testing.T, faulty bool) *severalDisks {
	share(t)
	c := &severalDisks{cluster: startCluster(t, local.Options{Servers: 3})}
	c.dirs = []string{c.Process("s1").Dir, t.TempDir(), t.TempDir()}
	t.Cleanup(c.Stop) // before those directories are removed
	c.kill("s1")
	c.wipe("s1")
	c.Process("s1").Command = append(c.Process("s1").Command, "--dir", c.dirs[1], "--dir", c.dirs[2])
	if faulty {
		program := variant(t, "-tags", "inject")
		c.Process("s1").Command = append([]string{"env", inject.OnlyDir + "=" + c.dirs[1], program}, c.Process("s1").Command[1:]...)
	}
	c.restart("s1")
	must(t, c.user("s2").createBucket(disksBucket))
	c.addFiles("s2")
	c.awaitAllPieces()
	for _, dir := range c.dirs {
		if used := c.dirGauge("used_bytes", dir); used < 100_000 {
			t.Fatalf("%s has %d bytes of pieces", dir, used)
		}
	}
	return c
}

// addFiles writes enough for each directory to get some.
func (c *severalDisks) addFiles(server string) {
	c.t.Helper()
	u := c.user(server)
	for range 90 {
		must(c.t, u.put(disksBucket, fmt.Sprint(c.files), content(c.files, 100_000)))
		c.files++
	}
}

func (c *severalDisks) readFiles() {
	c.t.Helper()
	u := c.user("s1")
	for i := range c.files {
		must(c.t, u.expect(disksBucket, fmt.Sprint(i), content(i, 100_000)))
	}
}

func (c *severalDisks) awaitAllPieces() {
	c.t.Helper()
	c.eventually(func() error {
		if held, unfinished := c.gauge("baton_pieces"), c.gauge("baton_groups_unfinished"); held < int64(c.files) || unfinished != 0 {
			return fmt.Errorf("s1 has %d of %d pieces, and %d groups to finish", held, c.files, unfinished)
		}
		return nil
	})
}

// checkOnlyOneDiskWasLost ends by reading every file when only s1 has its bytes.
func (c *severalDisks) checkOnlyOneDiskWasLost(lost string) {
	c.t.Helper()
	c.eventually(func() error {
		if c.dirGauge("failed", lost) != 1 {
			return fmt.Errorf("%s has not failed", lost)
		}
		return nil
	})
	c.awaitAllPieces()
	for _, dir := range c.dirs {
		if dir != lost && c.dirGauge("failed", dir) != 0 {
			c.t.Errorf("%s has failed too", dir)
		}
	}
	if fetched := c.gauge("baton_repair_pieces_total"); fetched == 0 || fetched >= int64(c.files) {
		c.t.Errorf("s1 fetched %d of %d pieces, after losing one disk of three", fetched, c.files)
	}
	c.kill("s2", "s3")
	must(c.t, os.RemoveAll(filepath.Join(c.Process("s2").Dir, "pieces")))
	c.restart("s2")
	c.readFiles()
}

func TestAMissingDirectoryCostsOnlyItsPiecesAndIsNotRefilled(t *testing.T) {
	c := startWithSeveralDisks(t, false)
	c.kill("s1")
	must(t, os.RemoveAll(c.dirs[1]))
	c.restart("s1")
	c.checkOnlyOneDiskWasLost(c.dirs[1])
	if _, err := os.Stat(c.dirs[1]); err == nil {
		t.Error("the missing directory was made again")
	}
}

func TestADiskThatFailsCostsOnlyItsPieces(t *testing.T) {
	c := startWithSeveralDisks(t, true)
	must(t, c.Signal("s1", inject.FailedDisk))
	c.addFiles("s1")
	c.checkOnlyOneDiskWasLost(c.dirs[1])
}

// The minute after which such a disk has failed passes in fake time, in the holder's TestAFailedDiskCostsOnlyItsGroups.
func TestADiskThatHangsHoldsUpNoRequestAndNoOtherDisk(t *testing.T) {
	c := startWithSeveralDisks(t, true)
	before := c.dirGauge("used_bytes", c.dirs[2])
	must(t, c.Signal("s1", inject.FrozenDisk))
	c.addFiles("s1")
	c.readFiles()
	c.awaitStatus(c.Process("s1").Endpoint+"/-/ready", http.StatusOK)
	if held := c.gauge("baton_pieces"); held >= int64(c.files) || c.dirGauge("used_bytes", c.dirs[2]) <= before {
		t.Errorf("s1 has %d of %d pieces: one disk should have taken no more, and another should", held, c.files)
	}
	must(t, c.Signal("s1", inject.FrozenDisk))
	c.awaitAllPieces()
}

func TestDirectoriesInAnotherOrder(t *testing.T) {
	c := startWithSeveralDisks(t, false)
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
	if fetched := c.gauge("baton_repair_pieces_total"); fetched != 0 {
		t.Errorf("s1 fetched %d pieces", fetched)
	}
}

func TestAnIdleDiskThatIsEmptiedIsNoticedAndMayBeDestroyedOnceRepaired(t *testing.T) {
	c := startWithSeveralDisks(t, false)
	must(t, os.RemoveAll(filepath.Join(c.dirs[1], "pieces", "data-0")))
	c.prints("drain s1 --in 3s --dir "+c.dirs[1], "may be destroyed")
	if held := c.gauge("baton_pieces"); held < int64(c.files) {
		t.Errorf("s1 has %d of %d pieces", held, c.files)
	}
	c.checkOnlyOneDiskWasLost(c.dirs[1])
}

func TestADataFileThatIsCutShortIsNotCountedAsCopies(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"stopped", "running"} {
		t.Run(when, func(t *testing.T) {
			c := startWithSeveralDisks(t, false)
			used := c.dirGauge("used_bytes", c.dirs[1])
			if when == "stopped" {
				c.kill("s1")
			}
			path := filepath.Join(c.dirs[1], "pieces", "data-0")
			content, err := os.ReadFile(path)
			must(t, err)
			must(t, os.Truncate(path, int64(len(bytes.TrimRight(content, "\x00")))-used/2))
			if when == "running" {
				c.checkOnlyOneDiskWasLost(c.dirs[1])
				return
			}
			c.restart("s1")
			c.awaitComplete()
			damaged, fetched := c.dirGauge("damaged_pieces_total", c.dirs[1]), c.gauge("baton_repair_pieces_total")
			if held := c.gauge("baton_pieces"); damaged <= 0 || fetched < damaged || held != int64(c.files) {
				t.Fatalf("when all was complete, s1 had lost %d pieces, fetched %d, and held %d of %d", damaged, fetched, held, c.files)
			}
		})
	}
}
