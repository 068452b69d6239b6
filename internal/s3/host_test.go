package s3

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
)

// via sends a request with a Host of its own.
func (f *fixture) via(method, host, path, body string) reply {
	r, err := http.NewRequest(method, f.server.URL+path, strings.NewReader(body))
	f.must(err)
	r.Host = host
	f.must(f.keyring.Sign(r, time.Now()))
	return f.reply(f.server.Client().Do(r))
}

func (f *fixture) boot(b config.Boot) {
	f.backend.Change(func(*config.Config) config.Delta { return config.Delta{Boots: []config.Boot{b}} })
}

func TestAHostMayNameTheBucket(t *testing.T) {
	f := start(t)
	f.boot(config.Boot{Name: "s1", Endpoint: "https://s1.example.com:9000", Domains: []string{"example.com", "s3.example.com"}})
	for _, c := range []struct{ host, path, key string }{
		{"files.localhost:9000", "/a/b", "a/b"},
		{"Files.S3.Example.com.", "//c", "/c"},
		{"files.s1.example.com", "/-/ready", "-/ready"},
		{"s3.example.com", "/files/d", "d"}, // a domain, though it lies under another
		{"files", "/files/e", "e"},
	} {
		f.via(http.MethodPut, c.host, c.path, c.host)
		f.holds(c.key, c.host)
		if got := f.via(http.MethodGet, c.host, c.path, ""); got.body != c.host {
			t.Errorf("%s%s: got %d %q", c.host, c.path, got.status, got.body)
		}
	}
	if got := f.via(http.MethodGet, "files.localhost", "/", ""); !strings.Contains(got.body, "<Key>a/b</Key>") {
		t.Errorf("the listing is %s", got.body)
	}
}

func TestAMisspeltBucketInTheHostIsRefused(t *testing.T) {
	f := start(t)
	f.boot(config.Boot{Name: "s1", Domains: []string{"example.com"}})
	f.put("today", "kept")
	for _, host := range []string{"misspelt.s3.corp.test", "filesexample.com"} {
		got := f.via(http.MethodPut, host, "/files/today", "misplaced")
		if got.status != http.StatusBadRequest || !strings.Contains(got.body, "--domain "+host+" ") {
			t.Errorf("%s: got %d %s", host, got.status, got.body)
		}
	}
	f.holds("today", "kept")
}
