package test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
)

func TestABackupAndARestoreFindTheServersThatTheirFileDoesNotName(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 4}), startVault(t)
	must(t, errors.Join(c.user("s2").createBucket("designs"), c.user("s2").put("designs", "plan", []byte("saved"))))
	described, err := local.Load(c.File)
	must(t, err)
	described.Servers = described.Servers[:1]
	text, err := json.Marshal(described)
	must(t, err)
	c.File = filepath.Join(filepath.Dir(c.File), "narrow.json")
	must(t, os.WriteFile(c.File, text, 0o600))
	c.kill("s1")

	snapshot := ask[backup.Created](c, "backup", "create", vault).Snapshot
	must(t, c.user("s2").delete("designs", "plan"))
	only := filepath.Join(t.TempDir(), "only")
	must(t, os.WriteFile(only, []byte("designs/plan\n"), 0o600))
	ask[backup.Restored](c, "backup", "restore", snapshot, vault, "--only", only)
	must(t, c.user("s2").expect("designs", "plan", []byte("saved")))
}
