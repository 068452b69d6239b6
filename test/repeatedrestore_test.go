package test

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
)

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

// dated returns the file of a store that is not Baton, and gives these buckets a date in this year.
func (c *cluster) dated(year string, buckets ...string) string {
	var listed strings.Builder
	for _, name := range buckets {
		listed.WriteString("<Bucket><Name>" + name + "</Name><CreationDate>" + year + "-01-01T00:00:00Z</CreationDate></Bucket>")
	}
	return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/" {
			_, _ = w.Write([]byte("<ListAllMyBucketsResult><Buckets>" + listed.String() + "</Buckets></ListAllMyBucketsResult>"))
		}
		return r.URL.Path == "/"
	})
}

func TestABackupKeepsItsNotesOfAVaultWhoseBucketDatesMove(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v, saved := c.user("s1"), vault.user("s1"), []byte("saved")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs"), u.put("designs", "first", saved), u.put("designs", "second", saved)))
	must(t, errors.Join(u.createBucket("stays"), v.createBucket("stays")))
	mirrored(t, c.File, vault.dated("2021", "designs", "stays"), state, "2 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, u.delete("designs", "first"))
	// This moves the files' dates too.
	time.Sleep(time.Second)
	must(t, errors.Join(v.put("designs", "first", saved), v.put("designs", "second", saved)))
	mirrored(t, c.File, vault.dated("2022", "designs", "stays"), state, "0 copied, 1 unchanged, 1 deleted", "--delete")
	must(t, u.delete("designs", "second"))
	mirrored(t, c.File, vault.dated("2023", "designs", "stays"), state, "0 copied, 0 unchanged, 1 deleted", "--delete")
	must(t, u.deleteBucket("designs"))
	mirrored(t, c.File, vault.dated("2024", "designs", "stays"), state, "0 copied, 0 unchanged, 0 deleted", "--delete")
	wantCode(t, "the deleted bucket", "NoSuchBucket", v.put("designs", "k", saved))
}

func TestABackupEmptiesADeletedBucketWhoseDateHasMovedUnlessItIsAnother(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v, saved := c.user("s1"), vault.user("s1"), []byte("saved")
	for _, bucket := range []string{"moved", "remade", "stays"} {
		must(t, errors.Join(u.createBucket(bucket), v.createBucket(bucket), u.put(bucket, "k", saved)))
	}
	mirrored(t, c.File, vault.dated("2021", "moved", "remade", "stays"), state, "3 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(u.delete("moved", "k"), u.deleteBucket("moved"), u.delete("remade", "k"), u.deleteBucket("remade")))
	must(t, v.put("remade", "k", []byte("another's")))
	mirrored(t, c.File, vault.dated("2022", "moved", "remade", "stays"), state, "0 copied, 1 unchanged, 1 deleted", "--delete")
	must(t, v.expect("remade", "k", []byte("another's")))
}

// The proxy plays a vault that shows a file's mtime as its date, and has forgotten its metadata.
func TestABackupWithNoStateTrustsNoDateThatAnUploaderMayHaveSet(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u, v, saved := c.user("s1"), vault.user("s1"), []byte("saved")
	must(t, errors.Join(u.createBucket("designs"), v.createBucket("designs"), u.put("designs", "k", []byte("older")), v.put("designs", "k", saved)))
	showing := func(c *cluster, name, value string) string {
		forward := c.relay(func(h http.Header) {
			if c == vault { // Baton is no such store
				h.Del(extension.HistoryHeader)
			}
		})
		return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
			if r.URL.Path == "/designs/k" {
				w.Header().Set(name, value)
			}
			forward.ServeHTTP(w, r)
			return true
		})
	}
	from, to := showing(c, "X-Amz-Meta-Mtime", "1577836800"), showing(vault, "Last-Modified", "Wed, 01 Jan 2020 00:00:00 GMT")
	mirrored(t, from, to, t.TempDir(), "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	must(t, v.expect("designs", "k", saved))
}

// asOld returns the file of a store whose server answers as one of 0.3.0 does, if isOld says so, and otherwise tells of a salvage.
func (c *cluster) asOld(isOld func(*http.Request) bool) string {
	old := c.relay(func(h http.Header) { h.Del(extension.HistoryHeader); h.Del(extension.LastingHeader) })
	salvaged := c.relay(func(h http.Header) { h.Del(extension.LastingHeader); h.Set(extension.SalvagedHeader, "7") })
	return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if isOld(r) {
			old.ServeHTTP(w, r)
		} else {
			salvaged.ServeHTTP(w, r)
		}
		return true
	})
}

// lostByOld returns a cluster that lacks designs/lost, which the vault has from when every server was of 0.3.0. A delete plays the loss.
func lostByOld(t *testing.T) (c, vault *cluster, state string) {
	c, vault, state = startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "lost", []byte("saved"))))
	mirrored(t, c.asOld(func(*http.Request) bool { return true }), vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, u.delete("designs", "lost"))
	return c, vault, state
}

func TestABackupKeepsWhatASalvageHasLostThoughOldServersAnswer(t *testing.T) {
	share(t)
	c, vault, state := lostByOld(t)
	var listings atomic.Int32
	for _, isOld := range []func(*http.Request) bool{
		func(r *http.Request) bool { return r.URL.Path != "/" },
		func(r *http.Request) bool { return r.URL.Path != "/" || listings.Add(1)%3 != 0 },
	} {
		mirrored(t, c.asOld(isOld), vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/lost", "--delete")
	}
}
