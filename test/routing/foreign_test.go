package routing

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/client/shared/sigv4"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/proto/config"
	frontend "baton.example/baton/internal/s3"
	"baton.example/baton/internal/server/access"
)

// identify gives the cluster an id, and waits until its client has routes that name it.
func (c *cluster) identify() {
	c.backend.Change(func(*config.Config) config.Delta { return config.Delta{Cluster: config.ClusterID{Random: 1}} })
	c.backend.Fix(bucket, config.TimeOf(c.now()), config.Owners{1, 2, 3})
	c.eventually("the routes name the cluster", func() bool { c.holds("k", "old"); return c.client.Stats().Fetches > 1 })
}

// drill returns the front end of another cluster, which has the same key and an empty bucket of the same name.
func (c *cluster) drill(secret string) http.Handler { return c.otherSite(secret, 2) }

func (c *cluster) otherSite(secret string, id uint64, roles ...config.SiteChange) http.Handler {
	var endpoints []string
	for _, s := range c.servers {
		endpoints = append(endpoints, s.URL)
	}
	backend := s3test.NewBackend(endpoints...)
	backend.Change(func(*config.Config) config.Delta { return config.Delta{Cluster: config.ClusterID{Random: id}} })
	c.must(backend.CreateBucket(access.Caller{}, bucket))
	for _, role := range roles {
		backend.Change(func(*config.Config) config.Delta { return config.Delta{Site: &role} })
	}
	return frontend.NewServer(frontend.Options{
		Backend: backend, Credentials: sigv4.Credentials{AccessKey: "access", SecretKey: secret},
		ReservationKey: []byte("key"), Now: c.now, Log: slog.New(slog.DiscardHandler),
	}).Handler
}

// handOver gives the addresses of some servers to a stranger.
func (c *cluster) handOver(stranger http.Handler, ids ...int) {
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if slices.Contains(ids, id) {
			front = stranger
		}
		front.ServeHTTP(w, r)
	})
}

func TestAClientKeepsToItsClusterThoughAnotherHasItsServersAddresses(t *testing.T) {
	for name, stranger := range map[string]func(*cluster) http.Handler{
		"a drill":              func(c *cluster) http.Handler { return c.drill("secret") },
		"an unrelated cluster": func(c *cluster) http.Handler { return c.drill("another") },
		"a drill of an older release": func(c *cluster) http.Handler {
			front := c.drill("secret")
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.Header.Del(extension.ClusterHeader)
				front.ServeHTTP(w, r)
			})
		},
	} {
		for whose, ids := range map[string][]int{"the owners": {1, 2, 3}, "the endpoint and two owners": {1, 2, 6}} {
			t.Run(name+" has "+whose, func(t *testing.T) {
				inFakeTime(t, func(c *cluster) {
					c.identify()
					c.handOver(stranger(c), ids...)
					for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
						c.holds("k", "old")
						c.must(c.put(key, strings.NewReader("new")))
						time.Sleep(time.Minute) // so that no server is still avoided for having failed
					}
					c.inject(nil)
					for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
						c.holds(key, "new")
					}
				})
			})
		}
	}
}

func TestAClientFollowsItsEndpointsOnceItsClusterIsGone(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		c.identify()
		c.handOver(c.drill("secret"), 1, 2, 3, 4, 5, 6)
		in := &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), Body: io.NewSectionReader(strings.NewReader("new"), 0, 3)}
		_, err := c.sdk.PutObject(c.Context(), in, func(o *s3.Options) { o.RetryMaxAttempts = 1 })
		c.must(err)
		c.holds("k", "new")
	})
}

func following(source uint64) config.Following {
	return config.Following{Source: config.Point{Cluster: source}}
}

// promotedFrom returns the front end of a site that was a cluster's standby, or of a drill if that is 0.
func (c *cluster) promotedFrom(source uint64) http.Handler {
	if source == 0 {
		return c.drill("secret")
	}
	return c.otherSite("secret", 2, config.SiteChange{Standby: true, Following: following(source)}, config.SiteChange{Following: following(source)})
}

// demoted returns a front end of the client's own cluster, as a standby.
func (c *cluster) demoted() http.Handler {
	return c.otherSite("secret", 1, config.SiteChange{Standby: true, Following: following(2)})
}

// reconnect gives the cluster an id, and a new client that knows it.
func (c *cluster) reconnect(endpoints ...string) {
	c.identify()
	c.options.Endpoints = endpoints
	var err error
	c.client, err = client.New(c.options)
	c.must(err)
	c.Cleanup(c.client.Close)
	c.sdk = s3.New(s3.Options{RetryMaxAttempts: 1}, c.client.Configure)
	c.eventually("routes are fetched", func() bool { c.holds("k", "old"); return c.client.Stats().Fetches > 0 })
}

// savesSoon reports whether one of the saves of the next ten seconds succeeds.
func (c *cluster) savesSoon() bool {
	for range 10 {
		if c.put("k", strings.NewReader("new")) == nil {
			return true
		}
		time.Sleep(time.Second)
	}
	return false
}

func dead(*cluster) http.Handler {
	return http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
}

func TestAClientFollowsOneEndpointToItsPromotedStandbyAndToNoStranger(t *testing.T) {
	for name, test := range map[string]struct {
		own    func(*cluster) http.Handler
		source uint64
	}{
		"a switch": {(*cluster).demoted, 1}, "a promotion": {dead, 1},
		"a drill in a power cut": {dead, 0}, "another's standby in a power cut": {dead, 3},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(c *cluster) {
				c.reconnect(c.servers[4].URL, c.servers[5].URL)
				own, other := test.own(c), c.promotedFrom(test.source)
				c.inject(func(id int, w http.ResponseWriter, r *http.Request, _ http.Handler) {
					if id == 6 {
						other.ServeHTTP(w, r)
					} else {
						own.ServeHTTP(w, r)
					}
				})
				if saved := c.savesSoon(); saved != (test.source == 1) {
					t.Errorf("a save has succeeded: %t", saved)
				}
			})
		})
	}
}

func TestAClientFollowsAnEndpointThatIsRepointedBehindOpenConnections(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		direct, endpoint := c.options.Transport.(*http.Transport), c.servers[4].Listener.Addr().String()
		var repointed atomic.Bool
		balanced := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == endpoint && repointed.Load() {
				address = c.servers[5].Listener.Addr().String()
			}
			return direct.DialContext(ctx, network, address)
		}}
		c.Cleanup(balanced.CloseIdleConnections)
		c.options.Transport = balanced
		c.reconnect("http://" + endpoint)
		east, west := c.demoted(), c.promotedFrom(1)
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, _ http.Handler) {
			if id == 6 {
				west.ServeHTTP(w, r)
			} else {
				east.ServeHTTP(w, r)
			}
		})
		repointed.Store(true)
		if !c.savesSoon() {
			t.Error("the client has stayed with the standby")
		}
	})
}
