package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sort"
	"strconv"
	"strings"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
)

const (
	maxCachedBuckets = 1 << 16
	maxFetches       = 32 // at once; a bucket that finds no room is fetched after a later response
	maxRoutesBytes   = 4 << 20
	fetchTimeout     = 5 * time.Second
	fetchBackoff     = time.Second
)

// table is one bucket's routes. It is immutable.
type table struct {
	version uint64
	routes  []route // in order, and the first starts at 0
}

type route struct {
	from    uint64
	windows []window // in order, and never empty
}

type window struct {
	start  time.Time
	owners []*server
}

// owners returns the owners of a key at a time. A nil table knows none.
func (t *table) owners(key string, now time.Time) []*server {
	if t == nil {
		return nil
	}
	hash := extension.KeyHash(key)
	windows := t.routes[sort.Search(len(t.routes), func(i int) bool { return t.routes[i].from > hash })-1].windows
	i := len(windows) - 1
	for i > 0 && windows[i].start.After(now) {
		i--
	}
	return windows[i].owners
}

// parseTable reads routes that were asked of a cluster. It leaves out owners whose endpoints the pool refuses.
func parseTable(encoded io.Reader, asked *cluster, servers *pool) (*table, error) {
	var routes extension.Routes
	if err := json.NewDecoder(io.LimitReader(encoded, maxRoutesBytes)).Decode(&routes); err != nil {
		return nil, err
	}
	if routes.Format != extension.RoutesFormat {
		return nil, fmt.Errorf("routes of format %d", routes.Format)
	}
	if len(routes.Routes) == 0 || routes.Routes[0].From != 0 {
		return nil, errors.New("the routes do not cover the bucket")
	}
	if err := servers.adopt(asked, routes); err != nil {
		return nil, err
	}
	t := &table{version: routes.Version, routes: make([]route, len(routes.Routes))}
	for i, r := range routes.Routes {
		if len(r.Windows) == 0 || i > 0 && r.From <= routes.Routes[i-1].From {
			return nil, errors.New("a route is empty or out of order")
		}
		t.routes[i] = route{r.From, make([]window, len(r.Windows))}
		for j, w := range r.Windows {
			parsed := &t.routes[i].windows[j]
			parsed.start = w.Start
			for _, endpoint := range w.Owners {
				if s, err := servers.add(endpoint); err == nil {
					parsed.owners = append(parsed.owners, s)
				}
			}
		}
	}
	return t, nil
}

type routeCache struct {
	mu       sync.RWMutex
	tables   map[string]*table
	fetching map[string]bool // false for a fetch whose result is no longer wanted
}

func (c *routeCache) lookup(bucket string) *table {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.tables[bucket]
}

// clearAfter drops every table, and whatever the fetches under way will bring, once it has run a change of cluster.
func (c *routeCache) clearAfter(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
	clear(c.tables)
	for bucket := range c.fetching {
		c.fetching[bucket] = false
	}
}

// begin reports whether the caller may fetch a bucket's routes, as of a version. If so it must call end.
func (c *routeCache) begin(bucket string, version uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, busy := c.fetching[bucket]
	if t := c.tables[bucket]; t != nil && t.version >= version || busy || len(c.fetching) == maxFetches {
		return false
	}
	c.fetching[bucket] = true
	return true
}

// end keeps t, unless it is nil or older than what is held. A full cache drops a bucket at random.
func (c *routeCache) end(bucket string, t *table) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted, begun := c.fetching[bucket]
	delete(c.fetching, bucket)
	old := c.tables[bucket]
	if t == nil || begun && !wanted || old != nil && old.version > t.version {
		return
	}
	if old == nil && len(c.tables) == maxCachedBuckets {
		for victim := range c.tables {
			delete(c.tables, victim)
			break
		}
	}
	c.tables[bucket] = t
}

// followStamp fetches a bucket's routes in the background if a response from a server shows newer ones.
func (c *Client) followStamp(bucket string, response *http.Response, from *server) {
	stamp, err := strconv.ParseUint(response.Header.Get(extension.StampHeader), 10, 64)
	if t := c.routes.lookup(bucket); err != nil || t != nil && t.version >= stamp {
		return
	}
	bucket = strings.Clone(bucket) // or the cache would pin the whole path
	if !c.routes.begin(bucket, stamp) {
		return
	}
	go func() {
		t, err := c.fetchTable(bucket, from)
		if err != nil {
			// Requests work without routes. Holding on to the slot spaces out the next try.
			time.AfterFunc(fetchBackoff, func() { c.routes.end(bucket, nil) })
			return
		}
		c.routes.end(bucket, t)
		c.fetches.Add(1)
	}()
}

func (c *Client) fetchTable(bucket string, from *server) (*table, error) {
	ctx, cancel := context.WithTimeout(c.background, fetchTimeout)
	defer cancel()
	k, err := c.ownCall(ctx, http.MethodGet, "/"+bucket, extension.RoutesParam, nil)
	if err != nil {
		return nil, err
	}
	k.first = from
	response, err := k.run()
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, errors.New(response.Status)
	}
	return parseTable(response.Body, k.winner.call.cluster, c.servers)
}
