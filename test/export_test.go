package test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/sys/secret"
)

// successor starts a new cluster with this one's secret file.
func (c *cluster) successor() *cluster {
	dir := c.t.TempDir()
	text, err := os.ReadFile(c.SecretFile)
	must(c.t, err)
	must(c.t, os.WriteFile(filepath.Join(dir, "secret"), text, 0o600))
	return startCluster(c.t, local.Options{Servers: 3, Dir: dir})
}

func TestKeysQuotasAndCORSRulesPassToAnotherCluster(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root := c.user("s1")
	for _, bucket := range []string{"gone", "designs", "assets"} {
		must(t, root.createBucket(bucket))
	}
	_, err := root.sdk.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: new("designs"), CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"https://app.test"}, AllowedMethods: []string{"PUT"}, MaxAgeSeconds: new(int32(60))}},
	}})
	must(t, err)
	ask[api.Quota](c, "quota", "designs", "--files", "1")
	ink := ask[keyPair](c, "key", "create", "ink", "--write", "designs,gone", "--read", "assets")
	ask[keyPair](c, "key", "create", "idle", "--write", "gone")
	must(t, root.deleteBucket("gone"))
	for range 200 { // so that the last key is born at a version which the next cluster has not reached
		_, err := c.operator.SetQuota(api.SetQuota{Bucket: "assets", Files: new(int64(c.status().Version))})
		must(t, err)
	}
	backup := ask[keyPair](c, "key", "create", "backup", "--read-all")
	exported := string(ask[json.RawMessage](c, "export"))
	if strings.Contains(exported, ink.SecretKey) || strings.Contains(exported, "idle") || !strings.Contains(exported, `"MaxAgeSeconds":60`) {
		t.Errorf("the export is %s", exported)
	}
	saved := func(text string) string {
		file := filepath.Join(t.TempDir(), "teams.json")
		must(t, os.WriteFile(file, []byte(text), 0o600))
		return "import " + file
	}

	next := c.successor()
	for change, problem := range map[[2]string]string{
		{`"secret_digest":"`, `"secret_digest":"1","name":"`}: "a secret that this cluster lacks",
		{`"bucket":"designs"`, `"bucket":"Designs"`}:          "name is not valid",
		{`"bucket":"assets"`, `"bucket":"others"`}:            "a bucket that the export lacks",
		{"app.test", "app.test/"}:                             "CORS rule 1",
		{`"format":1`, `"format":2`}:                          "has format 2",
		{`"format":1`, `"format":1}{"format":1`}:              "goes on after its first JSON value",
		{"app.test", strings.Repeat("a", 64<<10)}:             "over 64 KiB",
		{`"max_files"`, `"most_files"`}:                       "not what baton export prints",
	} {
		next.expectRefusal(saved(strings.Replace(exported, change[0], change[1], 1)), problem)
	}
	same(t, "buckets after the refused imports", next.status().Buckets, 0)
	for range 2 {
		same(t, "importing", next.tries(saved("\ufeff"+exported+"\r\n")), "")
	}
	same(t, "the next cluster's export", string(ask[json.RawMessage](next, "export")), exported)

	next.kill(next.controls()...)
	team := next.as(ink).user("s2")
	must(t, team.put("designs", "logo", []byte("content")))
	wantCode(t, "a second file", "QuotaExceeded", team.put("designs", "second", nil))
	wantCode(t, "writing what it may read", "AccessDenied", team.put("assets", "file", nil))
	must(t, next.as(backup).user("s3").expect("designs", "logo", []byte("content")))
	wantCode(t, "deleting with the backup's key", "AccessDenied", next.as(backup).user("s3").delete("designs", "logo"))
}

func TestAnImportUndoesNothing(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root, file := c.user("s1"), filepath.Join(t.TempDir(), "teams.json")
	must(t, root.createBucket("designs"))
	former := c.team("former", "--write", "designs")
	must(t, os.WriteFile(file, ask[json.RawMessage](c, "export"), 0o600))
	c.revoke(former)
	must(t, root.deleteBucket("designs"))
	must(t, root.createBucket("designs"))
	must(t, root.put("designs", "file", []byte("a new customer's")))
	ask[api.Quota](c, "quota", "designs", "--files", "5")

	same(t, "what the import left out", len(ask[api.Imported](c, "import", file).Left), 2)
	wantCode(t, "the revoked key", "InvalidAccessKeyId", former.user("s2").expect("designs", "file", nil))
	same(t, "the quota", ask[api.Quota](c, "quota", "designs").MaxFiles, 5)
}

func TestAnExportLeavesOutTheKeysThatEndedWithTheirSecret(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	present, err := secret.Load(c.SecretFile)
	must(t, err)
	_, err = c.operator.CreateKey(api.CreateKey{Name: "ended", Admin: true, Secret: secret.Generate().Digest()})
	must(t, err)
	c.team("live", "--admin")
	export, err := admin.Teams{Client: c.operator, Secret: present}.Export()
	must(t, err)
	result, err := admin.Teams{Client: c.successor().operator, Secret: present}.Import(export)
	must(t, err)
	same(t, "imported keys", result.Keys, 1)
}

// The next cluster plays one that is being restored, or has gone back to before the teams.
func TestAnExportKeepsEveryEarlierFileAndTheirRevocationsHold(t *testing.T) {
	share(t)
	c, file := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json")
	must(t, c.user("s1").createBucket("designs"))
	ask[api.Quota](c, "quota", "designs", "--files", "5")
	ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	leaked := ask[keyPair](c, "key", "create", "leaked", "--write", "designs")
	same(t, "the first export", c.tries("export --to "+file), "")
	same(t, "the revocation", c.tries("key revoke "+leaked.AccessKey), "")
	next := c.successor()
	for _, exporter := range []*cluster{c, next, next} {
		same(t, "a later export", exporter.tries("export --to "+file), "")
	}

	kept, err := filepath.Glob(file + ".*")
	must(t, err)
	same(t, "the earlier files", len(kept), 2)
	next.prints("import "+kept[0], "stays revoked")
	want := ask[api.Export](c, "export")
	want.Revoked = nil
	same(t, "the teams", ask[api.Export](next, "export"), want)
}

func TestAnImportBringsBackNothingThatWasRemoved(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	root, file := c.user("s1"), filepath.Join(t.TempDir(), "teams.json")
	must(t, errors.Join(root.createBucket("designs"), root.createBucket("former")))
	ask[api.Quota](c, "quota", "designs", "--files", "5")
	_, err := root.sdk.PutBucketCors(t.Context(), &s3.PutBucketCorsInput{Bucket: new("designs"), CORSConfiguration: &types.CORSConfiguration{
		CORSRules: []types.CORSRule{{AllowedOrigins: []string{"https://app.test"}, AllowedMethods: []string{"PUT"}}},
	}})
	must(t, err)
	ink := ask[keyPair](c, "key", "create", "ink", "--write", "designs,former")
	must(t, os.WriteFile(file, ask[json.RawMessage](c, "export"), 0o600))
	same(t, "the quota", ask[api.Quota](c, "quota", "designs", "--files", "none").MaxFiles, 0)
	_, err = root.sdk.DeleteBucketCors(t.Context(), &s3.DeleteBucketCorsInput{Bucket: new("designs")})
	must(t, errors.Join(err, root.deleteBucket("former")))

	same(t, "what the import left out", len(ask[api.Imported](c, "import", file).Left), 3)
	same(t, "the buckets", ask[api.Export](c, "export").Buckets, []api.Bucket{{Quota: api.Quota{Bucket: "designs"}}})

	next := c.successor()
	root = next.user("s1")
	must(t, errors.Join(root.createBucket("former"), root.deleteBucket("former"), root.createBucket("former")))
	same(t, "what the import left out", len(ask[api.Imported](next, "import", file).Left), 1)
	must(t, next.as(ink).user("s1").put("designs", "k", nil))
	wantCode(t, "writing to the new bucket of an old name", "AccessDenied", next.as(ink).user("s1").put("former", "k", nil))
}
