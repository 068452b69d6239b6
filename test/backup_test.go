package test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// The import of a part of the file plays one that was interrupted.
func TestAnExportAfterHalfAnImportKeepsTheBackupsTeams(t *testing.T) {
	share(t)
	c, file, half := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json"), filepath.Join(t.TempDir(), "half.json")
	must(t, c.user("s1").createBucket("designs"))
	ask[api.Quota](c, "quota", "designs", "--files", "5")
	ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	leaked := ask[keyPair](c, "key", "create", "leaked", "--write", "designs")
	same(t, "the first export", c.tries("export --to "+file), "")
	export := ask[api.Export](c, "export")
	export.Keys = export.Keys[:1]
	text, err := json.Marshal(export)
	must(t, errors.Join(err, os.WriteFile(half, text, 0o600)))

	next := c.successor()
	next.prints("import "+half, "1 buckets and 1 keys")
	next.expectRefusal("export --to "+file, "lacks some of its keys")
	next.prints("import "+file, "1 buckets and 2 keys")
	same(t, "the revocation", next.tries("key revoke "+leaked.AccessKey), "")
	ask[api.Quota](next, "quota", "designs", "--files", "none")
	same(t, "the export after the import and some removals", next.tries("export --to "+file), "")
}

// A key and a quota of another cluster, put into this one's file, play those that it has lost by going back.
func TestAnExportKeepsWhatItsOwnClusterHasLost(t *testing.T) {
	share(t)
	c, file := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json")
	other := c.successor()
	ask[keyPair](other, "key", "create", "lost", "--read-all")
	must(t, c.user("s1").createBucket("designs"))
	export := ask[api.Export](other, "export")
	for _, lost := range []api.Export{{Keys: export.Keys}, {Buckets: []api.Bucket{{Quota: api.Quota{Bucket: "designs", MaxFiles: 5}}}}} {
		lost.Format, lost.Cluster = api.ExportFormat, c.status().Cluster
		text, err := json.Marshal(lost)
		must(t, errors.Join(err, os.WriteFile(file, text, 0o600)))
		c.expectRefusal("export --to "+file, "lacks some of its keys")
		same(t, "the import", c.tries("import "+file), "")
		same(t, "the export after the import", c.tries("export --to "+file), "")
	}
}
