package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/format"
)

const nextFormat = format.Newest + 1

// buildNextRelease builds this program as a later release would change it: one more format, and one more field in every record.
func buildNextRelease(t *testing.T) string {
	dir := t.TempDir()
	internal, err := filepath.Abs("../internal/proto")
	must(t, err)
	replace := map[string]string{}
	edit := func(file, from, to string) {
		source, err := os.ReadFile(filepath.Join(dir, file))
		must(t, err)
		if strings.Count(string(source), from) != 1 {
			t.Fatalf("%s does not have exactly one %q", file, from)
		}
		must(t, os.WriteFile(filepath.Join(dir, file), []byte(strings.Replace(string(source), from, to, 1)), 0o600))
	}
	for _, name := range []string{"format", "record"} {
		must(t, os.CopyFS(filepath.Join(dir, name), os.DirFS(filepath.Join(internal, name))))
	}
	edit("format/format.go", fmt.Sprint("Newest Level = ", format.Newest), fmt.Sprint("Newest Level = ", nextFormat))
	source, err := os.ReadFile(filepath.Join(dir, "record/record.go"))
	must(t, err)
	_, fields, _ := strings.Cut(string(source), "\ntype Record struct {")
	fields, _, _ = strings.Cut(fields, "\n}")
	edit("record/record.go", fields, fields+"\nLater []string")
	generated, err := fs.Glob(os.DirFS(dir), "record/*_gen.go")
	must(t, err)
	for _, file := range generated {
		must(t, os.Remove(filepath.Join(dir, file)))
		replace[filepath.Join(internal, file)] = "" // the build does without it
	}
	generate := exec.Command("go", "tool", "msgp", "-io=false", "-tests=false",
		"-file", filepath.Join(dir, "record"), "-o", filepath.Join(dir, "record/codec_gen.go"))
	if out, err := generate.CombinedOutput(); err != nil {
		t.Fatalf("generating the codec: %v\n%s", err, out)
	}
	for _, file := range []string{"format/format.go", "record/record.go", "record/codec_gen.go"} {
		replace[filepath.Join(internal, file)] = filepath.Join(dir, file)
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replace})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	next := filepath.Join(dir, "baton")
	must(t, build(next, "-overlay", filepath.Join(dir, "overlay.json")))
	return next
}

// switchTo restarts processes one at a time, with another program.
func (c *cluster) switchTo(program string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		must(c.t, c.Terminate(name))
		c.Process(name).Command[0] = program
		c.restart(name)
		c.awaitStatus(c.Process(name).Monitor+"/-/ready", http.StatusOK)
		c.awaitComplete()
	}
}

// expectFormatToStay watches for many of the controller's rounds.
func (c *cluster) expectFormatToStay(while string) {
	c.t.Helper()
	c.status() // there is a controller
	time.Sleep(time.Second)
	if level := c.status().Format; level != format.Newest {
		c.t.Fatalf("the cluster has format %d while %s", level, while)
	}
}

func (c *cluster) awaitFormat(want format.Level) {
	c.t.Helper()
	c.eventually(func() error {
		if level := c.status().Format; level != want {
			return fmt.Errorf("the cluster still has format %d", level)
		}
		return nil
	})
}

// expectThisProgramToRefuse runs the command of a process that has stopped, with the program of this release.
func (c *cluster) expectThisProgramToRefuse(name string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, c.Process(name).Command[1:]...).CombinedOutput()
	exit, _ := errors.AsType[*exec.ExitError](err)
	if exit == nil || exit.ExitCode() != 1 || !strings.Contains(string(out), fmt.Sprint("has format ", nextFormat)) {
		c.t.Errorf("%s ended with %v, and did not refuse the format:\n%s", name, err, out)
	}
}

// hashFiles returns the SHA-256 of every file under dir.
func hashFiles(t *testing.T, dir string) map[string]string {
	hashes := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256Of(content)
		return err
	}))
	return hashes
}

func TestRollingUpgradeToTheNextFormat(t *testing.T) {
	t.Parallel()
	next := buildNextRelease(t)

	t.Run("a control member is last", func(t *testing.T) {
		share(t)
		c := startCluster(t, local.Options{Servers: 4})
		l := c.startLoad()
		c.switchTo(next, slices.Concat(c.serversBut(), []string{"c1", "c2"})...)
		c.kill("c3")
		c.expectFormatToStay("an older member is down")
		c.restart("c3")
		c.expectFormatToStay("an older member runs")
		c.switchTo(next, "c3")
		c.awaitFormat(nextFormat)
		l.verify(singleFaultLimit)

		for _, name := range []string{"s1", "c3"} {
			c.kill(name)
			before := hashFiles(t, c.Process(name).Dir)
			c.expectThisProgramToRefuse(name)
			same(t, "the files of "+name, hashFiles(t, c.Process(name).Dir), before)
			c.wipe(name)
			c.expectThisProgramToRefuse(name)
		}
	})

	t.Run("a server is last", func(t *testing.T) {
		share(t)
		c := startCluster(t, local.Options{Servers: 4})
		must(t, c.user("s4").createBucket("files"))
		must(t, c.user("s4").put("files", "a", []byte("a")))
		c.switchTo(next, slices.Concat(c.controls(), c.serversBut("s4"))...)
		c.kill("s4")
		c.eventually(func() error {
			if s := c.status().Servers[3]; s.Health != api.Down {
				return fmt.Errorf("%s is %s", s.Name, s.Health)
			}
			return nil
		})
		c.expectFormatToStay("an older server is down")
		c.restart("s4")
		c.prints("drain s4 --in 0s", "may be destroyed")
		c.expectFormatToStay("an older server is drained, and still takes requests")
		c.kill("s4")
		c.awaitFormat(nextFormat)
		c.expectThisProgramToRefuse("s4")
		must(t, c.user("s1").expect("files", "a", []byte("a")))
	})
}
