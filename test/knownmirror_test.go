//go:build known

package test

import (
	"errors"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/local"
)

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
