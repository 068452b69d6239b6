package client

import (
	"cmp"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"baton.example/baton/client/shared/extension"
)

// An address outlives its server, and may pass to another cluster, even one that has the same keys. So a client keeps to
// the cluster of its first routes, and names it in every request. To the client, any other's server is one that has failed.
// It changes clusters only when no server of the old one serves clients, and then to that one's promoted standby,
// or to the cluster of most of its endpoints. Dead endpoints count against that, or a power cut would lead it to a stranger.
// A primary that has been deposed may not know that. The client leaves it once it serves no file, and goes
// back to it only after a later promotion.

const (
	// reconsiderEvery spaces out the questions that failed calls put to the endpoints.
	reconsiderEvery = time.Second
	// outOfService is how long a deposed primary whose servers say that they are ready must have served no file.
	outOfService = 10 * time.Second
)

var errForeign = errors.New("baton: the server belongs to another cluster")

// cluster is the one that a client keeps to. It is immutable. A nil one is not known yet.
type cluster struct {
	name       string
	alwaysSaid bool // see extension.Routes
	reign      uint32
	// deposed has the clusters whose place it has taken by promotions, the latest last.
	deposed []string
}

// mostDeposed bounds a cluster's deposed.
const mostDeposed = 16

// promoted returns the cluster as of a promotion from another, which may be "".
func (c cluster) promoted(from string, reign uint32) *cluster {
	c.reign = max(c.reign, reign)
	if from != "" && !slices.Contains(c.deposed, from) {
		c.deposed = append(slices.Clone(c.deposed[max(len(c.deposed)+1-mostDeposed, 0):]), from)
	}
	return &c
}

// address names the cluster in a request.
func (c *cluster) address(h http.Header) {
	if c != nil {
		h[extension.ClusterHeader] = []string{c.name}
	}
}

// disowns reports whether a response is certainly not this cluster's.
func (c *cluster) disowns(response *http.Response) bool {
	if c == nil {
		return false
	}
	if said := response.Header.Get(extension.ClusterHeader); said != "" {
		return said != c.name
	}
	switch response.StatusCode {
	case http.StatusBadRequest, http.StatusRequestTimeout, http.StatusRequestEntityTooLarge, http.StatusRequestURITooLong,
		http.StatusExpectationFailed, http.StatusTooManyRequests, http.StatusRequestHeaderFieldsTooLarge:
		return false // net/http or a proxy may give these on a server's behalf
	}
	return c.alwaysSaid && response.StatusCode < http.StatusInternalServerError
}

// adopt takes the cluster from routes that were asked for under another, which must still be the pool's.
func (p *pool) adopt(asked *cluster, routes extension.Routes) error {
	given := cmp.Or(asked, &cluster{name: routes.Cluster}).promoted(routes.PromotedFrom, routes.Reign)
	given.alwaysSaid = given.alwaysSaid || routes.AlwaysSaid
	if routes.Cluster != "" && routes.Cluster == given.name && !reflect.DeepEqual(given, asked) {
		p.cluster.CompareAndSwap(asked, given)
	}
	if now := p.cluster.Load(); now != asked && (now == nil || now.name != routes.Cluster) {
		return errForeign
	}
	return nil
}

// review is the search for a reason to change clusters. One runs at a time.
type review struct {
	mu    sync.Mutex
	began time.Time
	done  chan struct{} // nil unless one is running
}

// movedOn follows a call that no server has served. It reports whether the client has left the call's cluster since.
// It waits to find out only if the call has met another.
func (k *call) movedOn() bool {
	if k.cluster == nil || k.request.Context().Err() != nil {
		return false
	}
	metAnother := slices.ContainsFunc(k.attempts, (*attempt).misdirected)
	done := k.client.reconsider(metAnother)
	if !metAnother {
		return false
	}
	select {
	case <-done:
	case <-k.request.Context().Done():
	}
	return k.client.servers.cluster.Load() != k.cluster
}

// reconsider starts a review, if it is urgent or due, and returns a channel that is closed at its end.
func (c *Client) reconsider(urgent bool) <-chan struct{} {
	r := &c.review
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.done != nil || !urgent && time.Since(r.began) < reconsiderEvery {
		return r.done
	}
	r.began, r.done = time.Now(), make(chan struct{})
	go func() {
		if next, moved := c.servers.successor(); moved {
			c.routes.clearAfter(func() { c.servers.startOver(next) })
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		close(r.done)
		r.done = nil
	}()
	return r.done
}

// successor returns the cluster to change to, if the pool's own serves nobody. That is nil if its servers do not name it.
func (p *pool) successor() (_ *cluster, moved bool) {
	p.mu.RLock()
	all := p.all
	p.mu.RUnlock()
	own := p.cluster.Load()
	others, left := poll(own, all[:p.seeds])
	heir := own.heirAmong(others, p.seeds)
	if heir == nil {
		return nil, false
	}
	_, learned := poll(own, all[p.seeds:])
	left = append(left, learned...)
	if heir.reign > own.reign && slices.Contains(heir.deposed, own.name) {
		// What is left of a deposed primary may answer probes for good, and serve no file.
		serves := time.Duration(p.instant()-p.served.Load()) < outOfService
		return heir, !serves || !slices.Contains(left, http.StatusOK)
	}
	if heir.name == "" {
		return nil, len(left) == 0
	}
	return heir, len(left) == 0
}

// heirAmong returns the cluster that has taken this one's place, or nil, by the answers that some of the endpoints gave for others.
func (c *cluster) heirAmong(others []http.Header, endpoints int) (heir *cluster) {
	votes := map[string]int{}
	for _, h := range others {
		other, source := cluster{name: h.Get(extension.ClusterHeader)}, h.Get(extension.SourceHeader)
		reign, _ := strconv.ParseUint(h.Get(extension.ReignHeader), 10, 32) // zero if there is none
		later := uint32(reign) > c.reign
		switch {
		case source == c.name && (later || c.reign == 0):
			other.deposed = c.deposed
			return other.promoted(source, uint32(reign))
		case !later && (source == c.name || slices.Contains(c.deposed, other.name)):
			continue
		}
		votes[other.name]++
		if votes[other.name] > endpoints/2 {
			heir = other.promoted(source, uint32(reign))
		}
	}
	return heir
}

// poll returns the answers of other clusters' servers, and the statuses of the given one's. Standbys do not count.
// It closes the connections that it uses, since one that stays open hides a change of DNS or of a balancer.
func poll(own *cluster, servers []*server) (others []http.Header, statuses []int) {
	answers := make(chan *http.Response, len(servers))
	for _, s := range servers {
		go func() {
			response, _ := s.askReady(own, http.Header{"Connection": {"close"}}) //nolint:bodyclose // it is closed already
			answers <- response
		}()
	}
	for range servers {
		switch r := <-answers; {
		case r == nil || r.Header[extension.TimeHeader] == nil || r.Header[extension.StandbyHeader] != nil:
		case own.disowns(r):
			others = append(others, r.Header)
		default:
			statuses = append(statuses, r.StatusCode)
		}
	}
	return others, statuses
}

// startOver forgets all that the pool has learned of its last cluster.
func (p *pool) startOver(next *cluster) {
	p.mu.Lock()
	defer p.mu.Unlock()
	seeds := p.all[:p.seeds]
	p.all, p.byHost = nil, map[string]*server{}
	for _, s := range seeds {
		p.enter(s.url)
	}
	p.cluster.Store(next)
}
