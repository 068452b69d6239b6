package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAHostMayNameTheBucket(t *testing.T) {
	f := start(t)
	send := func(method, host, path, body string) reply {
		r, err := http.NewRequest(method, f.server.URL+path, strings.NewReader(body))
		f.must(err)
		r.Host = host
		f.must(f.keyring.Sign(r, time.Now()))
		return f.reply(f.server.Client().Do(r))
	}
	for _, c := range []struct{ host, path, key string }{
		{"files.localhost:9000", "/a/b", "a/b"},
		{"Files.S3.Example.com.", "//c", "/c"},
		{"files.s1.example.com", "/-/ready", "-/ready"},
		{"s3.example.com", "/files/d", "d"}, // a domain, though it lies under another
		{"filesexample.com", "/files/e", "e"},
	} {
		send(http.MethodPut, c.host, c.path, c.host)
		f.holds(c.key, c.host)
		if got := send(http.MethodGet, c.host, c.path, ""); got.body != c.host {
			t.Errorf("%s%s: got %d %q", c.host, c.path, got.status, got.body)
		}
	}
	if got := send(http.MethodGet, "files.localhost", "/", ""); !strings.Contains(got.body, "<Key>a/b</Key>") {
		t.Errorf("the listing is %s", got.body)
	}
}
