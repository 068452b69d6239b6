package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// backUp stops every server to copy its directory, and returns what puts the copies back.
func (c *cluster) backUp() (restore func(names ...string)) {
	backups := c.t.TempDir()
	c.kill(c.serversBut()...)
	for _, p := range c.Servers {
		out, err := exec.CommandContext(c.t.Context(), "cp", "-a", "--sparse=always", p.Dir, backups).CombinedOutput()
		if err != nil {
			c.t.Fatalf("%v: %s", err, out)
		}
	}
	c.restart(c.serversBut()...)
	return func(names ...string) {
		c.kill(names...)
		c.prints("control recover --lost "+strings.Join(names, ","), "is serving config") // or none could boot alone
		for _, name := range names {
			dir := c.Process(name).Dir
			must(c.t, os.RemoveAll(dir))
			must(c.t, os.Rename(filepath.Join(backups, filepath.Base(dir)), dir))
			c.restart(name) // while the config still takes the others' disks for whole
		}
	}
}

// The route and the groups have left some of the servers since the backups, and the floor has passed all of them.
func TestSalvageUsesServersThatWereAllRestoredFromBackups(t *testing.T) {
	share(t)
	c := startStocked(t, local.Options{Servers: 6, Settings: forgetful().Settings})
	u := c.user("s1")
	must(t, u.put(stockBucket, "deleted before", content(1, 50_000)))
	must(t, u.delete(stockBucket, "deleted before"))
	must(t, u.put(stockBucket, "deleted since", content(2, 50_000)))
	c.awaitComplete()
	restore, before := c.backUp(), c.owners(stockBucket)
	c.awaitComplete()
	u = c.user("s1")
	must(t, u.delete(stockBucket, "deleted since"))
	c.prints("move --bucket "+stockBucket+" --replace 3 --in 0s", "")
	c.prints("drain s2 --in 0s", "may be destroyed")
	c.awaitFloorRise(stockBucket)

	restore(c.serversBut()...)
	c.eventually(func() error {
		if plan := scripted[api.Salvaged](c.cluster, "salvage"); len(plan.Routes) != 1 || len(plan.Routes[0].RestoredFrom) != 3 {
			return fmt.Errorf("salvage would do this: %+v", plan)
		}
		return nil
	})
	slices.Sort(before)
	c.prints("salvage", "since the backups of "+strings.Join(before, " "))
	c.prints("salvage --accept-data-loss", "Files that were deleted since those backups were made come back")
	c.awaitComplete()
	c.awaitFloorRise(stockBucket) // so that whatever would be dropped has been
	c.awaitFloorRise(stockBucket)
	c.expectStock()
	u = c.user("s1")
	must(t, u.expect(stockBucket, "deleted before", nil))
	must(t, u.expect(stockBucket, "deleted since", content(2, 50_000)))
}

func TestSalvageUsesNoBackupWhileAnOwnerSurvives(t *testing.T) {
	share(t)
	c := startStocked(t, local.Options{Servers: 3, Settings: forgetful().Settings})
	must(t, c.user("s1").put(stockBucket, "deleted", content(1, 50_000)))
	restore := c.backUp()
	c.awaitComplete()
	must(t, c.user("s1").delete(stockBucket, "deleted"))
	for range 3 { // the tombstone is forgotten
		c.awaitFloorRise(stockBucket)
	}
	restore("s2", "s3")
	c.prints("salvage --accept-data-loss", "had not reached s1")
	c.awaitComplete()
	c.expectStock()
	must(t, c.user("s2").expect(stockBucket, "deleted", nil))
}
