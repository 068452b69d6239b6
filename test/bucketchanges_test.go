package test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"baton.example/baton/internal/ops/local"
)

// The controller stops with changes under way, of which some are written and never answered.
func TestBucketsComeAndGoWhileControllersRestart(t *testing.T) {
	share(t)
	c := startCluster(t, local.Options{Servers: 3})
	var clients sync.WaitGroup
	var over atomic.Bool
	defer clients.Wait()
	defer over.Store(true)
	for i := range 6 {
		u := c.user(c.Servers[i%3].Name)
		clients.Go(func() {
			for n := 0; !over.Load(); n++ {
				bucket := fmt.Sprintf("bucket-%d-%d", i, n)
				if err := u.createBucket(bucket); err != nil {
					t.Errorf("creating %s: %v", bucket, err)
				} else if err := u.deleteBucket(bucket); err != nil {
					t.Errorf("deleting %s: %v", bucket, err)
				}
			}
		})
	}
	for range 4 {
		member := c.controller()
		must(t, c.Terminate(member))
		must(t, c.user("s1").createBucket(strings.ToLower(rand.Text())))
		c.restart(member)
		c.awaitStatus(c.Process(member).Monitor+"/-/ready", 200)
		c.logf("%s is ready", member)
	}
}
