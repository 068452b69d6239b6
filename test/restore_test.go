package test

import (
	"errors"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

// The proxy stands for the salvage: it sets the mark that a salvaged cluster sends.
func TestARestoreNamesAVersionThatASalvageHasUndone(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs")))
	for key, text := range map[string]string{"undone": "old", "unwanted": "old", "equal": "saved", "newer": "new"} {
		must(t, errors.Join(u.put("designs", key, []byte(text)), v.put("designs", key, []byte("saved"))))
	}
	from := vault.File
	salvaged := c.behind(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		return false
	})
	mirrored(t, from, c.File, state, "0 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival")
	mirrored(t, from, salvaged, state,
		"0 copied, 1 unchanged, 0 deleted, not designs/newer, not designs/undone, not designs/unwanted",
		"--restore", "--accept-revival")
	must(t, u.delete("designs", "undone"))
	mirrored(t, from, salvaged, state, "1 copied, 1 unchanged, 0 deleted, not designs/newer, not designs/unwanted",
		"--restore", "--accept-revival")
	mirrored(t, from, salvaged, state, "0 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival", "--accept-loss")
	for key, want := range map[string]string{"undone": "saved", "unwanted": "old", "equal": "saved", "newer": "new"} {
		must(t, u.expect("designs", key, []byte(want)))
	}
}

func TestARestoreUndoesNoDeleteInABucketThatItHasCreated(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v, saved := c.user("s2"), vault.user("s1"), []byte("saved")
	for _, bucket := range []string{"designs", "stuck"} {
		must(t, errors.Join(v.createBucket(bucket), v.put(bucket, "early", saved), v.put(bucket, "late", saved)))
	}
	troubled := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		refuse := r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/late")
		if refuse {
			w.WriteHeader(http.StatusForbidden)
		}
		return refuse
	})
	mirrored(t, vault.File, troubled, state, "2 copied, 0 unchanged, 0 deleted, not designs/late, not stuck/late", "--restore")
	wantCode(t, "deleting ahead of the restore", "BucketIsBeingRestored", u.delete("designs", "late"))

	// The cluster knows that nothing has been deleted, so the restore needs no state.
	lost := t.TempDir()
	mirrored(t, vault.File, c.File, lost, "1 copied, 1 unchanged, 0 deleted", "--restore", "--bucket", "designs")
	must(t, u.delete("designs", "late"))
	mirrored(t, vault.File, troubled, state, "0 copied, 1 unchanged, 0 deleted, not stuck/late", "--restore", "--bucket", "stuck", "--accept-loss")
	must(t, u.delete("stuck", "late"))

	mirrored(t, vault.File, c.File, state, "0 copied, 2 unchanged, 0 deleted, not designs/late, not stuck/late", "--restore")
	must(t, errors.Join(u.expect("designs", "late", nil), u.expect("stuck", "late", nil)))
}

// A new bucket of the same name would take deletes, and the restore's writes too.
func TestABucketThatARestoreHasYetToFillCannotBeDeleted(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s2"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	troubled := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		refuse := r.Method == http.MethodPut && r.URL.Path == "/designs/k"
		if refuse {
			w.WriteHeader(http.StatusForbidden)
		}
		return refuse
	})
	mirrored(t, vault.File, troubled, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--restore")
	wantCode(t, "deleting the bucket ahead of the restore", "BucketIsBeingRestored", u.deleteBucket("designs"))

	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	must(t, errors.Join(u.delete("designs", "k"), u.deleteBucket("designs")))
}

func TestARunningRestoreUndoesNoDeleteOnceAnotherHasEndedIt(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v := c.user("s2"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	parts, err := v.sendParts("designs", "film", content(1, 10))
	must(t, errors.Join(err, v.complete(parts)))
	// The first run has sent its upload's part by the time that the other begins.
	overtaken := make(chan struct{})
	overtake := sync.OnceFunc(func() {
		defer close(overtaken)
		if err := errors.Join(restoreError(t, vault.File, c.File), u.delete("designs", "k"), u.delete("designs", "film")); err != nil {
			t.Error(err)
		}
	})
	slow := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPost && r.URL.Query().Has("uploadId") {
			overtake()
		} else if r.Method == http.MethodPut && r.URL.Path == "/designs/k" {
			<-overtaken
		}
		return false
	})
	mirrored(t, vault.File, slow, t.TempDir(), "0 copied, 0 unchanged, 0 deleted, not designs/film, not designs/k", "--restore")
	must(t, errors.Join(u.expect("designs", "k", nil), u.expect("designs", "film", nil)))
}

func restoreError(t *testing.T, from, to string) error {
	return exec.CommandContext(t.Context(), binary, "mirror", "--restore", "--from", from, "--to", to, "--state", t.TempDir()).Run()
}

func TestARestoreTakesNoBucketForItsOwnThatItFailedToCreate(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	troubled := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodPut
	})
	mirrored(t, vault.File, troubled, state, "0 copied, 0 unchanged, 0 deleted, not designs/", "--restore")
	must(t, errors.Join(u.createBucket("designs"), u.delete("designs", "k")))
	mirrored(t, vault.File, c.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/", "--restore")
	must(t, u.expect("designs", "k", nil))
}

func TestARestoreWithNoStateBringsNoDeletedBucketBack(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	mirrored(t, vault.File, c.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted", "--restore")
	must(t, errors.Join(u.delete("designs", "k"), u.deleteBucket("designs")))
	mirrored(t, vault.File, c.File, t.TempDir(), "0 copied, 0 unchanged, 0 deleted, not designs/", "--restore")
	same(t, "buckets", c.status().Buckets, 0)
	mirrored(t, vault.File, c.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted", "--restore", "--accept-revival")
}

func TestARestoreEndsThoughNewFilesHaveUsedUpTheQuota(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	troubled := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/designs/k" {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.URL.Path == "/designs/k"
	})
	mirrored(t, vault.File, troubled, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--restore")
	ask[api.Quota](c, "quota", "designs", "--files", "1")
	must(t, u.put("designs", "new", []byte("new")))
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	wantCode(t, "a further file", "QuotaExceeded", u.put("designs", "further", nil))
}

// halfRestored returns a cluster whose restore has yet to bring designs/k.
func halfRestored(t *testing.T) (c, vault *cluster, state string) {
	c, vault, state = startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	v := vault.user("s1")
	must(t, errors.Join(v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	troubled := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/designs/k" {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.URL.Path == "/designs/k"
	})
	mirrored(t, vault.File, troubled, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--restore")
	return c, vault, state
}

func TestARestoreWritesAgainWhatItsClusterHasLostByGoingBack(t *testing.T) {
	share(t)
	c, vault, state := halfRestored(t)
	goBack := c.snapshot()
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	goBack()
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	must(t, c.user("s1").expect("designs", "k", []byte("saved")))
}

// A delete plays the loss, since the restore cannot tell them apart in a bucket that takes deletes.
func TestARestoreIntoABucketInUseNamesWhatHasGoneSinceItsLastRun(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs"), v.put("designs", "k", []byte("saved"))))
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore", "--accept-revival")
	must(t, u.delete("designs", "k"))
	mirrored(t, vault.File, c.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--restore", "--accept-revival")
	mirrored(t, vault.File, c.File, state, "0 copied, 1 unchanged, 0 deleted", "--restore", "--accept-revival", "--accept-loss")
	mirrored(t, vault.File, c.File, state, "0 copied, 1 unchanged, 0 deleted", "--restore", "--accept-revival")
	must(t, u.expect("designs", "k", nil))
}

// A save in each store plays a file that has gone back, of which the cluster knows nothing.
func TestARestoreReplacesAnOlderVersionOnceItIsDeleted(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs")))
	must(t, errors.Join(u.put("designs", "k", []byte("older")), v.put("designs", "k", []byte("saved"))))
	mirrored(t, vault.File, c.File, state, "0 copied, 1 unchanged, 0 deleted", "--restore", "--accept-revival")
	must(t, u.delete("designs", "k"))
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore", "--accept-revival")
	must(t, u.expect("designs", "k", []byte("saved")))
}
