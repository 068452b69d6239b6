//go:build known

package test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

// The proxy plays a store that dates a bucket by its last change.
func TestAMoveDeletesForAStoreWhoseBucketDatesMove(t *testing.T) {
	share(t)
	c, next, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", []byte("saved"))))
	mirrored(t, c.bucketDated("2021"), next.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, u.delete("designs", "k"))
	known.Bug(t, exec.CommandContext(t.Context(), binary, "mirror", "--delete", "--from", c.bucketDated("2022"), "--to", next.File, "--state", state).Run())
}

func TestAStateFromInsideACopyKeepsALaterVersionInAVaultThatEncrypts(t *testing.T) {
	share(t)
	c, vault, state := cutShort(t)
	to, oldState, later := vault.encrypting(), t.TempDir(), []byte("later")
	must(t, os.CopyFS(oldState, os.DirFS(state)))
	goBack := c.snapshot()
	must(t, c.user("s1").put("designs", "k", later))
	mirrored(t, c.File, to, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	goBack()
	_ = exec.CommandContext(t.Context(), binary, "mirror", "--delete", "--from", c.File, "--to", to, "--state", oldState).Run() // it should fail, and keep the file
	known.Bug(t, vault.user("s1").expect("designs", "k", later))
}

func TestAnExportAfterARollbackWritesNoRevokedKeyBack(t *testing.T) {
	share(t)
	c, export := startCluster(t, local.Options{Servers: 3}), "export --to "+filepath.Join(t.TempDir(), "teams.json")
	key := ask[keyPair](c, "key", "create", "leaked", "--read-all")
	goBack := c.snapshot()
	same(t, "the revocation", c.tries("key revoke "+key.AccessKey), "")
	same(t, "the export", c.tries(export), "")
	goBack()
	var problem error
	if c.tries(export) == "" {
		problem = errors.New("the export has replaced the file, with the revoked key")
	}
	known.Bug(t, problem)
}

func TestABackupWithNoStateNamesTheFilesOfADeletedBucket(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", []byte("saved"))))
	mirrored(t, c.File, vault.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(u.delete("designs", "k"), u.deleteBucket("designs")))
	var problem error
	if mirrorError(t, c.File, vault.File, "--delete") == nil {
		problem = vault.user("s1").expect("designs", "k", nil)
	}
	known.Bug(t, problem)
}

func TestAStateThatWentBackKeepsAFileThatWasSavedAgainWithTheSameBytes(t *testing.T) {
	share(t)
	c, vault, state, oldState := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir(), t.TempDir()
	u, saved := c.user("s1"), []byte("saved")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", saved)))
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(u.delete("designs", "k"), os.CopyFS(oldState, os.DirFS(state))))
	goBack := c.snapshot()
	must(t, c.user("s1").put("designs", "k", saved))
	mirrored(t, c.File, vault.File, state, "0 copied, 1 unchanged, 0 deleted", "--delete")
	goBack()
	_ = exec.CommandContext(t.Context(), binary, "mirror", "--delete", "--from", c.File, "--to", vault.File, "--state", oldState).Run() // it should fail, and keep the file
	known.Bug(t, vault.user("s1").expect("designs", "k", saved))
}

func TestABackupWithATeamsKeyMarksTheHistoryOrFails(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", []byte("saved"))))
	from := writeStoreFile(t, filepath.Join(t.TempDir(), "store.json"), ask[keyPair](c, "key", "create", "team", "--read", "designs"), c.Endpoints()[0])
	token := func() string {
		status, err := c.operator.StatusSince("")
		must(t, err)
		return status.History.Point[strings.LastIndex(status.History.Point, "-"):]
	}
	before := token()
	var problem error
	if mirrorError(t, from, vault.File, "--bucket", "designs") == nil && token() == before {
		problem = errors.New("the backup has succeeded, and has made no mark")
	}
	known.Bug(t, problem)
}
