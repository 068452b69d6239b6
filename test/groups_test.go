package test

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/ops/local"
	"baton.example/baton/internal/proto/api"
)

func (c *cluster) piecesByServer() map[string]int64 {
	held := map[string]int64{}
	for _, s := range c.status().Servers {
		held[s.Name] = s.PieceBytes
	}
	return held
}

// Each zone loses one of its two servers, and the other ends up with a copy of everything.
func TestPiecesLeaveDeadAndDrainedServers(t *testing.T) {
	share(t)
	const bucket, files, size = "pieces", 120, 100_000
	c := startCluster(t, local.Options{Servers: 6, Settings: []string{"replace-after=3s"}})
	u := c.user("s6")
	must(t, u.createBucket(bucket))
	for i := range files {
		must(t, u.put(bucket, fmt.Sprint(i), content(i, size)))
	}
	c.awaitComplete()

	c.kill("s1")
	c.awaitHealth("s1", api.Down)
	began := time.Now()
	c.awaitComplete()
	c.logf("s1 was replaced %v after it was seen to be down", time.Since(began))

	c.prints("drain s2 --in 0s", "may be destroyed")
	c.kill("s2")
	c.prints("drain s3 --in 0s", "may be destroyed")
	c.kill("s3")
	c.awaitComplete()
	c.eventually(func() error {
		// Sizes are reported only to within a few percent.
		held := c.piecesByServer()
		if min(held["s4"], held["s5"], held["s6"]) < files*size*95/100 || held["s1"] > 0 {
			return fmt.Errorf("the servers hold %v", held)
		}
		return nil
	})
	for i := range files {
		must(t, u.expect(bucket, fmt.Sprint(i), content(i, size)))
	}
}
