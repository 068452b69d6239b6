package test

import (
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func TestABackupWithNoStateKeepsWhatWasLostWhenEveryDiskWentBack(t *testing.T) {
	share(t)
	c, vault, _ := goneBack(t)
	// A save in each store plays a file that has gone back to an older version.
	v, saved, state := vault.user("s1"), []byte("saved"), t.TempDir()
	must(t, errors.Join(c.user("s1").put("designs", "undone", []byte("older")), v.put("designs", "undone", saved)))
	for range 2 {
		mirrored(t, c.File, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/lost, not designs/undone", "--delete")
	}
	must(t, errors.Join(v.expect("designs", "lost", saved), v.expect("designs", "undone", saved)))
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 1 deleted", "--delete", "--accept-loss")
}

// The proxy makes the vault's copy far older than the cluster's file.
func TestABackupWithNoStateCopiesAFileThatIsClearlyNewer(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v, newer := c.user("s1"), vault.user("s1"), []byte("newer")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs"), v.put("designs", "k", []byte("old")), u.put("designs", "k", newer)))
	to := vault.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodHead && strings.HasSuffix(r.URL.Path, "/k") {
			w.Header().Set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
		}
		return false
	})
	mirrored(t, c.File, to, t.TempDir(), "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, v.expect("designs", "k", newer))
}

// A snapshot that lacks a file must lack the point that the backup keeps, though nothing else has changed the config.
func TestABackupMarksTheHistoryBeforeItCopiesANewFile(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, u.createBucket("designs"))
	key := ask[keyPair](c, "key", "create", "backup", "--read-all")
	from := writeStoreFile(t, filepath.Join(t.TempDir(), "store.json"), key, c.Endpoints()[0])
	token := func() string {
		status, err := c.operator.StatusSince("")
		must(t, err)
		return status.History.Point[strings.LastIndex(status.History.Point, "-"):]
	}
	must(t, u.put("designs", "k", []byte("saved")))
	before := token()
	mirrored(t, from, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	marked := token()
	if marked == before {
		t.Error("the backup has not marked the history")
	}
	mirrored(t, from, vault.File, state, "0 copied, 1 unchanged, 0 deleted", "--delete")
	same(t, "the mark after a run that copied nothing", token(), marked)
	same(t, "the export", c.tries("export --to "+filepath.Join(t.TempDir(), "teams.json")), "")
	if token() == marked {
		t.Error("the export has not marked the history")
	}
}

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

func TestADeletedBucketLeavesTheVaultUnlessItMayHaveBeenLost(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.createBucket("brief"), u.createBucket("lost"), u.put("brief", "k", []byte("saved"))))
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(u.delete("brief", "k"), u.deleteBucket("brief")))
	versioned := vault.behind(func(w http.ResponseWriter, r *http.Request) bool {
		refuse := r.Method == http.MethodDelete && r.URL.Path == "/brief"
		if refuse {
			w.WriteHeader(http.StatusConflict)
		}
		return refuse
	})
	mirrored(t, c.File, versioned, state, "0 copied, 0 unchanged, 1 deleted", "--delete")
	mirrored(t, c.File, vault.File, state, "0 copied, 0 unchanged, 0 deleted", "--delete")
	same(t, "the vault's buckets", vault.status().Buckets, 2)

	must(t, u.deleteBucket("lost"))
	wentBack := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		c.relay(func(h http.Header) { h.Set(extension.HistoryHeader, "7-1-00") }).ServeHTTP(w, r)
		return true
	})
	mirrored(t, wentBack, vault.File, state, "0 copied, 0 unchanged, 0 deleted", "--delete")
	same(t, "the vault's buckets after a rollback", vault.status().Buckets, 2)
	mirrored(t, wentBack, vault.File, state, "0 copied, 0 unchanged, 0 deleted", "--delete", "--accept-loss")
	same(t, "the vault's buckets once the loss is accepted", vault.status().Buckets, 1)
}
