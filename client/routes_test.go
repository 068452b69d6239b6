package client

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
)

func testPool(t *testing.T) *pool {
	p, err := newPool(context.Background(), nil, []string{"https://seed.test"})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestTheHashPicksTheRoute(t *testing.T) {
	const route = `{"from": "%d", "windows": [{"owners": ["https://%s.test", "http://plain.test"]}]}`
	hash := extension.KeyHash("k")
	for from, want := range map[uint64]string{hash - 1: "high.test", hash: "high.test", hash + 1: "low.test"} {
		table, err := parseTable(strings.NewReader(fmt.Sprintf(`{"format": 1, "routes": [`+route+","+route+"]}", 0, "low", from, "high")), nil, testPool(t))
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
		if _, err := parseTable(strings.NewReader(text), nil, testPool(t)); err == nil {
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
