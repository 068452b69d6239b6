package routing

import (
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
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
func (c *cluster) drill(secret string) http.Handler {
	var endpoints []string
	for _, s := range c.servers {
		endpoints = append(endpoints, s.URL)
	}
	backend := s3test.NewBackend(endpoints...)
	backend.Change(func(*config.Config) config.Delta { return config.Delta{Cluster: config.ClusterID{Random: 2}} })
	c.must(backend.CreateBucket(access.Caller{}, bucket))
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
