package test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"baton.example/baton/internal/ops/remote"
)

// standbyDesk is where an operator follows docs/operate/standby.md.
type standbyDesk struct {
	t          *testing.T
	dir        string
	east, west *site
	worker     standbyWorker // the latest
	// team has a key that was made at east, for the bucket ink.
	team keyPair
}

// followTheSetUp returns once west follows an east that had a file already.
func followTheSetUp(t *testing.T) *standbyDesk {
	share(t)
	d := &standbyDesk{t: t, dir: t.TempDir()}
	start := func(name string) *site {
		o := smallSite()
		o.Dir = filepath.Join(d.dir, name)
		return asSite(name, startCluster(t, o))
	}
	d.east, d.west = start("east"), start("west")
	must(t, d.east.user("s1").createBucket("ink"))
	d.team = ask[keyPair](d.east.cluster, "key", "create", "team", "--write", "ink")
	must(t, d.at(d.east).put("ink", "first", content(1, 50_000)))

	d.follow("Set up")
	for _, s := range []*site{d.east, d.west} {
		s.kill(s.everyone()...)
		s.restart(s.everyone()...)
	}
	d.follow("Start the workers")
	return d
}

func (d *standbyDesk) at(s *site) user { return s.as(d.team).user("s2") }

// follow runs the commands under a heading as they stand there, and returns their output. After it has started a worker,
// it waits for the standby to catch up.
func (d *standbyDesk) follow(heading string) (printed string) {
	d.t.Helper()
	page, err := os.ReadFile("../docs/operate/standby.md")
	must(d.t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	lines := regexp.MustCompile(`(?m)^ {4,}\S.*$`).FindAllString(section, -1)
	if len(lines) == 0 {
		d.t.Fatalf("there is no command under %q", heading)
	}
	for _, line := range lines {
		cmd := exec.CommandContext(d.t.Context(), "sh", "-c", "exec "+line)
		cmd.Dir, cmd.Env = d.dir, []string{"PATH=" + filepath.Dir(binary) + ":" + os.Getenv("PATH")}
		if strings.Contains(line, "standby run") {
			standby := d.west
			if strings.Contains(line, "--to east/") {
				standby = d.east
			}
			d.worker = standby.runWorker(cmd)
			standby.awaitCurrent()
			continue
		}
		out, err := cmd.CombinedOutput()
		d.east.logf("%s\n%.600s", strings.TrimSpace(line), out)
		must(d.t, err)
		printed += string(out)
	}
	return printed
}

func TestTheManualsPlannedSwitch(t *testing.T) {
	d := followTheSetUp(t)
	wantCode(t, "a write at the standby", "SiteIsStandby", d.at(d.west).put("ink", "early", nil))
	if status := d.follow("Watch the lag"); !regexp.MustCompile(`"lag_seconds": ?\d`).MatchString(status) {
		t.Errorf("the status has no lag: %s", status)
	}
	u := d.at(d.east)
	parts, err := u.sendParts("ink", "film", content(2, minPart), content(3, 9))
	must(t, errors.Join(err, u.complete(parts)))

	first := d.worker
	d.follow("Switch by plan")
	first.awaitEnd()
	wantCode(t, "a write at the old primary", "SiteIsStandby", u.put("ink", "late", nil))
	u = d.at(d.west)
	must(t, u.expect("ink", "first", content(1, 50_000)))
	must(t, u.expect("ink", "film", append(content(2, minPart), content(3, 9)...)))
	must(t, u.put("ink", "first", []byte("from west")))
	d.east.awaitCurrent()
	d.east.expectFile("ink", "first", "from west")
}

func TestTheManualsPromotionAndWayBack(t *testing.T) {
	d := followTheSetUp(t)
	d.worker.signal(syscall.SIGKILL)
	<-d.worker.ended
	must(t, errors.Join(d.at(d.east).put("ink", "stranded", []byte("only at east")), d.at(d.east).delete("ink", "first")))
	d.east.kill(d.east.everyone()...)

	d.follow("The primary is lost")
	must(t, d.at(d.west).put("ink", "meanwhile", []byte("from west")))
	d.east.restart(d.east.everyone()...)

	d.follow("The way back")
	u := d.at(d.east)
	must(t, u.expect("ink", "first", content(1, 50_000)))
	must(t, errors.Join(u.expect("ink", "meanwhile", []byte("from west")), u.expect("ink", "stranded", nil)))
	var kept []remote.Listed
	for page, err := range d.east.inside.Pages(t.Context(), remote.Listing{Bucket: "baton-stranded"}) {
		must(t, err)
		kept = append(kept, page...)
	}
	if len(kept) != 2 || !strings.HasSuffix(kept[0].Key, "/ink/first?deleted") ||
		!strings.HasSuffix(kept[1].Key, "/ink/stranded") {
		t.Fatalf("the stranded files are %+v", kept)
	}
	must(t, d.east.user("s1").expect("baton-stranded", kept[1].Key, []byte("only at east")))
}

func TestASourceThatWentBackCostsTheStandbyNothingUntilThatIsAccepted(t *testing.T) {
	d := followTheSetUp(t)
	east, west := d.east, d.west
	must(t, east.user("s1").put("ink", "replaced", []byte("old")))
	goBack := east.snapshot()
	u := east.user("s1")
	must(t, errors.Join(u.put("ink", "replaced", []byte("new")), u.put("ink", "added", []byte("new"))))
	must(t, errors.Join(u.createBucket("later"), u.put("later", "added", []byte("new"))))
	west.awaitCurrent()

	goBack()
	must(t, east.user("s1").put("ink", "since", []byte("newer")))
	west.eventually(func() error {
		state, errState := west.state()
		since, err := west.inside.Head(t.Context(), "ink", "since")
		if !since.Exists() || !slices.Contains(state.Kept, "ink/replaced") || !slices.Contains(state.Kept, "ink/added") {
			return errors.Join(errState, err, fmt.Errorf("the standby keeps %v, and has %+v", state.Kept, since.Look))
		}
		return nil
	})
	west.expectFile("ink", "replaced", "new")
	west.expectFile("ink", "added", "new")
	west.expectFile("later", "added", "new")

	d.follow("The primary has gone back")
	west.eventually(func() error {
		state, err := west.state()
		if len(state.Kept) > 0 {
			return fmt.Errorf("the standby still keeps %v", state.Kept)
		}
		return err
	})
	west.awaitCurrent()
	west.expectFile("ink", "replaced", "old")
	west.expectFile("ink", "added", "")
	west.expectFile("ink", "since", "newer")
}
