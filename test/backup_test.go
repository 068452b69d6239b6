package test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

func tempFile(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(path, content, 0o600))
	return path
}

// addVaultBucket makes a store's file that of a vault.
func addVaultBucket(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, bytes.Replace(text, []byte("{"), []byte(`{"bucket": "vault",`), 1), 0o600))
	return path
}

// startVault starts another cluster, and returns the flag that makes it the vault.
func startVault(t *testing.T) string {
	v := startCluster(t, local.Options{Servers: 3})
	file := writeStoreFile(t, tempFile(t, nil), keyPair{v.AccessKey, v.SecretKey}, v.Endpoints()[0])
	return "--vault=" + addVaultBucket(t, file)
}

func (c *cluster) backUpTo(vault string) backup.Created {
	c.t.Helper()
	return ask[backup.Created](c, "backup", "create", vault)
}

// backupFails runs a command of the backup that must fail for a reason, and returns a file with what it has printed.
func (c *cluster) backupFails(reason string, args ...string) string {
	c.t.Helper()
	cmd := exec.CommandContext(c.t.Context(), binary, append(append([]string{"backup"}, args...), "--json")...)
	cmd.Env = append(os.Environ(), "BATON_CLUSTER="+c.File)
	out, err := cmd.Output()
	if exit, failed := errors.AsType[*exec.ExitError](err); !failed || !bytes.Contains(exit.Stderr, []byte(reason)) {
		c.t.Fatalf("backup %s should fail with %q. It ended with %#v, and printed %s", args, reason, err, out)
	}
	return tempFile(c.t, out)
}

func TestABackupRestoresEveryFileAndTeamExactly(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.createBucket("empty")))
	keys := []string{
		"a//b", "/lead", "x/../y", "folder/", "..", "caf\u00e9", "cafe\u0301", "a+b c%2F", "line\r\n\x01", " ",
	}
	for i, key := range keys {
		_, err := u.sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new("designs"), Key: &key, Body: bytes.NewReader(content(i, i*i*60_000)),
			ContentEncoding:   new("gzip"),
			ChecksumAlgorithm: types.ChecksumAlgorithmSha256, Metadata: map[string]string{"mtime": "1"},
		})
		must(t, err)
	}
	store, err := remote.New(c.Cluster)
	must(t, err)
	for key, header := range map[string]http.Header{
		"odd":  {"Content-Disposition": {"filename=\xe9"}, "Content-Type": {"text/plain\u00a0"}, "Expires": {"0"}},
		"long": {"Content-Disposition": {strings.Repeat("a", 6000)}, "X-Amz-Meta-T": {strings.Repeat("\u00a0", 1000)}},
	} {
		write := remote.Write{Bucket: "designs", Key: key, Header: header}
		_, err := store.Put(t.Context(), write, strings.NewReader(key), nil)
		must(t, err)
	}
	parts, err := u.sendParts("designs", "film", content(1, minPart+1), content(2, minPart), nil)
	must(t, errors.Join(err, u.complete(parts)))
	keys = append(keys, "odd", "long", "film")
	ink := ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	reader := ask[keyPair](c, "key", "create", "backup", "--read-all")
	ask[api.Quota](c, "quota", "designs", "--files", "1")

	c.backupFails("--read-all", "create", vault, "--cluster", writeStoreFile(t, tempFile(t, nil), ink, c.Endpoints()[0]))
	next, from := c.successor(), writeStoreFile(t, tempFile(t, nil), reader, c.Endpoints()[0])
	steps := [][]string{{"create", "--snapshot=s1", "--cluster", from}, {"restore", "s1", "--cluster", next.File}}
	for _, args := range steps {
		results := make(chan error)
		for i := range 3 {
			cmd := exec.CommandContext(t.Context(), binary, append([]string{"backup"}, args...)...)
			cmd.Args, cmd.Stderr = append(cmd.Args, vault, fmt.Sprintf("--shard=%d/3", i)), t.Output()
			go func() { results <- cmd.Run() }()
		}
		must(t, errors.Join(<-results, <-results, <-results))
	}
	team := next.as(ink).user("s2")
	for _, key := range keys {
		source, restored := u.describe(t, "designs", key, nil), team.describe(t, "designs", key, nil)
		source.Headers.Del("Last-Modified")
		restored.Headers.Del("Last-Modified")
		same(t, "the restored file", restored, source)
	}
	head, err := team.sdk.HeadObject(t.Context(), &s3.HeadObjectInput{
		Bucket: new("designs"), Key: new(" "), ChecksumMode: "ENABLED",
	})
	must(t, err)
	same(t, "whether a file has kept its checksum", head.ChecksumSHA256 != nil, true)
	same(t, "the teams", ask[api.Export](next, "export"), ask[api.Export](c, "export"))
	c.backupFails("no complete snapshot", "verify", "s2", vault)
}

func TestARestoredMultipartFileKeepsItsChecksum(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u, checksums := c.user("s1"), map[string]map[string][]string{}
	store, err := remote.New(c.Cluster)
	must(t, errors.Join(err, u.createBucket("designs")))
	checksumOf := func(key string) http.Header {
		download, err := store.Get(t.Context(), remote.Read{Bucket: "designs", Key: key, Checksum: true})
		must(t, err)
		defer download.Close()
		return download.Headers(func(name string) bool { return strings.HasPrefix(name, "X-Amz-Checksum-") })
	}
	for _, key := range []string{"SHA256 COMPOSITE", "CRC32 COMPOSITE", "CRC32 FULL_OBJECT", "CRC64NVME FULL_OBJECT"} {
		scheme := strings.Fields(key)
		header := http.Header{"X-Amz-Checksum-Algorithm": scheme[:1], "X-Amz-Checksum-Type": scheme[1:]}
		up, err := store.Begin(t.Context(), remote.Write{Bucket: "designs", Key: key, Header: header})
		must(t, err)
		must(t, up.Send(t.Context(), bytes.NewReader(content(1, minPart+1)), nil))
		must(t, up.Send(t.Context(), bytes.NewReader(content(2, 100)), nil))
		_, err = up.Complete(t.Context())
		must(t, err)
		checksums[key] = checksumOf(key)
		same(t, "the headers of a checksum", len(checksums[key]), 2)
	}
	snapshot := c.backUpTo(vault).Snapshot
	for key := range checksums {
		must(t, u.delete("designs", key))
	}
	must(t, u.deleteBucket("designs"))
	ask[backup.Restored](c, "backup", "restore", snapshot, vault, "--bucket", "designs")
	for key, want := range checksums {
		same(t, "the checksum of "+key, checksumOf(key), want)
	}
}

// restoreAFileThatNeverStopsChanging returns the bytes that the backup has read last, which were one part of an upload.
// The proxy saves the file again after each call on it, so no two calls find the same version.
func restoreAFileThatNeverStopsChanging(t *testing.T) (u user, want []byte) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u = c.user("s1")
	var version, lastRead atomic.Int64
	save := func() error {
		parts, err := u.sendParts("designs", "autosaved", content(int(version.Add(1)), 100_000))
		return errors.Join(err, u.complete(parts))
	}
	must(t, errors.Join(u.createBucket("designs"), save()))
	from := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/autosaved") {
			if err := save(); err != nil {
				t.Error(err)
			}
			if r.URL.RawQuery == "" {
				lastRead.Store(version.Load())
			}
		}
		return false
	})
	create := exec.CommandContext(t.Context(), binary, "backup", "create", "--snapshot=s1", "--cluster", from, vault)
	must(t, create.Run())
	must(t, errors.Join(u.delete("designs", "autosaved"), u.deleteBucket("designs")))
	ask[backup.Restored](c, "backup", "restore", "s1", vault, "--bucket", "designs")
	return u, content(int(lastRead.Load()), 100_000)
}

func TestABackupCopiesFilesThatNeverStopChanging(t *testing.T) {
	u, want := restoreAFileThatNeverStopsChanging(t)
	must(t, u.expect("designs", "autosaved", want))
}

func TestAWipeCostsTheVaultNothingAndARestoreUndoesNoDeleteUnasked(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u, saved := c.user("s1"), []byte("saved")
	for _, bucket := range []string{"designs", "gone"} {
		must(t, errors.Join(u.createBucket(bucket), u.put(bucket, "wanted", saved), u.put(bucket, "deleted", saved)))
	}
	ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	before := c.backUpTo(vault).Snapshot
	for _, bucket := range []string{"designs", "gone"} {
		must(t, errors.Join(u.delete(bucket, "wanted"), u.delete(bucket, "deleted")))
	}
	must(t, u.deleteBucket("gone"))
	after := c.backUpTo(vault).Snapshot

	ask[backup.Restored](c, "backup", "restore", after, vault)
	c.backupFails("failures: 3", "restore", before, vault)
	same(t, "buckets", c.status().Buckets, 1)
	c.prints("backup restore --teams "+before+" "+vault, "the bucket gone stays deleted")
	wanted := tempFile(t, []byte("\ufeffdesigns/wanted\r\n"))
	ask[backup.Restored](c, "backup", "restore", before, vault, "--only", wanted)
	must(t, errors.Join(u.expect("designs", "wanted", saved), u.expect("designs", "deleted", nil)))

	stranger := startCluster(t, local.Options{Servers: 3})
	restored := ask[backup.Restored](stranger, "backup", "restore", before, vault)
	same(t, "files restored without the old secret", restored.Copied, 4)
	same(t, "keys left out", len(restored.Teams.Left), 1)
}

// One file is saved again with the bytes that the vault has already, and another with new bytes of the same size.
func TestABackupKeepsAllThatWasLostWhenEveryDiskWentBack(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	teams := filepath.Join(t.TempDir(), "teams.json")
	u, saved, later := c.user("s1"), []byte("saved"), []byte("later")
	must(t, u.createBucket("designs"))
	must(t, errors.Join(u.put("designs", "again", saved), u.put("designs", "changed", saved)))
	leaked := ask[keyPair](c, "key", "create", "leaked", "--read-all")
	first := c.backUpTo(vault).Snapshot
	must(t, u.delete("designs", "again"))
	goBack := c.snapshot()
	must(t, errors.Join(u.put("designs", "again", saved), u.put("designs", "changed", later)))
	must(t, errors.Join(u.createBucket("newer"), u.put("newer", "k", saved)))
	ask[api.Quota](c, "quota", "newer", "--files", "9")
	same(t, "the revocation", c.tries("key revoke "+leaked.AccessKey), "")
	same(t, "the export", c.tries("export --to "+teams), "")
	last := c.backUpTo(vault)
	same(t, "the break after a mere restart", last.Break, "")

	goBack()
	after := c.backUpTo(vault)
	same(t, "the break", after.Break, "the cluster has gone back to earlier disks")
	same(t, "the export", c.tries("export --to "+teams), "")
	next := c.successor()
	ask[backup.Restored](next, "backup", "restore", last.Snapshot, vault)
	for _, snapshot := range []string{first, after.Snapshot} {
		next.fails("backup restore "+snapshot+" "+vault, "the files of the snapshot "+last.Snapshot)
		ask[backup.Restored](next, "backup", "restore", snapshot, vault, "--teams")
	}
	next.prints("import "+teams, "stays revoked")
	same(t, "the restored keys", len(ask[api.Export](next, "export").Keys), 0)
	must(t, next.user("s1").expect("designs", "changed", later))

	c.backupFails("stopped at "+last.Snapshot, "prune", vault, "--keep", "0s")
	missing := c.backupFails("the bucket is in use", "restore", last.Snapshot, vault)
	must(t, u.delete("designs", "changed"))
	ask[backup.Restored](c, "backup", "restore", last.Snapshot, vault, "--only", missing)
	ask[backup.Restored](c, "backup", "restore", last.Snapshot, vault, "--teams")
	must(t, errors.Join(u.expect("designs", "again", saved), u.expect("newer", "k", saved)))
	same(t, "the lost bucket's quota", ask[api.Quota](c, "quota", "newer").MaxFiles, 9)
}

func TestABackupKeepsAllThatASalvageHasLost(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 6}), startVault(t)
	must(t, errors.Join(c.user("s1").createBucket("designs"), c.user("s1").put("designs", "lost", []byte("saved"))))
	before := c.backUpTo(vault).Snapshot
	dead := c.owners("designs")
	c.kill(dead...)
	c.eventually(func() error {
		if problem := c.tries("salvage --accept-data-loss " + strings.Join(dead, " ")); problem != "" {
			return errors.New(problem)
		}
		return nil
	})
	after := c.backUpTo(vault)
	same(t, "the files and the break", fmt.Sprint(after.Files, " ", after.Break), "0 the cluster has been salvaged")
	c.backupFails("stopped at "+before, "prune", vault, "--keep", "0s")
	missing := c.backupFails("in use", "restore", before, vault)
	ask[backup.Restored](c, "backup", "restore", before, vault, "--only", missing)
	must(t, c.user(c.serversBut(dead...)[0]).expect("designs", "lost", []byte("saved")))
}
