package test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

func (u user) suspendVersions(bucket string) error {
	_, err := u.sdk.PutBucketVersioning(u.ctx, &s3.PutBucketVersioningInput{
		Bucket: &bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Suspended"},
	})
	return err
}

// saveAll makes a versioned bucket. Each step is KEY=TEXT, or only a key to delete.
func (u user) saveAll(bucket string, steps ...string) error {
	err := errors.Join(u.createBucket(bucket), u.enableVersioning(bucket))
	for _, step := range steps {
		if key, text, isSave := strings.Cut(step, "="); isSave {
			err = errors.Join(err, u.put(bucket, key, []byte(text)))
		} else {
			err = errors.Join(err, u.delete(bucket, key))
		}
	}
	return err
}

// loseFromVault deletes the chunks that hold a text.
func loseFromVault(t *testing.T, flag, text string) {
	file, err := local.LoadStore(strings.TrimPrefix(flag, "--vault="))
	must(t, err)
	store, err := remote.New(file)
	must(t, err)
	for page, err := range store.Pages(t.Context(), remote.Listing{Bucket: "vault", Prefix: "data/"}) {
		must(t, err)
		for _, chunk := range page {
			download, err := store.Get(t.Context(), remote.Read{Bucket: "vault", Key: chunk.Key})
			must(t, err)
			data, err := io.ReadAll(download)
			must(t, errors.Join(err, download.Close()))
			if bytes.Equal(data, []byte(text)) {
				must(t, store.Delete(t.Context(), "vault", chunk.Key))
			}
		}
	}
}

// within returns the cluster as a subtest uses it.
func (c *cluster) within(t *testing.T) *cluster {
	return &cluster{Running: c.Running, t: t, operator: c.operator}
}

// namedBy returns the cluster as commands reach it through another file.
func (c *cluster) namedBy(file string) *cluster {
	return &cluster{Running: &local.Running{Cluster: c.Cluster, File: file}, t: c.t}
}

func TestARestoreGivesEachKeyItsExactHistory(t *testing.T) {
	share(t)
	old, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := old.user("s1")
	for _, bucket := range []string{"twice", "admin", "urgent", "shut"} {
		must(t, u.saveAll(bucket, "k=1", "k=2", "k"))
	}
	must(t, u.saveAll("damaged", "a=1", "a=rot", "a=3", "b=1", "b=rot", "b", "c=1", "c=rot"))
	must(t, errors.Join(u.saveAll("single", "k=1"), u.suspendVersions("single")))
	team := ask[keyPair](old, "key", "create", "ink", "--write", "shut")
	ask[backup.Created](old, "backup", "create", vault, "--snapshot=s")
	successor := old.successor()
	restore := func(c *cluster, flags ...string) {
		ask[backup.Restored](c, append([]string{"backup", "restore", "s", vault}, flags...)...)
	}
	step := func(bucket string, do func(t *testing.T, c *cluster)) {
		t.Run(bucket, func(t *testing.T) { do(t, successor.within(t)) })
	}

	step("twice", func(t *testing.T, c *cluster) {
		// Another process writes the whole history just before this one's first write, and does not end the restore.
		neverEnds := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
			ends := r.URL.Query().Get(extension.RestoreParam) == extension.RestoreEnd
			if ends {
				w.WriteHeader(http.StatusForbidden)
			}
			return ends
		})
		var once sync.Once
		slow := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut && r.URL.Path == "/twice/k" {
				once.Do(func() {
					_ = exec.CommandContext(r.Context(), binary, // it fails at its last step
						"backup", "restore", "s", vault, "--bucket=twice", "--cluster", neverEnds).Run()
				})
			}
			return false
		})
		restore(c.namedBy(slow), "--bucket=twice")
		same(t, "the versions", c.histories("twice"), old.histories("twice"))
	})
	step("admin", func(t *testing.T, c *cluster) {
		key := ask[keyPair](c, "key", "create", "restorer", "--admin")
		restore(c.namedBy(writeStoreFile(t, tempFile(t, nil), key, c.Endpoints()[0])), "--bucket=admin")
		same(t, "the versions", c.histories("admin"), old.histories("admin"))
	})
	step("single", func(t *testing.T, c *cluster) {
		restore(c, "--bucket=single")
		must(t, errors.Join(c.user("s1").suspendVersions("single"), c.user("s1").put("single", "k", nil)))
		same(t, "the number of versions", len(c.histories("single")), 2)
	})
	step("damaged", func(t *testing.T, c *cluster) {
		loseFromVault(t, vault, "rot")
		c.backupFails("failures: 3", "restore", "s", vault, "--bucket=damaged")
		c.backupFails("failures: 3", "restore", "s", vault, "--bucket=damaged", "--accept-loss")
		u := c.user("s1")
		must(t, errors.Join(u.expect("damaged", "a", []byte("3")), u.expect("damaged", "b", nil),
			u.expect("damaged", "c", nil), u.delete("damaged", "new")))
		c.backupFails("failures: 3", "restore", "s", vault, "--bucket=damaged")
	})
	restore(successor, "--teams")
	step("urgent", func(t *testing.T, c *cluster) {
		restore(c, "--only", tempFile(t, []byte("urgent/k")))
		restore(c, "--bucket=urgent")
		same(t, "the versions", c.histories("urgent"), old.histories("urgent"))
	})
	step("shut", func(t *testing.T, c *cluster) {
		root, team := c.user("s1"), c.as(team).user("s2")
		for what, err := range map[string]error{
			"a team's save": team.put("shut", "k", []byte("1")), "a team's read": team.expect("shut", "k", nil),
			"the root's save": root.put("shut", "k", []byte("1")), "a suspension": root.suspendVersions("shut"),
		} {
			same(t, what, errorCode(err), "BucketIsBeingRestored")
		}
		restore(c, "--bucket=shut")
		same(t, "the versions", c.histories("shut"), old.histories("shut"))
		must(t, team.put("shut", "k", nil))
	})
}

func TestARestoreOfAFileDestroysNoOlderNullVersion(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "k", []byte("first")), u.enableVersioning("ink"),
		u.put("ink", "k", []byte("second")), u.put("ink", "safe", []byte("only"))))
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=s")
	must(t, errors.Join(u.delete("ink", "k"), u.delete("ink", "safe"), u.suspendVersions("ink")))
	c.backupFails(extension.WouldDestroyCode, "restore", "s", vault, "--only", tempFile(t, []byte("ink/k\nink/safe")))
	must(t, errors.Join(u.expectVersion("ink", "k", "null", []byte("first")), u.expect("ink", "safe", []byte("only"))))
}

func TestARestoreRefusesABucketThatAnotherSnapshotHasRevived(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	text, err := os.ReadFile(strings.TrimPrefix(vault, "--vault="))
	must(t, err)
	second := "--vault=" + tempFile(t, bytes.Replace(text, []byte(`"vault"`), []byte(`"second"`), 1))
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "k", []byte("old"))))
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=monday")
	must(t, u.put("ink", "k", []byte("new")))
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=tuesday")
	ask[backup.Created](c, "backup", "create", second, "--snapshot=monday")
	must(t, errors.Join(u.delete("ink", "k"), u.deleteBucket("ink")))
	ask[backup.Restored](c, "backup", "restore", "monday", vault, "--bucket=ink")
	c.backupFails("the snapshot monday,", "restore", "tuesday", vault)
	c.backupFails("the snapshot monday of another vault", "restore", "monday", second)
}

func TestABackupListsAKeyAgainIfItsHistoryHasChanged(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "null", []byte("A")), u.enableVersioning("ink"),
		u.put("ink", "null", []byte("B")), u.put("ink", "undone", []byte("B"))))
	last, err := u.putVersion("ink", "undone", []byte("C"))
	must(t, errors.Join(err, u.suspendVersions("ink")))
	change := sync.OnceValue(func() error {
		return errors.Join(u.removeVersion("ink", "undone", last), u.put("ink", "null", []byte("C")))
	})
	slow := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		return r.URL.Query().Has("versionId") && change() != nil
	})
	ask[backup.Created](c.namedBy(slow), "backup", "create", vault, "--snapshot=s")
	must(t, change())
	next := c.successor()
	ask[backup.Restored](next, "backup", "restore", "s", vault)
	same(t, "the versions", next.histories("ink"), c.histories("ink"))
}

func TestAComparisonNamesEachVersionAndDeleteThatHasGone(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, u.saveAll("ink", "binned=1", "binned", "edited=1", "edited=2", "secret=1", "secret", "whole=1"))
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=s")
	store, err := remote.New(c.Cluster)
	must(t, err)
	for _, key := range []string{"binned", "binned", "edited", "secret"} {
		current, err := store.Current(t.Context(), "ink", key)
		must(t, errors.Join(err, u.removeVersion("ink", key, current.ID)))
	}
	must(t, errors.Join(u.put("ink", "edited", nil), u.put("ink", "whole", nil)))
	missing := c.backupFails("failures: 3", "restore", "s", vault)
	c.backupFails("failures: 3", "restore", "s", vault, "--only", missing)
}
