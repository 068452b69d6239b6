//go:build known

package test

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

// mirrorError runs the mirror, and returns all that it printed if it fails.
func mirrorError(t *testing.T, from, to string, flags ...string) error {
	args := append([]string{"mirror", "--from", from, "--to", to, "--state", t.TempDir()}, flags...)
	out, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

func TestARestoreBringsBackNoFileThatWasDeletedAheadOfIt(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	must(t, errors.Join(u.createBucket("designs"), u.delete("designs", "k")))
	must(t, mirrorError(t, vault.File, c.File, "--restore", "--accept-revival"))
	var broken error
	if u.expect("designs", "k", nil) != nil {
		must(t, u.expect("designs", "k", []byte("saved")))
		broken = errors.New("the deleted file is back")
	}
	known.Bug(t, broken)
}
