//go:build known && awscli

package test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

func TestABackupSucceedsOnlyIfItsVaultKeepsEachKeysName(t *testing.T) {
	share(t)
	c, d, files := startCluster(t, local.Options{Servers: 3}), newDesk(t), t.TempDir()
	d.otherStore("vault", files)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "img//logo", []byte("saved"))))
	var problem error
	if mirrorError(t, c.File, filepath.Join(d.dir, "vault.json"), "--delete") == nil {
		_, err := os.Stat(filepath.Join(files, "designs", "img", "logo"))
		must(t, err)
		problem = errors.New("the backup has succeeded, and the vault has the file as img/logo")
	}
	known.Bug(t, problem)
}
