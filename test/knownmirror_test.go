//go:build known

package test

import (
	"errors"
	"os"
	"os/exec"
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
