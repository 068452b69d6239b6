package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestTheFirstSaveInABucketIsNotLateOnSlowDisks(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	s.Run(aWhile)
	for _, n := range s.nodes {
		s.slowDown(n, 400*ms)
	}
	for i, n := range s.nodes {
		bucket := fmt.Sprint("new-", i)
		s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(bucket) })
		succeeds(t, s.tryFor(n, s.arrive(n, nil), putOf(bucket, "k", 1)))
	}
}
