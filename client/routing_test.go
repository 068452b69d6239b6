package client

import (
	"context"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/extension"
)

func (c *cluster) goesTo(owners ...int) {
	c.Helper()
	c.inject(nil)
	for i := range 30 {
		key := fmt.Sprint("key ", i)
		c.must(c.put(key, strings.NewReader(key)))
		c.holds(key, key)
	}
	for _, a := range slices.Concat(c.arrived(http.MethodPost), c.arrived(http.MethodPut), c.arrived(http.MethodGet)) {
		if !slices.Contains(owners, a.id) {
			c.Fatalf("%+v went past the owners %v", a, owners)
		}
	}
}

func TestRequestsGoToTheOwnersOfTheirTime(t *testing.T) {
	c := start(t)
	c.neverHedge()
	c.goesTo(1, 2, 3)
	c.backend.Fix(bucket, config.TimeOf(time.Now().Add(5*time.Minute)), config.Owners{4, 5, 6})
	c.goesTo(1, 2, 3)
	c.eventually("the new window is fetched", func() bool { return c.client.Stats().Fetches == 2 })
	c.mu.Lock()
	c.skew = 5 * time.Minute
	c.mu.Unlock()
	c.goesTo(4, 5, 6)
	if n := c.client.Stats().Fetches; n != 2 {
		t.Errorf("%d fetches for two versions of the routes", n)
	}
}

func TestRequestsDoNotDependOnFetchingRoutes(t *testing.T) {
	c := start(t)
	c.inject(func(_ int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if r.URL.RawQuery == extension.RoutesParam {
			c.pause()
		}
		front.ServeHTTP(w, r)
	})
	c.backend.Fix(bucket, 0, config.Owners{4, 5, 6})
	for range 10 {
		c.holds("k", "old")
	}
}

func testPool(t *testing.T) *pool {
	p, err := newPool(context.Background(), nil, []string{"https://seed.test"})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheHashPicksTheRoute(t *testing.T) {
	const route = `{"from": "%d", "windows": [{"owners": ["https://%s.test", "http://plain.test"]}]}`
	hash := record.Hash("k")
	for from, want := range map[uint64]string{hash - 1: "high.test", hash: "high.test", hash + 1: "low.test"} {
		table, err := parseTable(strings.NewReader(fmt.Sprintf(`{"format": 1, "routes": [`+route+","+route+"]}", 0, "low", from, "high")), testPool(t))
		if err != nil {
			t.Fatal(err)
		}
		if owners := table.owners("k", time.Now()); len(owners) != 1 || owners[0].url.Host != want {
			t.Errorf("split at %d: got %v, want only %s", from, owners, want)
		}
	}
}

func TestUnusableRoutesAreRefused(t *testing.T) {
	for _, text := range []string{
		`{"format": 2, "routes": [{"from": "0", "windows": [{}]}]}`,
		`{"format": 1}`,
		`{"format": 1, "routes": [{"from": "1", "windows": [{}]}]}`,
		`{"format": 1, "routes": [{"from": "0"}]}`,
		`{"format": 1, "routes": [{"from": "0", "windows": [{}]}, {"from": "0", "windows": [{}]}]}`,
	} {
		if _, err := parseTable(strings.NewReader(text), testPool(t)); err == nil {
			t.Errorf("accepted %s", text)
		}
	}
}

func TestTheCacheIsBounded(t *testing.T) {
	cache := routeCache{tables: map[string]*table{}}
	for i := range maxCachedBuckets + 10 {
		cache.end(fmt.Sprint(i), &table{})
	}
	if len(cache.tables) != maxCachedBuckets {
		t.Errorf("it holds %d buckets", len(cache.tables))
	}
}

func TestBadOptions(t *testing.T) {
	for _, endpoints := range [][]string{nil, {"host:9000"}, {"ftp://host"}, {"http://host/path"}, {"https://a", "http://b"}} {
		if _, err := New(Options{Endpoints: endpoints, AccessKey: "a", SecretKey: "s"}); err == nil {
			t.Errorf("accepted %q", endpoints)
		}
	}
}

func TestApplicationsLinkNoServerCode(t *testing.T) {
	deps, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(deps), "internal/proto/record") {
		t.Fatalf("go list: %v\n%s", err, deps)
	}
	for _, banned := range []string{"etcd", "pebble", "internal/server/coord"} {
		if strings.Contains(string(deps), banned) {
			t.Errorf("the client depends on %s", banned)
		}
	}
}
