package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

// Another attempt may find the hold lifted, and remove the version.
func TestALocksRefusalSpeaksForOneAttemptAtADeleteObjects(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, u.createLocked(lockedBucket))
	order := "<Delete><Object><Key>k</Key><VersionId>" + u.putLocked(t, "k", versionLock{hold: holdOn}) + "</VersionId></Object></Delete>"
	reserving := c.signed("s1", http.MethodPost, lockedBucket+"?delete&"+extension.ReserveParam, strings.NewReader(order))
	reserving.Header.Set(extension.SoleHeader, "true")
	reserved, err := http.DefaultTransport.RoundTrip(reserving)
	must(t, err)
	must(t, reserved.Body.Close())
	for _, sole := range []bool{true, false} {
		r := c.signed("s2", http.MethodPost, lockedBucket+"?delete", strings.NewReader(order))
		r.Header.Set(extension.ReservationHeader, reserved.Header.Get(extension.ReservationHeader))
		if sole {
			r.Header.Set(extension.SoleHeader, "true")
		}
		if _, answer := send(r); strings.Contains(answer, "<Code>AccessDenied<") != sole {
			t.Errorf("an attempt that may be the only one (%v) gets %s", sole, answer)
		}
	}
}

func TestARestoreNamesEachVersionThatHasLostItsLock(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, u.createLocked(lockedBucket))
	ids := []string{u.putLocked(t, "k", versionLock{}), u.putLocked(t, "k", versionLock{})}
	goBack := c.snapshot()
	for _, id := range ids {
		must(t, c.user("s1").setHold(lockedBucket, "k", id, holdOn))
	}
	name := c.backUpTo(vault).Snapshot
	goBack()
	for _, id := range slices.Backward(ids) { // only the first failure is printed
		c.backupFails(id+" has an older lock", "restore", name, vault)
		must(t, c.user("s1").setHold(lockedBucket, "k", id, holdOn))
	}
	c.prints("backup restore "+name+" "+vault, "0 failed")
}

func TestAStandbyFollowsAPrimaryThatHasLostItsBucketsVersioning(t *testing.T) {
	share(t)
	east, west := startSites(t, smallSite(), smallSite())
	u := east.user("s1")
	must(t, errors.Join(u.createBucket(lockedBucket), u.put(lockedBucket, "free", []byte("old")), u.put(lockedBucket, "held", []byte("old"))))
	goBack := east.snapshot()
	u = east.user("s1")
	must(t, errors.Join(u.enableVersioning(lockedBucket), u.setDefault(lockedBucket, "", 0), u.setHold(lockedBucket, "held", "", holdOn)))
	west.startWorker(east)
	west.awaitCurrent()
	goBack()
	west.eventually(func() error {
		state, err := west.state()
		if err == nil && !slices.ContainsFunc(state.Kept, func(name string) bool { return strings.HasPrefix(name, lockedBucket) }) {
			return fmt.Errorf("the standby keeps %v", state.Kept)
		}
		return err
	})
	_, err := askStandby[any](t.Context(), "accept", "--from", east.File, "--to", west.File)
	must(t, err)

	u = east.user("s1")
	for _, text := range []string{"new", "newer"} {
		must(t, errors.Join(u.put(lockedBucket, "free", []byte(text)), u.put(lockedBucket, "held", []byte(text))))
		west.awaitCurrent()
		west.expectFile(lockedBucket, "free", text)
		west.expectFile(lockedBucket, "held", text)
		same(t, "the standby's versions", west.lockedVersions(), []string{"free", "held", "held ON"})
	}
}
