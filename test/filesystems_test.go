//go:build faults

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"baton.example/baton/internal/ops/local"
)

// onBtrfs gives a server a file system in an image of its own. That takes root, which the other tests do without.
func onBtrfs(t *testing.T, p *local.Process) {
	dir := t.TempDir()
	const script = `cd "$0" && mkdir mount && truncate -s 320M image && mkfs.btrfs -q image && mount -o loop,commit=1 image mount`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	t.Cleanup(func() { must(t, exec.Command("umount", filepath.Join(dir, "mount")).Run()) })
	p.Dir = filepath.Join(dir, "mount", "baton")
	p.Command[slices.Index(p.Command, "--dir")+1] = p.Dir
}

// fillUp writes files from eight clients at once, so that syncs are shared, until each has been told that there is no room.
func fillUp(t *testing.T, u user, prefix string) (stored []int) {
	var next atomic.Int64
	var mu sync.Mutex
	var clients sync.WaitGroup
	for range 8 {
		clients.Go(func() {
			for {
				i := int(next.Add(1))
				err := u.put(disksBucket, fmt.Sprint(prefix, i), content(i, 300_000))
				if e, ok := errors.AsType[*smithyhttp.ResponseError](err); ok && e.HTTPStatusCode() == http.StatusInsufficientStorage {
					return
				} else if err != nil {
					t.Error(err)
					return
				}
				mu.Lock()
				stored = append(stored, i)
				mu.Unlock()
			}
		})
	}
	clients.Wait()
	return stored
}

func TestBtrfsFillsUpAndGivesBackWhatIsDeleted(t *testing.T) {
	if _, err := exec.LookPath("mkfs.btrfs"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and mkfs.btrfs")
	}
	share(t)
	o := forgetful()
	o.Servers, o.Adjust = 3, func(p *local.Process) {
		if p.Endpoint != "" {
			onBtrfs(t, p)
		}
	}
	c := startCluster(t, o)
	u := c.user("s1")
	must(t, u.createBucket(disksBucket))
	old := fillUp(t, u, "old")

	var hogs []string // which take what the reserves had kept
	for _, p := range c.Servers {
		hogs = append(hogs, filepath.Join(p.Dir, "hog"))
		if out, err := exec.CommandContext(t.Context(), "dd", "if=/dev/urandom", "bs=64k", "of="+hogs[len(hogs)-1]).CombinedOutput(); err == nil {
			t.Fatalf("%s", out)
		}
	}
	if more := fillUp(t, u, "more"); len(more) > 0 {
		t.Fatalf("%d more files fitted", len(more))
	}
	for n, i := range old {
		must(t, u.expect(disksBucket, fmt.Sprint("old", i), content(i, 300_000)))
		if n == 20 {
			for _, hog := range hogs {
				must(t, os.Remove(hog))
			}
		}
		if n%2 == 0 {
			must(t, u.delete(disksBucket, fmt.Sprint("old", i)))
		}
	}
	again, rounds := 0, 0
	c.eventually(func() error {
		rounds++
		again += len(fillUp(t, u, fmt.Sprint("new", rounds, "-")))
		if again < len(old)/2*8/10 {
			return fmt.Errorf("%d files fit where %d were deleted", again, len(old)/2)
		}
		return nil
	})
	t.Logf("%d files fit where %d of %d were deleted", again, len(old)/2, len(old))
}

func TestANewDirectoryWhereHolesCannotBePunchedIsRefusedUntouched(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	c.kill("s1")
	p, dir := c.Process("s1"), t.TempDir()
	// With the records and no pieces, it is what format 1 leaves.
	const script = `mount -t ramfs none "$0" && cp -r "$1/store" "$0" && shift && before=$(ls -lR "$0") && ! "$@" && test "$before" = "$(ls -lR "$0")"`
	command := slices.Clone(p.Command)
	command[slices.Index(command, p.Dir)] = dir
	out, err := exec.CommandContext(t.Context(), "unshare", append([]string{"--map-root-user", "--mount", "sh", "-c", script, dir, p.Dir}, command...)...).CombinedOutput()
	if err != nil || !strings.Contains(string(out), dir+" cannot punch holes") {
		t.Fatalf("%v: %s", err, out)
	}
}
