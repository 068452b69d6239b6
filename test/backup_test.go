package test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/mirror"
	"baton.example/baton/internal/proto/api"
)

// relay returns a handler that passes requests to the cluster, and lets edit change the headers of its answers.
func (c *cluster) relay(edit func(http.Header)) http.Handler {
	target, err := url.Parse(c.Endpoints()[0])
	must(c.t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ModifyResponse = func(r *http.Response) error { edit(r.Header); return nil }
	return forward
}

// The proxy is a balancer, which is pointed at a new cluster once the run has made its plan.
func TestARunningBackupKeepsWhatTheNextClusterLacks(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	next := c.successor()
	u, n, saved := c.user("s1"), next.user("s1"), []byte("saved")
	must(t, errors.Join(u.createBucket("designs"), n.createBucket("designs"), u.put("designs", "k", saved)))
	mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	var switched atomic.Bool
	other := next.relay(func(http.Header) {})
	balancer := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("list-type") {
			switched.Store(true)
		}
		if !switched.Load() {
			return false
		}
		other.ServeHTTP(w, r)
		return true
	})
	mirrored(t, balancer, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	must(t, vault.user("s1").expect("designs", "k", saved))
}

// Proxies play what the cluster says once it has gone back, and a delete plays what it has lost.
func TestABackupKeepsWhatTheSourceLacksOnceItHasLeftItsHistory(t *testing.T) {
	share(t)
	for name, edit := range map[string]func(h http.Header, midRun bool){
		"in mid run": func(h http.Header, midRun bool) {
			if midRun {
				h.Set(extension.WentBackHeader, "true")
			}
		},
		"to an older release": func(h http.Header, _ bool) { h.Del(extension.HistoryHeader); h.Del(extension.LastingHeader) },
		"to before its id":    func(h http.Header, _ bool) { h.Set(extension.HistoryHeader, "7-1-00") },
	} {
		t.Run(name, func(t *testing.T) {
			c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
			u, saved := c.user("s1"), []byte("saved")
			must(t, errors.Join(u.createBucket("designs"), u.put("designs", "lost", saved)))
			mirrored(t, c.File, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
			must(t, u.delete("designs", "lost"))
			var midRun atomic.Bool
			edited := c.relay(func(h http.Header) { edit(h, midRun.Load()) })
			from := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Query().Has("list-type") {
					midRun.Store(true)
				}
				edited.ServeHTTP(w, r)
				return true
			})
			mirrored(t, from, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/lost", "--delete")
			must(t, vault.user("s1").expect("designs", "lost", saved))
		})
	}
}

// A save in the vault plays the copy that an interrupted run has not noted, and the proxies play the loss.
func TestABackupKeepsALaterVersionThanItsNoteOrTheSourceHas(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v, first, second := c.user("s1"), vault.user("s1"), []byte("first"), []byte("second")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", first), u.createBucket("remade"), u.put("remade", "k", second)))
	mirrored(t, c.File, vault.File, state, "2 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, v.put("designs", "k", second))
	must(t, errors.Join(u.delete("remade", "k"), u.deleteBucket("remade"), u.createBucket("remade"), u.put("remade", "k", first)))
	salvaged := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set(extension.SalvagedHeader, "7")
		if !r.URL.Query().Has("list-type") || !strings.HasPrefix(r.URL.Path, "/remade") {
			return false
		}
		_, _ = w.Write([]byte(`<ListBucketResult><Contents><Key>k</Key><LastModified>2020-01-01T00:00:00Z</LastModified><ETag>"0"</ETag><Size>5</Size></Contents></ListBucketResult>`))
		return true
	})
	mirrored(t, salvaged, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/k, not remade/k", "--delete")
	must(t, errors.Join(v.expect("designs", "k", second), v.expect("remade", "k", second)))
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

// The import of a part of the file plays one that was interrupted.
func TestAnExportAfterHalfAnImportKeepsTheBackupsTeams(t *testing.T) {
	share(t)
	c, file, half := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json"), filepath.Join(t.TempDir(), "half.json")
	must(t, c.user("s1").createBucket("designs"))
	ask[api.Quota](c, "quota", "designs", "--files", "5")
	ask[keyPair](c, "key", "create", "ink", "--write", "designs")
	leaked := ask[keyPair](c, "key", "create", "leaked", "--write", "designs")
	same(t, "the first export", c.tries("export --to "+file), "")
	export := ask[api.Export](c, "export")
	export.Keys = export.Keys[:1]
	text, err := json.Marshal(export)
	must(t, errors.Join(err, os.WriteFile(half, text, 0o600)))

	next := c.successor()
	next.prints("import "+half, "1 buckets and 1 keys")
	next.expectRefusal("export --to "+file, "lacks some of its keys")
	next.prints("import "+file, "1 buckets and 2 keys")
	same(t, "the revocation", next.tries("key revoke "+leaked.AccessKey), "")
	ask[api.Quota](next, "quota", "designs", "--files", "none")
	same(t, "the export after the import and some removals", next.tries("export --to "+file), "")
}

// The proxy plays a salvage that comes after the listing, so the version that is then read may be older than the listed one.
func TestABackupReplacesNothingWithWhatItReadAfterASalvage(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	save := func(text string) {
		parts, err := u.sendParts("designs", "film", []byte(text))
		must(t, errors.Join(err, u.complete(parts), u.put("designs", "k", []byte(text))))
	}
	must(t, u.createBucket("designs"))
	save("saved")
	mirrored(t, c.File, vault.File, state, "2 copied, 0 unchanged, 0 deleted", "--delete")
	save("other")
	var salvaged atomic.Bool
	from := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodGet && strings.HasPrefix(r.URL.Path, "/designs/") && !r.URL.Query().Has("list-type") {
			salvaged.Store(true)
		}
		if salvaged.Load() {
			w.Header().Set(extension.SalvagedHeader, "7")
		}
		return false
	})
	mirrored(t, from, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/film, not designs/k", "--delete")
	must(t, errors.Join(v.expect("designs", "film", []byte("saved")), v.expect("designs", "k", []byte("saved"))))
}

func TestABucketThatIsDeletedDuringABackupIsNoFailure(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("brief"), u.createBucket("designs"), u.put("designs", "k", []byte("saved"))))
	deleteBrief := sync.OnceValue(func() error { return u.deleteBucket("brief") })
	from := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/brief") && r.URL.Query().Has("list-type") {
			_ = deleteBrief() // checked below
		}
		return false
	})
	mirrored(t, from, vault.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, deleteBrief())
}

// The proxy plays a snapshot from the run's start, to which the cluster goes back once the file has been read. A delete plays the loss.
func TestABackupKeepsWhatItCopiedAfterASnapshotInMidRun(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, saved := c.user("s1"), []byte("saved")
	must(t, u.createBucket("designs"))
	afterSnapshot := sync.OnceValue(func() error { return errors.Join(u.createBucket("later"), u.put("designs", "lost", saved)) })
	var snapshot atomic.Value
	var wentBack atomic.Bool
	from := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("list-type") {
			_ = afterSnapshot() // checked below
		} else if r.Method == http.MethodGet && r.URL.Path == "/designs/lost" {
			wentBack.Store(true)
		}
		c.relay(func(h http.Header) {
			if h.Get(extension.HistoryHeader) == "" {
				return
			}
			snapshot.CompareAndSwap(nil, h.Get(extension.HistoryHeader))
			if wentBack.Load() {
				point := snapshot.Load().(string)
				h.Set(extension.HistoryHeader, point)
				if r.URL.Query().Get(extension.SinceParam) != point {
					h.Set(extension.WentBackHeader, "true")
				}
			}
		}).ServeHTTP(w, r)
		return true
	})
	mirrored(t, from, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(afterSnapshot(), u.delete("designs", "lost")))
	mirrored(t, c.File, vault.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/lost", "--delete")
	must(t, vault.user("s1").expect("designs", "lost", saved))
}

// The proxy plays servers of 0.3.0, which are upgraded once the run has made its plan.
func TestAnUpgradeDuringABackupKeepsNoDeletedBucketsFiles(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("designs"), u.createBucket("brief"), u.put("brief", "k", []byte("saved"))))
	old := c.relay(func(h http.Header) { h.Del(extension.HistoryHeader); h.Del(extension.LastingHeader) })
	var upgraded atomic.Bool
	from := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodHead && r.URL.Path == "/brief" {
			upgraded.Store(true)
		}
		if upgraded.Load() {
			return false
		}
		old.ServeHTTP(w, r)
		return true
	})
	mirrored(t, from, vault.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, errors.Join(u.delete("brief", "k"), u.deleteBucket("brief")))
	mirrored(t, from, vault.File, state, "0 copied, 0 unchanged, 1 deleted", "--delete")
}

// The proxy plays a store that dates a bucket by its last change, and a file as its writer says.
func TestAMoveTakesAnOlderDateFromAStoreWhoseBucketDatesMove(t *testing.T) {
	share(t)
	c, next, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, second := c.user("s1"), []byte("second")
	must(t, errors.Join(u.createBucket("designs"), u.put("designs", "k", []byte("first"))))
	dated := func(bucket, file string) string {
		return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
			switch {
			case r.URL.Path == "/":
				_, _ = w.Write([]byte(`<ListAllMyBucketsResult><Buckets><Bucket><Name>designs</Name><CreationDate>` + bucket + `-01-01T00:00:00Z</CreationDate></Bucket></Buckets></ListAllMyBucketsResult>`))
			case r.URL.Query().Has("list-type"):
				_, _ = w.Write([]byte(`<ListBucketResult><Contents><Key>k</Key><LastModified>` + file + `-01-01T00:00:00Z</LastModified><ETag>"0"</ETag><Size>5</Size></Contents></ListBucketResult>`))
			default:
				return false
			}
			return true
		})
	}
	mirrored(t, dated("2021", "2021"), next.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, u.put("designs", "k", second))
	mirrored(t, dated("2020", "2020"), next.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	mirrored(t, dated("2022", "2020"), next.File, state, "1 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, next.user("s1").expect("designs", "k", second))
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

func TestABackupAcceptsNoLossInABucketThatIsBeingRestored(t *testing.T) {
	share(t)
	c, vault, _ := halfRestored(t)
	out, err := exec.CommandContext(t.Context(), binary, "mirror", "--delete", "--from", c.File, "--to", vault.File, "--state", t.TempDir()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "being restored") || strings.Contains(string(out), "--accept-loss") {
		t.Errorf("the backup ended with %v, and printed %s", err, out)
	}
	mirrored(t, c.File, vault.File, t.TempDir(), "0 copied, 0 unchanged, 0 deleted, not designs/k", "--delete", "--accept-loss")
	must(t, vault.user("s1").expect("designs", "k", []byte("saved")))
}

func TestARestoreEndsThoughTheBackupHasCopiedANewBucket(t *testing.T) {
	share(t)
	c, vault, state := halfRestored(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("fresh"), u.put("fresh", "k", []byte("new"))))
	mirrored(t, c.File, vault.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	must(t, u.delete("fresh", "k"))
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	must(t, u.expect("fresh", "k", nil))
	// That restore is over, and the next one passes over nothing in silence.
	mirrored(t, vault.File, c.File, state, "0 copied, 1 unchanged, 0 deleted, not fresh/", "--restore")
}

// A key and a quota of another cluster, put into this one's file, play those that it has lost by going back.
func TestAnExportKeepsWhatItsOwnClusterHasLost(t *testing.T) {
	share(t)
	c, file := startCluster(t, local.Options{Servers: 3}), filepath.Join(t.TempDir(), "teams.json")
	other := c.successor()
	ask[keyPair](other, "key", "create", "lost", "--read-all")
	must(t, c.user("s1").createBucket("designs"))
	export := ask[api.Export](other, "export")
	for _, lost := range []api.Export{{Keys: export.Keys}, {Buckets: []api.Bucket{{Quota: api.Quota{Bucket: "designs", MaxFiles: 5}}}}} {
		lost.Format, lost.Cluster = api.ExportFormat, c.status().Cluster
		text, err := json.Marshal(lost)
		must(t, errors.Join(err, os.WriteFile(file, text, 0o600)))
		c.expectRefusal("export --to "+file, "lacks some of its keys")
		same(t, "the import", c.tries("import "+file), "")
		same(t, "the export after the import", c.tries("export --to "+file), "")
	}
}

func TestARestoreEndsThoughANewBucketWasBackedUpAndDeleted(t *testing.T) {
	share(t)
	c, vault, state := halfRestored(t)
	u := c.user("s1")
	must(t, errors.Join(u.createBucket("brief"), u.put("brief", "k", []byte("new"))))
	mirrored(t, c.File, vault.File, t.TempDir(), "1 copied, 0 unchanged, 0 deleted, not designs/k", "--delete")
	must(t, errors.Join(u.delete("brief", "k"), u.deleteBucket("brief")))
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	same(t, "buckets", c.status().Buckets, 1)
}

// bucketDated returns the file of a store that is not Baton, and gives its only bucket, designs, a date in this year.
func (c *cluster) bucketDated(year string) string {
	return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/" {
			_, _ = w.Write([]byte(`<ListAllMyBucketsResult><Buckets><Bucket><Name>designs</Name><CreationDate>` + year + `-01-01T00:00:00Z</CreationDate></Bucket></Buckets></ListAllMyBucketsResult>`))
		}
		return r.URL.Path == "/"
	})
}

func TestAMoveDeletesInABucketWhoseDateMovesWhileAFileStays(t *testing.T) {
	share(t)
	c, next, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, saved := c.user("s1"), []byte("saved")
	must(t, u.createBucket("designs"))
	for _, key := range []string{"first", "second", "stays", "third"} {
		must(t, u.put("designs", key, saved))
	}
	mirrored(t, c.bucketDated("2021"), next.File, state, "4 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, u.delete("designs", "first"))
	mirrored(t, c.bucketDated("2022"), next.File, state, "0 copied, 3 unchanged, 1 deleted", "--delete")
	must(t, u.delete("designs", "second"))
	mirrored(t, c.bucketDated("2023"), next.File, state, "0 copied, 2 unchanged, 1 deleted", "--delete")
	// A bucket that is being refilled has the same bytes under a new date.
	must(t, errors.Join(u.delete("designs", "third"), u.put("designs", "stays", saved)))
	mirrored(t, c.bucketDated("2024"), next.File, state, "0 copied, 1 unchanged, 0 deleted, not designs/third", "--delete")
}

// There are more files than transfers, so some come after the question that fails.
func TestOneFailedQuestionKeepsNotAllOfABucketsDeletedFiles(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u := c.user("s1")
	must(t, u.createBucket("designs"))
	const files = 40
	for i := range files {
		must(t, u.put("designs", strconv.Itoa(i), nil))
	}
	mirrored(t, c.File, vault.File, state, "40 copied, 0 unchanged, 0 deleted", "--delete")
	for i := range files {
		must(t, u.delete("designs", strconv.Itoa(i)))
	}
	var failed atomic.Bool
	from := c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		refuse := r.URL.Query().Get(extension.RestoreParam) == extension.RestoreAsk && !failed.Swap(true)
		if refuse {
			w.WriteHeader(http.StatusForbidden)
		}
		return refuse
	})
	out, err := exec.CommandContext(t.Context(), binary, "mirror", "--json", "--delete", "--from", from, "--to", vault.File, "--state", state).Output()
	var result mirror.Result
	must(t, json.Unmarshal(out, &result))
	if err == nil || result.Deleted == 0 || result.Deleted+len(result.Failed) != files {
		t.Errorf("the backup ended with %v, and printed %s", err, out)
	}
}
