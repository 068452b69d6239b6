package test

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// snapshot restarts every process, and returns what puts them all back to that moment.
func (c *cluster) snapshot() (goBack func()) {
	everyone, snapshots := append(c.controls(), c.serversBut()...), c.t.TempDir()
	withAllDown := func(deal func(dir, snapshot string)) {
		c.kill(everyone...)
		for _, name := range everyone {
			deal(c.Process(name).Dir, filepath.Join(snapshots, name))
		}
		c.restart(everyone...)
		c.awaitComplete()
	}
	withAllDown(func(dir, snapshot string) {
		must(c.t, exec.CommandContext(c.t.Context(), "cp", "-a", "--sparse=always", dir, snapshot).Run())
	})
	return func() {
		withAllDown(func(dir, snapshot string) { must(c.t, errors.Join(os.RemoveAll(dir), os.Rename(snapshot, dir))) })
	}
}

func TestAnExportKeepsTheRulesThatWentBackWithItsCluster(t *testing.T) {
	share(t)
	c, export := startCluster(t, local.Options{Servers: 3}), "export --to "+filepath.Join(t.TempDir(), "teams.json")
	allow := func(origin string) {
		_, err := c.user("s1").sdk.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: new("designs"), CORSConfiguration: &types.CORSConfiguration{
			CORSRules: []types.CORSRule{{AllowedOrigins: []string{origin}, AllowedMethods: []string{"PUT"}}},
		}})
		must(t, err)
	}
	must(t, c.user("s1").createBucket("designs"))
	ask[api.Quota](c, "quota", "designs", "--files", "5")
	allow("https://old.test")
	same(t, "the first export", c.tries(export), "")
	goBack := c.snapshot()
	ask[api.Quota](c, "quota", "designs", "--files", "9")
	allow("https://new.test")
	same(t, "the export of the new rules", c.tries(export), "")

	goBack()
	c.expectRefusal(export, "in the quota of designs, the CORS rules of designs:")
	ask[api.Quota](c, "quota", "designs", "--files", "9")
	c.expectRefusal(export, "in the CORS rules of designs:")
	allow("https://new.test")
	same(t, "the export once the rules are back", c.tries(export), "")
	ask[api.Quota](c, "quota", "designs", "--files", "1")
	same(t, "the export of a later change", c.tries(export), "")
}

func TestAnExportKeepsALostKeyOfABucketWhoseNameWasOnceDeleted(t *testing.T) {
	share(t)
	c, file := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json")
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.deleteBucket("designs"), u.createBucket("designs")))
	goBack := c.snapshot()
	key := ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	same(t, "the export", c.tries("export --to "+file), "")
	saved, err := os.ReadFile(file)
	must(t, err)

	goBack()
	c.expectRefusal("export --to "+file, key.AccessKey)
	kept, err := os.ReadFile(file)
	must(t, err)
	same(t, "the file", string(kept), string(saved))
}

// A key that was revoked here is one that the cluster does not lack, as all are in an upgraded cluster. A point that it has not reached plays the rollback.
func TestAnExportKeepsAKeyThatItsClusterCannotAccountForAfterARollback(t *testing.T) {
	share(t)
	c, file := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json")
	key := ask[keyPair](c, "key", "create", "ink", "--read-all")
	export := ask[api.Export](c, "export")
	export.Cluster = c.status().Cluster
	export.Point = config.Point{Cluster: export.Cluster, Version: 1 << 30}.String()
	text, err := json.Marshal(export)
	must(t, errors.Join(err, os.WriteFile(file, text, 0o600)))
	same(t, "the revocation", c.tries("key revoke "+key.AccessKey), "")
	c.expectRefusal("export --to "+file, "differs from it in the key "+key.AccessKey)
}
