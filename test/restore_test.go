package test

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

// One proxy stands for the salvage: it sets the mark that a salvaged cluster sends. The other makes one of the backup's files old.
func TestARestoreNamesAVersionThatASalvageHasUndone(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs")))
	for key, text := range map[string]string{"undone": "old", "unwanted": "old", "equal": "saved", "newer": "new"} {
		must(t, errors.Join(u.put("designs", key, []byte(text)), v.put("designs", key, []byte("saved"))))
	}
	from := vault.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/newer") {
			w.Header().Set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
		}
		return false
	})
	salvaged := c.behind(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		return false
	})
	mirrored(t, from, c.File, state, "0 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival")
	mirrored(t, from, salvaged, state, "0 copied, 2 unchanged, 0 deleted, not designs/undone, not designs/unwanted", "--restore", "--accept-revival")
	must(t, u.delete("designs", "undone"))
	mirrored(t, from, salvaged, state, "1 copied, 2 unchanged, 0 deleted, not designs/unwanted", "--restore", "--accept-revival")
	mirrored(t, from, salvaged, state, "0 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival", "--accept-loss")
	for key, want := range map[string]string{"undone": "saved", "unwanted": "old", "equal": "saved", "newer": "new"} {
		must(t, u.expect("designs", key, []byte(want)))
	}
}

// The proxies play the salvage, and make some of the backup's files older than the cluster.
// They hide its history, for the sake of which a run with no state would keep all these files anyway.
func TestABackupThatHasLostItsStateKeepsWhatTheClusterMayHaveLost(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v, saved := c.user("s1"), vault.user("s1"), []byte("saved")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs"), v.put("designs", "old", saved), v.put("designs", "deleted", saved)))
	to := vault.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodHead && strings.Contains(r.URL.Path, "/old") {
			w.Header().Set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
		}
		return false
	})
	older := c.relay(func(h http.Header) { h.Del(extension.HistoryHeader); h.Del(extension.LastingHeader) })
	from := c.behind(func(w http.ResponseWriter, r *http.Request) bool { older.ServeHTTP(w, r); return true })
	mirrored(t, from, to, t.TempDir(), "0 copied, 0 unchanged, 1 deleted, not designs/old", "--delete")

	must(t, errors.Join(v.put("designs", "lost", saved), u.put("designs", "old", []byte("new"))))
	must(t, errors.Join(u.put("designs", "undone", []byte("older")), v.put("designs", "undone", saved)))
	salvaged := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		older.ServeHTTP(w, r)
		return true
	})
	mirrored(t, salvaged, to, t.TempDir(), "1 copied, 0 unchanged, 0 deleted, not designs/lost, not designs/undone", "--delete")
	must(t, errors.Join(v.expect("designs", "lost", saved), v.expect("designs", "undone", saved)))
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

// The proxy makes the file look as if it had just been saved, and then plays the salvage.
func TestABackupKeepsAVersionThatWasNewWhenItWasCopied(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", []byte("saved"))))
	saving := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && r.URL.Path == "/designs/k" {
			w.Header().Set("Last-Modified", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
		}
		return false
	})
	mirrored(t, saving, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, u.put("designs", "k", []byte("old")))
	salvaged := c.behind(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		return false
	})
	mirrored(t, salvaged, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
}

// goneBack returns a cluster whose every process has gone back to before a file, which is in the vault, was saved.
func goneBack(t *testing.T) (c, vault *cluster, state string) {
	c, vault, state = startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	must(t, c.user("s1").createBucket("designs"))
	goBack := c.snapshot()
	must(t, c.user("s1").put("designs", "lost", []byte("saved")))
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	goBack()
	return c, vault, state
}

func TestABackupKeepsWhatWasLostWhenEveryDiskWentBack(t *testing.T) {
	share(t)
	c, vault, state := goneBack(t)
	for range 2 {
		mirrored(t, c.File, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/lost", "--delete")
	}
}
