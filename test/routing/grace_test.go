package routing

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"baton.example/baton/client"
)

// stallLink lets the requests for each server through in bursts, 1.1 to 2.1 s apart, as a starved machine does.
// Those for the paused server never arrive.
func (c *cluster) stallLink(paused int) {
	began := time.Now()
	c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
		if id == paused {
			c.pause()
		}
		period := time.Duration(900+200*id) * time.Millisecond
		time.Sleep(period - time.Since(began)%period)
		front.ServeHTTP(w, r)
	})
}

// getSteadily reads the file 50 times a second, and returns the longest wait.
func (c *cluster) getSteadily(calls int) (longest time.Duration) {
	var callers sync.WaitGroup
	var mu sync.Mutex
	for range calls {
		callers.Go(func() {
			took := c.getAtOnce(1)
			mu.Lock()
			defer mu.Unlock()
			longest = max(longest, took)
		})
		time.Sleep(20 * time.Millisecond)
	}
	callers.Wait()
	return longest
}

func TestAClientWhoseOwnLinkStallsSendsEachCallOnce(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.stallLink(0)
		early := make(chan client.Stats, 1) // until some servers have answered, nothing shows whose fault it is
		time.AfterFunc(2*time.Second, func() { early <- c.client.Stats() })
		c.getSteadily(600)
		if before, after := <-early, c.client.Stats(); after.Hedges != before.Hedges || after.Failovers != before.Failovers {
			c.Errorf("it went from %+v to %+v", before, after)
		}
	})
}

func TestAClientWhoseOwnLinkStallsStillLeavesAPausedServer(t *testing.T) {
	inFakeTimeWith(t, client.Options{NoHedges: true}, func(c *cluster) {
		c.holds("k", "old")
		favourite := c.arrived(http.MethodGet)[0].id
		c.stallLink(favourite)
		if longest := c.getSteadily(500); longest > 15*time.Second {
			c.Errorf("a call took %v", longest)
		}
	})
}

func TestPausedServersEarnNoGraceThoughTheyAreMost(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.inject(func(id int, w http.ResponseWriter, r *http.Request, front http.Handler) {
			if id != 3 && id != 6 {
				c.pause()
			}
			front.ServeHTTP(w, r)
		})
		for range 25 {
			if longest, grace := c.getSteadily(10), c.client.Grace(); longest > quietSpan || grace != 0 {
				c.Fatalf("a call took %v, and the grace is %v", longest, grace)
			}
		}
	})
}

func TestTheGraceEndsSoonAfterTheStalls(t *testing.T) {
	inFakeTime(t, func(c *cluster) {
		c.stallLink(0)
		c.getSteadily(200)
		during := c.client.Grace()
		c.inject(nil)
		c.getSteadily(250)
		if after := c.client.Grace(); during < time.Second || after != 0 {
			c.Errorf("it went from %v to %v", during, after)
		}
	})
}
