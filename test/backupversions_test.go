package test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
)

// histories describes each version and delete marker of a bucket, but for its id and its date.
func (c *cluster) histories(bucket string) (all []string) {
	store, err := remote.New(c.Cluster)
	must(c.t, err)
	for v, err := range store.Versions(c.t.Context(), remote.Listing{Bucket: bucket}) {
		must(c.t, err)
		sum := sha256.New()
		if v.IsFile() {
			file, err := store.Get(c.t.Context(), remote.Read{Bucket: bucket, Key: v.Key, Version: v.ID})
			must(c.t, err)
			_, err = io.Copy(sum, file)
			must(c.t, errors.Join(err, file.Close()))
		}
		all = append(all, fmt.Sprintf("%s %s %.4x", v.Key, v.ETag, sum.Sum(nil)))
	}
	return all
}

// The first snapshot is pruned. The restore loses an answer, is then refused in mid-history, and is run again.
func TestABackupRestoresEveryVersionInItsOrder(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("ink"), u.put("ink", "a b+ü", content(0, 9)), u.enableVersioning("ink")))
	parts, err := u.sendParts("ink", "film", content(1, minPart), content(2, 9))
	must(t, errors.Join(err, u.complete(parts), u.put("ink", "single", nil)))
	for _, key := range []string{"a b+ü", "deleted", "film"} {
		must(t, errors.Join(u.put("ink", key, content(3, 9)), u.put("ink", key, content(3, 9)), u.delete("ink", key)))
	}
	ask[backup.Created](c, "backup", "create", vault, "--snapshot=first")
	must(t, errors.Join(u.put("ink", "a b+ü", content(4, 50_000)), u.put("ink", "film", content(5, 9))))
	second := ask[backup.Created](c, "backup", "create", vault, "--snapshot=second")
	if second.Copied != 2 || second.Files != 11 {
		t.Errorf("after two saves, a run has copied %d of %d files", second.Copied, second.Files)
	}
	must(t, exec.CommandContext(t.Context(), binary, "backup", "prune", vault, "--keep=0s").Run())
	c.backupFails("first", "verify", "first", vault)
	const name = "second"

	next := c.successor()
	var writes atomic.Int32
	faulty := next.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if !strings.HasSuffix(r.URL.Path, "/deleted") || r.Method == http.MethodHead {
			return false
		}
		if r.Method == http.MethodDelete {
			http.Error(w, "<Error><Code>Interrupted</Code></Error>", http.StatusForbidden)
			return true
		}
		if writes.Add(1) != 2 {
			return false
		}
		next.relay(func(http.Header) {}).ServeHTTP(httptest.NewRecorder(), r)
		w.WriteHeader(http.StatusBadGateway)
		return true
	})
	next.backupFails("Interrupted", "restore", name, vault, "--cluster", faulty)
	if err := next.user("s1").delete("ink", "film"); errorCode(err) != "BucketIsBeingRestored" {
		t.Errorf("a user's delete ends with %v", err)
	}
	for range 2 {
		ask[backup.Restored](next, "backup", "restore", name, vault)
		if got, want := next.histories("ink"), c.histories("ink"); !slices.Equal(got, want) {
			t.Errorf("the restored versions are\n%q, want\n%q", got, want)
		}
	}
}
