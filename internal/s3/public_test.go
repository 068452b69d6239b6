package s3

import (
	"net/http"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/config"
)

const publicPolicy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
	"Resource": ["arn:aws:s3:::files/pub/*", "arn:aws:s3:::files/logo"]}}`

func TestStrangersOnlyDownloadWhatIsPublic(t *testing.T) {
	f := start(t)
	for _, key := range []string{"pub/a", "public", "logo", "logo2"} {
		f.put(key, "text", "X-Amz-Tagging: hidden=1")
	}
	expect := func(status int, method, target string) {
		t.Helper()
		request, err := http.NewRequest(method, f.server.URL+target, nil)
		f.must(err)
		request.Header.Set("Baton-Tags", "wanted")
		r := f.reply(f.server.Client().Do(request))
		if r.status != status || r.header["X-Amz-Tagging"] != nil || r.header["X-Amz-Tagging-Count"] != nil {
			t.Errorf("for %s %s a stranger gets %d %v %s", method, target, r.status, r.header, r.body)
		}
	}
	set := func(method, setting, body, code string) {
		t.Helper()
		if r := f.do(method, "/files?"+setting, body); r.code != code {
			t.Fatalf("%s %s: %d %s", method, setting, r.status, r.body)
		}
	}
	expect(http.StatusForbidden, http.MethodGet, "/files/pub/a")
	set(http.MethodPut, "policy", publicPolicy, "")
	for target, status := range map[string]int{
		"pub/a": 200, "logo": 200, "pub/none": 404, "pub/../public": 404, "public": 403, "logo2": 403,
		"?prefix=pub/": 403, "pub/a?versionId=null": 403, "pub/a?response-content-type=text/html": 400,
	} {
		expect(status, http.MethodGet, "/files/"+target)
	}
	if r := f.do(http.MethodGet, "/files/logo", "", "Baton-Tags: wanted"); r.header["X-Amz-Tagging"] != nil {
		t.Error("a header that nobody has signed shows the tags")
	}
	otherTeam := f.as(f.issueKey(config.Key{}))
	for _, op := range operations() {
		status := http.StatusForbidden
		if op.name == "GetObject" || op.name == "HeadObject" {
			status = http.StatusOK
		}
		path := map[target]string{onService: "/", onBucket: "/files", onKey: "/files/logo", onCopy: "/files/logo"}
		target := strings.TrimSuffix(path[op.target]+"?"+op.selector, "?")
		expect(status, op.method, target)
		if r := otherTeam.do(op.method, target, bodyOf[op.name]); r.status != status && op.name != "ListBuckets" {
			t.Errorf("for %s another team gets %d %s", op.name, r.status, r.body)
		}
	}

	block := func(setting string) string {
		return "<PublicAccessBlockConfiguration><" + setting + ">true</" + setting +
			"></PublicAccessBlockConfiguration>"
	}
	set(http.MethodPut, "publicAccessBlock", block("RestrictPublicBuckets"), "")
	expect(http.StatusForbidden, http.MethodGet, "/files/pub/a")
	set(http.MethodPut, "publicAccessBlock", block("BlockPublicPolicy"), "")
	expect(http.StatusOK, http.MethodGet, "/files/pub/a")
	set(http.MethodDelete, "policy", "", "")
	set(http.MethodPut, "policy", publicPolicy, "AccessDenied")
	expect(http.StatusForbidden, http.MethodGet, "/files/pub/a")
}
