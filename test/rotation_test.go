package test

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/rpc"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/keyfile"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/secret"
)

// expectNowhere searches every process's directory and log. It first plants a string, as a key's name, which the search must find.
func (c *cluster) expectNowhere(secrets ...string) {
	c.t.Helper()
	planted := "planted-" + strings.ToLower(rand.Text())
	ask[keyPair](c, "key", "create", planted, "--read-all")
	places := []string{}
	for _, p := range c.Servers {
		places = append(places, p.Dir)
	}
	for _, p := range c.Controls {
		places = append(places, filepath.Join(p.Dir, "config"), filepath.Join(p.Dir, "etcd"))
	}
	for _, place := range places {
		c.eventually(func() error {
			if len(c.filesWith(place, planted)) == 0 {
				return errors.New("the search misses what was planted in " + place)
			}
			return nil
		})
	}
	for _, p := range slices.Concat(c.Servers, c.Controls) {
		for _, path := range slices.Concat(c.filesWith(p.Dir, secrets...), c.filesWith(p.Log, secrets...)) {
			c.t.Errorf("%s holds a secret", path)
		}
	}
}

// filesWith returns the files under a path that have any of the strings, in the clear or encrypted.
func (c *cluster) filesWith(root string, wanted ...string) (paths []string) {
	must(c.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil // the processes run, so files come and go
		}
		held, _ := os.ReadFile(path)
		held = append(held, c.decrypt(path, held)...)
		if slices.ContainsFunc(wanted, func(s string) bool { return bytes.Contains(held, []byte(s)) }) {
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// rollOut restarts every process, as docs/operate/access.md says. All of them read the same secret file.
func (c *cluster) rollOut() {
	c.t.Helper()
	r := &rollout{cluster: c, asks: c.t.TempDir(), next: binary, restarts: map[string]int{}}
	run := r.run()
	for range c.Servers {
		r.upgrade(r.asked())
	}
	must(c.t, run.Wait())
	for _, member := range c.controls() {
		must(c.t, c.Terminate(member))
		// This takes the other two, of which one may have been restarted and one not.
		must(c.t, c.user("s1").createBucket(strings.ToLower(rand.Text())))
		c.restart(member)
		c.awaitStatus(c.Process(member).Monitor+"/-/ready", 200)
	}
}

// loadAs starts a load on buckets of its own.
func (c *cluster) loadAs(name string, key keyPair) *load {
	described := *c.Cluster
	defer func() { c.AccessKey, c.SecretKey = described.AccessKey, described.SecretKey }()
	c.AccessKey, c.SecretKey = key.AccessKey, key.SecretKey
	w := bench.DefaultWorkload()
	w.Name, w.Buckets, w.Keys, w.Preload, w.Size, w.Puts = name, 4, 30, 10, 20<<10, 0.3
	return c.startWorkload(w)
}

type rotation struct {
	Behind  []string
	Exposed []api.Key `json:"exposed_keys"`
}

func TestRotatingTheSecretUnderLoadFailsNoRequest(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 4})
	old, err := secret.Load(c.SecretFile)
	must(t, err)
	oldRoot, oldKey := keyPair{c.AccessKey, c.SecretKey}, ask[keyPair](c, "key", "create", "before", "--admin")
	ana := c.holder("ana", "watch")
	teamLoad, rootLoad := c.loadAs("team", oldKey), c.loadAs("old-root", oldRoot)
	teamSession, rootSession := c.as(oldKey).beginSession("s1", ""), c.beginSession("s1", "")

	c.expectRefusal("secret retire", "begin with")
	// A new file would have no lock, so a redeploy that resumes would not see this command.
	rotate := admin.RestartShell{
		Script: "'" + binary + "' secret rotate --cluster '" + c.File + "' 2>&1 | grep -q 'command is running'", LockFile: c.SecretFile,
	}
	must(t, rotate.Restart(api.Turn{Address: "s1:1"}))
	for range 2 {
		same(t, "processes without the new secret", len(ask[rotation](c, "secret", "rotate").Behind), 7)
	}
	c.expectRefusal("secret retire", "c1, c2, c3, s1, s2, s3, s4 would be locked out")
	c.rollOut()
	same(t, "processes without the new secret", len(ask[rotation](c, "secret", "rotate").Behind), 0)

	same(t, "processes that accept the old secret", len(ask[rotation](c, "secret", "retire").Behind), 7)
	var newRoot keyPair
	described, err := os.ReadFile(c.File)
	must(t, errors.Join(err, json.Unmarshal(described, &newRoot)))
	c.AccessKey, c.SecretKey, c.operator = newRoot.AccessKey, newRoot.SecretKey, connect(t, c.Running).operator
	rootLoad.verifyUnharmed()
	rootLoad = c.loadAs("new-root", newRoot)
	newKey := ask[keyPair](c, "key", "create", "after", "--read-all")
	newRootSession := c.beginSession("s1", "")
	must(t, c.user("s2").in(rootSession).createBucket("midway"))
	c.rollOut()
	rootLoad.verifyUnharmed()
	teamLoad.verifyUnharmed()

	end := ask[rotation](c, "secret", "retire")
	if len(end.Behind) > 0 || len(end.Exposed) != 1 || end.Exposed[0].AccessKey != oldKey.AccessKey {
		t.Errorf("at the end: %+v", end)
	}
	bucket := teamLoad.hot
	must(t, c.as(oldKey).user("s1").put(bucket, "file", []byte("content")))
	must(t, c.as(newKey).user("s2").expect(bucket, "file", []byte("content")))
	wantCode(t, "the old root", "InvalidAccessKeyId", c.as(oldRoot).user("s1").delete(bucket, "file"))
	must(t, c.user("s2").in(teamSession).expect(bucket, "file", []byte("content")))
	must(t, c.user("s2").in(newRootSession).expect(bucket, "file", []byte("content")))
	wantCode(t, "a session of the old root", "InvalidToken", c.user("s2").in(rootSession).delete(bucket, "file"))
	derived := keyPair{newKey.AccessKey, old.S3SecretKey(newKey.AccessKey)}
	wantCode(t, "a new key, derived from the old secret", "SignatureDoesNotMatch", c.as(derived).user("s1").delete(bucket, "file"))
	c.startConsole()
	same(t, "an old credential", ana.tries("status"), "")

	current, err := secret.Load(c.SecretFile)
	must(t, err)
	stale := old.TLS()
	stale.RootCAs = current.TLS().RootCAs // so that it is the cluster that refuses
	network := rpc.NewClient(stale)
	defer network.Close()
	for _, p := range slices.Concat(c.Servers, c.Controls) {
		if _, err := wire.Call(env.Real(0), network, p.Address, &wire.Request{Ping: &wire.Ping{}}, patience); err == nil {
			t.Errorf("%s answers the old secret", p.Name)
		}
	}
	words := slices.DeleteFunc(strings.Fields(string(current.Reveal())), func(word string) bool { return word == "retired" })
	c.expectNowhere(append(words, "PRIVATE KEY", oldKey.SecretKey, newRoot.SecretKey)...)

	retired := filepath.Join(t.TempDir(), "secret")
	must(t, os.WriteFile(retired, old.Reveal(), 0o600))
	for _, p := range []*local.Process{c.Process("s1"), c.Process("c1")} {
		c.kill(p.Name)
		expectRefusal(t, withFlag(p.Command, "--secret-file", retired), p.Dir, keyfile.ErrWrongSecret.Error())
	}
}

func TestASecretIsNotRetiredBehindTheBackOfASilentProcess(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	key := ask[keyPair](c, "key", "create", "named", "--admin")
	if changes := ask[json.RawMessage](c, "changes"); !strings.Contains(string(changes), key.AccessKey) {
		t.Errorf("the changes do not name %s: %s", key.AccessKey, changes)
	}
	c.kill("s3")
	ask[rotation](c, "secret", "rotate")
	for _, name := range append(c.controls(), "s1", "s2") {
		c.kill(name)
		c.restart(name)
	}
	c.expectRefusal("secret retire", "s3 may lack the new secret")
	c.restart("s3")
	ask[rotation](c, "secret", "retire")
}
