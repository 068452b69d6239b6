//go:build known

package test

import (
	"errors"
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
