package routing

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"baton.example/baton/client"
	"baton.example/baton/client/shared/extension"
	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/config"
)

// promotion is the two changes by which a site follows a source and then begins a reign.
func promotion(source uint64, reign uint32) []config.SiteChange {
	from := following(source)
	from.SourceReign = reign - 1
	return []config.SiteChange{{Standby: true, Following: from}, {Following: from, Now: 1}}
}

// split gives the address of server 6 to one site, and all others to another.
func (c *cluster) split(most, last http.Handler) {
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if id == 6 {
			last.ServeHTTP(w, r)
		} else {
			most.ServeHTTP(w, r)
		}
	})
}

// The client follows a promotion of site 2, which then stops for a while. Site 1 has most of the endpoints.
func TestAClientGoesBackToADeposedPrimaryOnlyIfThatIsPromoted(t *testing.T) {
	for name, test := range map[string]struct {
		roles   []config.SiteChange
		follows bool
	}{
		"it has never been a standby": {},
		"it was promoted earlier":     {roles: promotion(2, 1)},
		"it has been promoted since":  {promotion(2, 3), true},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(c *cluster) {
				c.reconnect(c.servers[3].URL, c.servers[4].URL, c.servers[5].URL)
				c.split(dead(c), c.otherSite("secret", 2, promotion(1, 2)...))
				if !c.savesSoon() {
					t.Fatal("the client has not followed the promotion")
				}
				c.split(c.otherSite("secret", 1, test.roles...), dead(c))
				if saved := c.savesSoon(); saved != test.follows {
					t.Errorf("a save has succeeded: %t", saved)
				}
			})
		})
	}
}

func TestAStandbyThatLacksAKeyFailsNoCallOfAClientThatListsBothSites(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.handOver(c.otherSite("another", 2, config.SiteChange{Standby: true, Following: following(1)}), 4, 5)
		c.options.Endpoints = []string{c.servers[3].URL, c.servers[4].URL, c.servers[5].URL}
		for i := range 20 {
			fresh, err := client.New(c.options)
			c.must(err)
			c.Cleanup(fresh.Close)
			sdk := s3.New(s3.Options{Retryer: aws.NopRetryer{}}, fresh.Configure)
			if i%2 == 0 {
				_, err = sdk.HeadObject(c.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("k")})
			} else {
				_, err = sdk.CreateBucket(c.Context(), &s3.CreateBucketInput{Bucket: new(fmt.Sprint("bucket", i))})
			}
			c.must(err)
		}
	})
}

// To the client, this looks the same as a drill that has taken one address during a power cut.
func TestAClientFollowsOneEndpointToARestoredCluster(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.reconnect(c.servers[4].URL, c.servers[5].URL)
		c.split(dead(c), c.drill("secret"))
		var broken error
		if !c.savesSoon() {
			broken = errors.New("no save succeeds")
		}
		known.Bug(t, broken)
	})
}

// The old primary's servers answer probes. They serve calls only in the last case.
func TestAClientLeavesWhatIsLeftOfADeposedPrimary(t *testing.T) {
	for name, test := range map[string]struct {
		ready   int
		follows bool
	}{
		"its servers have stepped aside": {http.StatusServiceUnavailable, true},
		"they say that they are ready":   {http.StatusOK, true},
		"only one key fails":             {http.StatusOK, false},
	} {
		t.Run(name, func(t *testing.T) {
			inFakeTime(t, func(c *cluster) {
				c.reconnect(c.servers[4].URL, c.servers[5].URL)
				west := c.otherSite("secret", 2, promotion(1, 1)...)
				c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
					switch {
					case id == 6:
						west.ServeHTTP(w, r)
					case r.URL.Path == extension.ReadyPath:
						w.Header().Set(extension.ClusterHeader, "1")
						w.Header().Set(extension.TimeHeader, "1")
						w.WriteHeader(test.ready)
					case r.Method == http.MethodGet && !test.follows:
						front.ServeHTTP(w, r)
					default:
						answer(http.StatusServiceUnavailable)(id, w, r, front)
					}
				})
				saved := false
				for i := 0; i < 20 && !saved; i++ {
					_, _ = c.get("k")
					saved = c.put("k", strings.NewReader("new")) == nil
					time.Sleep(time.Second)
				}
				if saved != test.follows {
					t.Errorf("a save has succeeded: %t", saved)
				}
			})
		})
	}
}
