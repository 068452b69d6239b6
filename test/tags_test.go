package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/ops/backup"
	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/ops/remote"
	"baton.example/baton/internal/proto/api"
)

// A change of tags changes neither a file's ETag nor its date, by which both commands know what they have copied.
func TestTagsPoliciesAndNarrowKeysComeAlongInBackupsAndTagsInMirrors(t *testing.T) {
	share(t)
	c, vault := startCluster(t, local.Options{Servers: 3}), startVault(t)
	call := func(to *cluster, method, path, body string) string {
		t.Helper()
		status, answer := send(to.signed("s1", method, path, strings.NewReader(body)))
		if status/100 != 2 {
			t.Fatalf("%s %s: %d %s", method, path, status, answer)
		}
		return answer
	}
	tag := func(path, value string) {
		call(c, http.MethodPut, path+"?tagging",
			"<Tagging><TagSet><Tag><Key>state</Key><Value>"+value+"</Value></Tag></TagSet></Tagging>")
	}
	hasSameTags := func(other *cluster, path string) {
		t.Helper()
		path += "?tagging"
		same(t, "the tags", call(other, http.MethodGet, path, ""), call(c, http.MethodGet, path, ""))
	}
	u := c.user("s1")
	must(t, u.createBucket("ink"))
	must(t, u.put("ink", "logo", []byte("text")))
	tag("ink/logo", "draft")
	tag("ink", "paid")
	call(c, http.MethodPut, "ink?policy", `{"Statement": {"Effect": "Allow", "Principal": "*",
		"Action": "s3:GetObject", "Resource": "arn:aws:s3:::ink/pub/*"}}`)
	call(c, http.MethodPut, "ink?publicAccessBlock",
		"<PublicAccessBlockConfiguration><BlockPublicPolicy>true</BlockPublicPolicy></PublicAccessBlockConfiguration>")
	c.team("ann", "--write", "ink", "--prefix", "ann/", "--expires", "1h")
	store, err := remote.New(c.Cluster)
	must(t, err)
	c.eventually(func() error {
		if file, err := store.Head(t.Context(), "ink", "logo"); err != nil || !file.Ripe() {
			return fmt.Errorf("the file is so new that every run would read it: %w", err)
		}
		return nil
	})

	c.backUpTo(vault)
	mirror, state := startCluster(t, local.Options{Servers: 3}), t.TempDir()
	mirrored(t, c.File, mirror.File, state, "1 copied, 0 unchanged, 0 deleted")
	tag("ink/logo", "Zoë &amp; a+b")
	mirrored(t, c.File, mirror.File, state, "1 copied, 0 unchanged, 0 deleted", "--accept-loss")
	mirrored(t, c.File, mirror.File, state, "0 copied, 1 unchanged, 0 deleted")
	hasSameTags(mirror, "ink/logo")

	next := c.successor()
	ask[backup.Created](c, "backup", "create", "--snapshot=second", vault)
	ask[any](next, "backup", "restore", "second", vault)
	hasSameTags(next, "ink/logo")
	hasSameTags(next, "ink")
	same(t, "the teams", ask[api.Export](next, "export"), ask[api.Export](c, "export"))
	same(t, "the public buckets", next.status().Public, 1)

	// Another store only counts a file's tags in its answers.
	counting := c.relay(func(h http.Header) { h.Del("X-Amz-Tagging") })
	other := c.behind(func(w http.ResponseWriter, r *http.Request) bool { counting.ServeHTTP(w, r); return true })
	must(t, u.put("ink", "more", nil))
	tag("ink/more", "new")
	mirrored(t, other, mirror.File, t.TempDir(), "1 copied, 1 unchanged, 0 deleted", "--accept-revival")
	hasSameTags(mirror, "ink/more")
}
