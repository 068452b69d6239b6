package routing

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/proto/config"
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
	c := startWithoutHedges(t)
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
