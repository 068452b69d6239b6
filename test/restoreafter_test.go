package test

import (
	"errors"
	"os/exec"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func TestTheDailyBackupRunsWhileVersionsAreRestored(t *testing.T) {
	share(t)
	old, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	must(t, old.user("s1").saveAll("ink", "a=1", "a=2", "b=1", "b=rot"))
	name, c := old.backUpTo(vault).Snapshot, old.successor()
	loseFromVault(t, vault, "rot")
	c.backupFails("failures: 1", "restore", name, vault)
	key := ask[keyPair](c, "key", "create", "daily", "--read-all")
	daily := c.namedBy(writeStoreFile(t, tempFile(t, nil), key, c.Endpoints()[0]))
	ask[backup.Created](daily, "backup", "create", vault, "--snapshot=daily")
	same(t, "a plain read", errorCode(c.as(key).user("s1").expect("ink", "b", nil)), "BucketIsBeingRestored")
}

func TestARestoreThatNeverEndsKeepsItsSnapshot(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "a", []byte("1")), u.put("ink", "b", []byte("rot"))))
	whole := c.backUpTo(vault).Snapshot
	must(t, errors.Join(u.delete("ink", "a"), u.delete("ink", "b"), u.deleteBucket("ink")))
	c.backUpTo(vault)
	loseFromVault(t, vault, "rot")
	c.backupFails("failures: 1", "restore", whole, vault, "--bucket=ink")
	for range 2 {
		c.backupFails("failures: 1", "create", vault)
	}
	c.backupFails("was being restored", "prune", vault, "--keep=0s")
	c.backupFails("failures: 1", "restore", whole, vault, "--bucket=ink", "--accept-loss")
	c.backUpTo(vault)
	must(t, exec.CommandContext(t.Context(), binary, "backup", "prune", vault, "--keep=0s").Run())
}

func TestARevivedBucketHasASettingThatWasRemovedAndSetAgain(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	must(t, c.user("s1").createBucket("ink"))
	for _, files := range []string{"4", "none", "5"} {
		ask[api.Quota](c, "quota", "ink", "--files", files)
	}
	name := c.backUpTo(vault).Snapshot
	must(t, c.user("s1").deleteBucket("ink"))
	ask[backup.Restored](c, "backup", "restore", name, vault, "--bucket=ink")
	same(t, "the buckets", ask[api.Export](c, "export").Buckets, []api.Bucket{{Quota: api.Quota{Bucket: "ink", MaxFiles: 5}}})
}
