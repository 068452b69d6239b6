package sim

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
)

// One bucket of many takes writes, and one of its owners hears of none of them.
func TestRepairFollowsTheChanges(t *testing.T) {
	const servers, puts = 12, 15
	var buckets []string
	for i := range 40 {
		buckets = append(buckets, fmt.Sprint("bucket-", i))
	}
	s := &script{sim: scripted(t, servers, time.Hour, buckets...), t: t}
	s.wait(12 * time.Second)
	route := s.chain()
	deaf := s.node(route.Last().Owners[2])
	scans, strangersPings := 0, map[[2]string]int{}
	s.net.Meddle = func(p *world.Packet) {
		switch {
		case p.Reply != nil:
		case p.Request.Commit != nil:
			p.Reset = p.To == deaf.name
		case p.Request.Ping != nil && (!route.Names(p.Request.From.Server) || !route.Names(p.Request.To)):
			strangersPings[[2]string{p.From, p.To}]++
		case p.Request.Scan != nil:
			scans++
			if asked := p.Request.Scan.Routes; len(asked) > 1 || asked[0].Under.Route != route.ID {
				t.Errorf("%s scans %d routes of %s, and only one has changed", p.From, len(asked), p.To)
			}
		}
	}
	for i := range puts {
		k := record.Key{Bucket: route.Span.Bucket, Name: fmt.Sprint(i)}
		s.do(t, s.node(route.Last().Owners[0]), putOf(buckets[0], k.Name, 10))
		began := s.Elapsed()
		for !s.recordOf(deaf.store, k).Live {
			if s.Elapsed()-began > 3*time.Second {
				t.Fatalf("put %d has not been repaired", i)
			}
			s.wait(10 * ms)
		}
	}
	for pair, pings := range strangersPings {
		if pings > 3 {
			t.Errorf("%s has pinged %s %d times, and they share no route that has changed", pair[0], pair[1], pings)
		}
	}
	t.Logf("%d scans for %d puts", scans, puts)
}
