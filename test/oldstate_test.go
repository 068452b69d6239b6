package test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

func TestABackupKeepsWhatWasLostThoughItsStateWentBackToo(t *testing.T) {
	share(t)
	c, vault, state, oldState := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir(), t.TempDir()
	u, v, first, second := c.user("s1"), vault.user("s1"), []byte("first"), []byte("other")
	must(t, u.createBucket("designs"))
	for _, key := range []string{"changed", "deleted", "remade"} {
		must(t, u.put("designs", key, first))
	}
	mirrored(t, c.File, vault.File, state, "3 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(u.delete("designs", "remade"), os.CopyFS(oldState, os.DirFS(state))))
	goBack := c.snapshot()
	lost := []string{"changed", "new", "remade"}
	for _, key := range lost {
		must(t, c.user("s1").put("designs", key, second))
	}
	mirrored(t, c.File, vault.File, state, "3 copied, 1 unchanged, 0 deleted", "--delete")

	goBack()
	must(t, c.user("s1").delete("designs", "deleted"))
	const named = ", not designs/changed, not designs/new, not designs/remade"
	mirrored(t, c.File, vault.File, oldState, "0 copied, 0 unchanged, 1 deleted"+named, "--delete")
	mirrored(t, c.File, vault.File, oldState, "0 copied, 0 unchanged, 0 deleted"+named, "--delete")
	for _, key := range lost {
		must(t, v.expect("designs", key, second))
	}
	mirrored(t, c.File, vault.File, oldState, "1 copied, 0 unchanged, 2 deleted", "--delete", "--accept-loss")
}

// unanswering returns the file of a store that takes the files of designs and says that it has not, so that no copy is noted.
func (c *cluster) unanswering() string {
	forward := c.relay(func(http.Header) {})
	return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		commits := r.Method == http.MethodPut && r.URL.Path != "/designs" && !r.URL.Query().Has("uploadId") || r.Method == http.MethodPost && r.URL.Query().Has("uploadId")
		if commits {
			forward.ServeHTTP(httptest.NewRecorder(), r)
			w.WriteHeader(http.StatusForbidden)
		}
		return commits
	})
}

func TestABackupThatWasCutShortSucceedsAtItsNextRun(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "changed", []byte("first"))))
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	parts, err := u.sendParts("designs", "film", content(1, 10))
	must(t, errors.Join(err, u.complete(parts), u.put("designs", "changed", []byte("second")), u.put("designs", "new", nil), u.put("designs", "other", nil)))
	mirrored(t, c.File, vault.unanswering(), state, "0 copied, 0 unchanged, 0 deleted, not designs/changed, not designs/film, not designs/new, not designs/other", "--delete")
	must(t, errors.Join(v.expect("designs", "changed", []byte("second")), v.expect("designs", "film", content(1, 10))))

	// This run ends before its copy is made.
	must(t, errors.Join(u.put("designs", "changed", []byte("third")), u.delete("designs", "film"), u.delete("designs", "new"), v.put("designs", "other", []byte("another's"))))
	refusing := vault.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		}
		return r.Method == http.MethodPut
	})
	mirrored(t, c.File, refusing, state, "0 copied, 0 unchanged, 2 deleted, not designs/changed, not designs/other", "--delete")
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted, not designs/other", "--delete")
	must(t, errors.Join(v.expect("designs", "changed", []byte("third")), v.expect("designs", "other", []byte("another's"))))
}

// encrypting returns the file of a store that is not Baton, and says that it encrypts.
func (c *cluster) encrypting() string {
	forward := c.relay(func(h http.Header) { h.Del(extension.HistoryHeader); h.Set("X-Amz-Server-Side-Encryption", "aws:kms") })
	return c.behind(func(w http.ResponseWriter, r *http.Request) bool { forward.ServeHTTP(w, r); return true })
}

// cutShort returns a state that has sent designs/k and not noted it.
func cutShort(t *testing.T) (c, vault *cluster, state string) {
	c, vault, state = startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", []byte("first"))))
	mirrored(t, c.File, vault.unanswering(), state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	return c, vault, state
}

// The other bytes play the ETag that such a vault gives to a copy.
func TestABackupThatWasCutShortKnowsItsCopyInAVaultThatEncrypts(t *testing.T) {
	share(t)
	c, vault, state := cutShort(t)
	must(t, errors.Join(c.user("s1").delete("designs", "k"), vault.user("s1").put("designs", "k", []byte("other"))))
	mirrored(t, c.File, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	mirrored(t, c.File, vault.encrypting(), state, "0 copied, 0 unchanged, 1 deleted", "--delete")
}

// The proxies make the copy old, and play the salvage and the uploader's mtime.
func TestARestoreTrustsTheDatesOfAVaultThatIsBaton(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v := c.user("s1"), vault.user("s1")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs"), v.put("designs", "k", []byte("saved")), u.put("designs", "k", []byte("newer"))))
	from := vault.behind(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
		return false
	})
	to := c.behind(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		w.Header().Set("X-Amz-Meta-Mtime", "1600000000")
		return false
	})
	mirrored(t, from, to, t.TempDir(), "0 copied, 1 unchanged, 0 deleted", "--restore", "--accept-revival")
}

func TestABackupThatWasCutShortSucceedsInABucketThatWasMadeByHand(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), vault.user("s1").createBucket("designs"), u.put("designs", "k", []byte("saved"))))
	mirrored(t, c.File, vault.unanswering(), state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	must(t, u.delete("designs", "k"))
	mirrored(t, c.File, vault.File, state, "0 copied, 0 unchanged, 1 deleted", "--delete")
}

// The file changes before its first read, and before each that comes over 3 s after a look at it.
func TestABackupCopiesAFileThatKeepsChanging(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", content(0, 10))))
	var reads, looked atomic.Int64
	from := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		switch {
		case r.URL.Path != "/designs/k":
		case r.Method == http.MethodHead:
			looked.Store(time.Now().UnixMilli())
		case reads.Add(1) == 1 || time.Since(time.UnixMilli(looked.Load())) > 3*time.Second:
			if err := u.put("designs", "k", content(int(reads.Load()), 10)); err != nil {
				t.Error(err)
			}
		}
		return false
	})
	mirrored(t, from, vault.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, vault.user("s1").expect("designs", "k", content(int(reads.Load())-1, 10)))
}
