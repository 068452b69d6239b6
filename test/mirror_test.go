package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/mirror"
	"baton.example/baton/internal/ops/remote"
)

func writeStoreFile(t *testing.T, path string, key keyPair, endpoint string) string {
	text, err := json.Marshal(map[string]any{"access_key": key.AccessKey, "secret_key": key.SecretKey, "servers": []any{map[string]string{"endpoint": endpoint}}})
	must(t, err)
	must(t, os.WriteFile(path, text, 0o600))
	return path
}

// behind returns the file of a store that is the cluster behind a proxy. If meddle reports true, it has answered the request itself.
func (c *cluster) behind(meddle func(http.ResponseWriter, *http.Request) bool) string {
	target, err := url.Parse(c.Endpoints()[0])
	must(c.t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !meddle(w, r) {
			forward.ServeHTTP(w, r)
		}
	}))
	c.t.Cleanup(proxy.Close)
	return writeStoreFile(c.t, filepath.Join(c.t.TempDir(), "store.json"), keyPair{c.AccessKey, c.SecretKey}, proxy.URL)
}

// relay returns a handler that passes requests to the cluster, and lets edit change the headers of its answers.
func (c *cluster) relay(edit func(http.Header)) http.Handler {
	target, err := url.Parse(c.Endpoints()[0])
	must(c.t, err)
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.ModifyResponse = func(r *http.Response) error { edit(r.Header); return nil }
	return forward
}

// disguised returns the file of the cluster as another store, whose every file is ripe.
func (c *cluster) disguised(see func(http.ResponseWriter, *http.Request) bool) string {
	other := c.relay(func(h http.Header) {
		maps.DeleteFunc(h, func(name string, _ []string) bool { return strings.HasPrefix(name, "X-Baton-") })
		h.Set("Date", time.Now().Add(time.Minute).UTC().Format(http.TimeFormat))
	})
	return c.behind(func(w http.ResponseWriter, r *http.Request) bool {
		if see == nil || !see(w, r) {
			other.ServeHTTP(w, r)
		}
		return true
	})
}

// mirrored runs baton mirror, and checks its counts, the keys that it names as failed, and its exit status.
func mirrored(t *testing.T, from, to, state, want string, flags ...string) {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, append([]string{"mirror", "--json", "--from", from, "--to", to, "--state", state}, flags...)...)
	var problem bytes.Buffer
	cmd.Stderr = &problem
	out, err := cmd.Output()
	var r mirror.Result
	if json.Unmarshal(out, &r) != nil || (err != nil) != (len(r.Failed) > 0) {
		t.Fatalf("the mirror ended with %v, and printed %s%s", err, out, &problem)
	}
	got := fmt.Sprintf("%d copied, %d unchanged, %d deleted", r.Copied, r.Unchanged, r.Deleted)
	for _, f := range r.Failed {
		got += fmt.Sprintf(", not %s/%s", f.Bucket, f.Key)
	}
	if got != want {
		t.Fatalf("got %s, want %s\n%s", got, want, out)
	}
}

func TestAMirrorCopiesEveryKeyExactlyAndNoticesEveryChange(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s2")
	must(t, u.createBucket("designs"))
	put := func(key, kind string, body []byte) {
		_, err := u.sdk.PutObject(t.Context(), &s3.PutObjectInput{
			Bucket: new("designs"), Key: &key, Body: bytes.NewReader(body), ContentType: &kind, ContentEncoding: new("gzip"), Metadata: map[string]string{"mtime": "1"},
		})
		must(t, err)
	}
	keys := []string{"a//b", "/lead", "./here", "x/../y", "folder/", "..", "caf\u00e9", "cafe\u0301", "a+b c%2F", "line\r\n\x01", " "}
	for i, key := range keys {
		put(key, "image/png", content(i, i*i*50_000))
	}
	parts, err := u.sendParts("designs", "film", content(1, minPart+1), content(2, minPart), content(3, 10))
	must(t, err)
	must(t, u.complete(parts))
	keys = append(keys, "film")
	expectEqual := func() {
		t.Helper()
		for _, key := range keys {
			source, copied := u.describe(t, "designs", key, nil), v.describe(t, "designs", key, nil)
			source.Headers.Del("Last-Modified")
			copied.Headers.Del("Last-Modified")
			same(t, "the copy", copied, source)
		}
	}
	var callsOnFiles atomic.Int64
	counting := func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, "/designs"), "/") != "" {
			callsOnFiles.Add(1)
		}
		return false
	}
	from, to := c.disguised(counting), vault.behind(counting)

	mirrored(t, from, to, state, "12 copied, 0 unchanged, 0 deleted")
	expectEqual()
	callsOnFiles.Store(0)
	mirrored(t, from, to, state, "0 copied, 12 unchanged, 0 deleted")
	same(t, "calls other than listings when nothing has changed", callsOnFiles.Load(), 0)
	mirrored(t, from, to, t.TempDir(), "0 copied, 12 unchanged, 0 deleted")

	put(keys[1], "image/png", content(99, 50_000))  // the same size
	put(keys[2], "text/plain", content(2, 200_000)) // the same bytes
	must(t, v.put("designs", keys[3], []byte("damaged in the vault")))
	must(t, u.delete("designs", keys[0]))
	keys = keys[1:]
	mirrored(t, from, to, state, "2 copied, 8 unchanged, 0 deleted, not designs/x/../y")
	must(t, v.expect("designs", "x/../y", []byte("damaged in the vault")))
	mirrored(t, from, to, state, "1 copied, 10 unchanged, 0 deleted", "--accept-loss")
	expectEqual()
	mirrored(t, from, to, state, "0 copied, 11 unchanged, 1 deleted", "--delete")
	must(t, v.expect("designs", "a//b", nil))

	must(t, u.put("designs", "good", []byte("good")))
	must(t, u.put("designs", "garbled", []byte("good")))
	garbling := c.disguised(func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method != http.MethodGet || r.URL.Path != "/designs/garbled" {
			return false
		}
		w.Header().Set("ETag", u.describe(t, "designs", "garbled", nil).Headers.Get("ETag"))
		_, _ = w.Write([]byte("gold"))
		return true
	})
	mirrored(t, garbling, to, state, "1 copied, 11 unchanged, 0 deleted, not designs/garbled")
	must(t, v.expect("designs", "garbled", nil))
}

func TestARestoreAndAMirrorOutOfBatonUndoNothing(t *testing.T) {
	share(t)
	c, vault, backup, restore := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir(), t.TempDir()
	old := []byte("old")
	for _, bucket := range []string{"designs", "later", "closed"} {
		must(t, c.user("s1").createBucket(bucket))
		must(t, c.user("s1").put(bucket, "file", old))
	}
	for _, key := range []string{"raced", "refused", "saved"} {
		must(t, c.user("s1").put("designs", key, old))
	}
	mirrored(t, c.File, vault.File, backup, "6 copied, 0 unchanged, 0 deleted", "--delete")
	must(t, c.user("s1").delete("closed", "file"))
	must(t, c.user("s1").deleteBucket("closed"))
	mirrored(t, c.File, vault.File, backup, "0 copied, 5 unchanged, 0 deleted, not closed/file", "--delete")
	mirrored(t, c.File, vault.File, backup, "0 copied, 5 unchanged, 1 deleted", "--delete", "--accept-loss")

	next := c.successor()
	c.Stop()
	u := next.user("s1")
	troubled := next.behind(func(w http.ResponseWriter, r *http.Request) bool {
		switch key := strings.TrimPrefix(r.URL.Path, "/designs/"); {
		case r.Method != http.MethodPut:
		case key == "raced":
			if err := u.put("designs", key, []byte("new")); err != nil {
				t.Error(err)
			}
		case key == "refused" || key == "saved":
			w.WriteHeader(http.StatusForbidden)
			return true
		}
		return false
	})
	mirrored(t, vault.File, troubled, restore, "1 copied, 1 unchanged, 0 deleted, not designs/refused, not designs/saved", "--restore", "--bucket", "designs")
	mirrored(t, next.File, vault.File, backup, "0 copied, 0 unchanged, 0 deleted, not designs/", "--delete")
	for _, key := range []string{"file", "raced", "refused", "saved"} {
		must(t, vault.user("s1").expect("designs", key, old))
	}

	must(t, u.put("designs", "saved", []byte("new")))
	must(t, u.createBucket("later"))
	mirrored(t, vault.File, next.File, restore, "1 copied, 3 unchanged, 0 deleted, not later/", "--restore")
	must(t, u.delete("designs", "file"))
	mirrored(t, vault.File, next.File, restore, "1 copied, 4 unchanged, 0 deleted", "--restore", "--accept-revival")
	for key, want := range map[string][]byte{"file": nil, "raced": []byte("new"), "saved": []byte("new"), "refused": old} {
		must(t, u.expect("designs", key, want))
	}
	must(t, u.expect("later", "file", old))
}

func TestARepeatedRestoreBringsNoDeletedBucketBack(t *testing.T) {
	share(t)
	c, vault, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	u, v := c.user("s1"), vault.user("s1")
	must(t, v.createBucket("designs"))
	// A writer that streams ends with an empty part if its data ends on a part's edge.
	parts, err := v.sendParts("designs", "film", content(1, minPart), nil)
	must(t, errors.Join(err, v.complete(parts)))
	mirrored(t, vault.File, c.File, state, "1 copied, 0 unchanged, 0 deleted", "--restore")
	same(t, "the copy's ETag", u.describe(t, "designs", "film", nil).Headers.Get("ETag"), v.describe(t, "designs", "film", nil).Headers.Get("ETag"))

	must(t, errors.Join(u.delete("designs", "film"), u.deleteBucket("designs")))
	mirrored(t, vault.File, c.File, state, "0 copied, 0 unchanged, 0 deleted, not designs/", "--restore")
	same(t, "buckets", c.status().Buckets, 0)
}

func TestAMirrorNamesADeletedBucketWhoseCopyStillHasVersions(t *testing.T) {
	share(t)
	old, c, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	from, u := old.disguised(nil), old.user("s1")
	must(t, u.createBucket("team"))
	store, err := remote.New(old.Cluster)
	must(t, err)
	must(t, store.EnableVersioning(t.Context(), "team"))
	must(t, u.put("team", "plan", []byte("secret")))
	mirrored(t, from, c.File, state, "1 copied, 0 unchanged, 0 deleted")

	old.removeVersions("team")
	must(t, u.deleteBucket("team"))
	mirrored(t, from, c.File, state, "0 copied, 0 unchanged, 0 deleted")
	mirrored(t, from, c.File, state, "0 copied, 0 unchanged, 1 deleted, not team/", "--delete")
	mirrored(t, from, c.File, state, "0 copied, 0 unchanged, 0 deleted, not team/", "--delete", "--accept-loss")
	same(t, "the version and its marker", c.removeVersions("team"), 2)
	mirrored(t, from, c.File, state, "0 copied, 0 unchanged, 0 deleted", "--delete")
	same(t, "buckets", c.status().Buckets, 0)
}

// removeVersions empties a bucket, and returns how many versions and delete markers it had.
func (c *cluster) removeVersions(bucket string) (count int) {
	store, err := remote.New(c.Cluster)
	must(c.t, err)
	for v, err := range store.Versions(c.t.Context(), remote.Listing{Bucket: bucket}) {
		must(c.t, err)
		must(c.t, store.DeleteIf(c.t.Context(), remote.Write{Bucket: bucket, Key: v.Key, Query: url.Values{"versionId": {v.ID}}}))
		count++
	}
	return count
}

func TestTheMirrorCopiesEveryHeaderThatBatonTakes(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3})
	must(t, c.user("s1").createBucket("designs"))
	files := map[string]map[string]string{
		"space": {"Content-Disposition": "attachment; filename=a\u00a0", "Content-Type": "text/plain\u00a0"},
		"long":  {"Content-Disposition": strings.Repeat("a", 6000), "X-Amz-Meta-Title": strings.Repeat("\u00e9", 1000)},
	}
	for key, headers := range files {
		r, err := http.NewRequestWithContext(t.Context(), http.MethodPut, c.Process("s1").Endpoint+"/designs/"+key, strings.NewReader("saved"))
		must(t, err)
		for name, value := range headers {
			r.Header.Set(name, value)
		}
		must(t, sigv4.NewKeyring(sigv4.Credentials{AccessKey: c.AccessKey, SecretKey: c.SecretKey}).Sign(r, time.Now()))
		status, _ := send(r)
		same(t, "the upload's status", status, http.StatusOK)
	}
	mirrored(t, c.File, vault.File, t.TempDir(), "2 copied, 0 unchanged, 0 deleted")
	for key := range files {
		source, copied := c.user("s1").describe(t, "designs", key, nil), vault.user("s1").describe(t, "designs", key, nil)
		source.Headers.Del("Last-Modified")
		copied.Headers.Del("Last-Modified")
		same(t, "the copy", copied, source)
	}
}

// The app saves the very bytes of the mirror's copies, so only their versions show that they are no longer its own.
func TestAnAppsSaveJustBeforeTheMirrorsCommitStays(t *testing.T) {
	share(t)
	old, c, state := startCluster(t, local.Options{Servers: 3}), startCluster(t, local.Options{Servers: 3}), t.TempDir()
	o, app, from, first := old.user("s1"), c.user("s2"), old.disguised(nil), []byte("first")
	must(t, o.createBucket("designs"))
	for _, key := range []string{"put", "completed", "deleted", "own/put", "own/completed", "own/deleted"} {
		must(t, o.put("designs", key, first))
	}
	mirrored(t, from, c.File, state, "6 copied, 0 unchanged, 0 deleted")
	for _, folder := range []string{"", "own/"} {
		parts, err := o.sendParts("designs", folder+"completed", []byte("later"))
		must(t, errors.Join(err, o.complete(parts)))
		must(t, errors.Join(o.put("designs", folder+"put", []byte("later")), o.delete("designs", folder+"deleted")))
	}
	raced := c.behind(func(_ http.ResponseWriter, r *http.Request) bool {
		key := strings.TrimPrefix(r.URL.Path, "/designs/")
		commits := map[string]string{"put": http.MethodPut, "completed": http.MethodPost, "deleted": http.MethodDelete}
		if r.Method == commits[key] {
			if err := app.put("designs", key, first); err != nil {
				t.Error(err)
			}
		}
		return false
	})
	const kept = ", not designs/completed, not designs/deleted, not designs/put"
	mirrored(t, from, raced, state, "2 copied, 0 unchanged, 1 deleted"+kept, "--delete")
	mirrored(t, from, c.File, state, "0 copied, 2 unchanged, 0 deleted"+kept, "--delete")
	for _, key := range []string{"put", "completed", "deleted"} {
		must(t, app.expect("designs", key, first))
	}
	must(t, errors.Join(o.delete("designs", "own/put"), o.delete("designs", "own/completed")))
	mirrored(t, from, c.File, state, "0 copied, 0 unchanged, 2 deleted"+kept, "--delete")
}
