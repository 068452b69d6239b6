package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

func TestAHoldInADeletedBucketStopsNoResolvedTime(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	must(t, east.user("s1").createLocked(lockedBucket))
	id := east.user("s1").putLocked(t, "k", versionLock{})
	worker := west.startWorker(east)
	west.awaitCurrent()
	worker.signal(syscall.SIGTERM)
	worker.awaitEnd()
	must(t, east.user("s1").setHold(lockedBucket, "k", id, holdOn))
	_, err := askStandby[any](t.Context(), "promote", "--to", west.File, "--accept-loss")
	must(t, err)
	_, err = askStandby[any](t.Context(), "rejoin", "--from", west.File, "--to", east.File)
	must(t, err)
	east.startWorker(west)
	east.awaitCurrent()

	u := west.user("s1")
	must(t, u.removeVersion(lockedBucket, "k", id))
	west.eventually(func() error {
		_, err := u.sdk.DeleteBucket(u.ctx, &s3.DeleteBucketInput{Bucket: new(lockedBucket)})
		return err
	})
	deleted := time.Now()
	time.Sleep(10 * time.Second) // the resolved time moves every second or two
	state, err := east.state()
	must(t, err)
	same(t, "the standby's versions", east.lockedVersions(), []string{"k ON"})
	var broken error
	if !state.Resolved.After(deleted) {
		broken = fmt.Errorf("the resolved time has stopped at %v", state.Resolved)
	}
	known.Bug(t, broken)
}

func TestARestoreMendsALockedVersionWhoseBytesAreLost(t *testing.T) {
	share(t)
	c, vault, body := startCluster(t, local.Options{Servers: 3}), startVault(t), content(1, 300_000)
	u := c.user("s1")
	must(t, errors.Join(u.createLocked(lockedBucket), u.setDefault(lockedBucket, compliance, 1), u.put(lockedBucket, "k", body)))
	name := c.backUpTo(vault).Snapshot
	c.awaitComplete()
	c.rot(lockedBucket, "k", body, 1000, 3)
	found := c.audit("--read")
	same(t, "the lost files", keysOf(found.Lost), lockedBucket+"/k")
	text, err := json.Marshal(found)
	list := filepath.Join(t.TempDir(), "lost.json")
	must(t, errors.Join(err, os.WriteFile(list, text, 0o600)))
	c.prints("backup restore "+name+" "+vault+" --only "+list, "1 copied, 0 failed")
	must(t, u.expect(lockedBucket, "k", body))

	var broken error
	if lost := c.audit("--read").Lost; len(lost) > 0 {
		isDenied(t, "the lost version's removal", u.removeBypassing("k", lost[0].Version))
		broken = fmt.Errorf("the audit still names %v", lost)
	}
	known.Bug(t, broken)
}
