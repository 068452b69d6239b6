package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/quota"
)

// With -v, this prints what a PUT of 1,000 bytes costs. A commit is one synced write on one server.
func TestTheCostOfAQuota(t *testing.T) {
	const puts = 240
	for _, c := range []struct {
		name         string
		bytes        int64
		mostRequests float64
	}{
		{"no quota", 0, 5.1}, {"far, 1 GiB", 1 << 30, 5.5}, {"far, 10 MB", 10e6, 9},
		{"far, with no allowance", 800e3, 18}, {"filling up", 240e3, 21}, {"full after 10", 10e3, 16},
	} {
		for _, writers := range []int{1, 12} {
			s := withQuota(t, c.bytes)
			servers, requests, commits := s.nonOwners(), 0.0, 0.0
			s.net.Meddle = func(p *world.Packet) {
				switch kind := p.Request.Kind(); {
				case p.Reply != nil, s.nodeNamed(p.To) == nil, !slices.Contains(servers, s.nodeNamed(p.From)):
				case kind == wire.KindCommit:
					requests, commits = requests+1, commits+1
				case kind != wire.KindPing && kind != wire.KindWatch && kind != wire.KindAskTime:
					requests++
				}
			}
			var took []time.Duration
			refused := 0
			for w := range writers {
				s.on(servers[w%len(servers)], func(co *session) {
					for i := range puts / writers {
						began := s.Elapsed()
						err := putOf(filesBucket, fmt.Sprint(w, "-", i), 1000)(co)
						if errors.Is(err, quota.ErrOverQuota) {
							refused++
						} else if err != nil {
							t.Error(err)
						}
						took = append(took, s.Elapsed()-began)
					}
				})
			}
			s.until("the puts", func() bool { return len(took) == puts })
			slices.Sort(took)
			t.Logf("%-22s %2d writers: %5.1f requests, %4.1f commits, %3d refused, median %v, longest %v",
				c.name, writers, requests/puts, commits/puts, refused,
				took[puts/2].Round(ms/10), took[puts-1].Round(ms))
			if writers == 1 && requests/puts > c.mostRequests {
				t.Errorf("%s: that is over %v requests", c.name, c.mostRequests)
			}
			if room := int(cmp.Or(c.bytes, 1<<30) / 1000); refused != max(puts-room, 0) {
				t.Errorf("%s: %d were refused, with room for %d", c.name, refused, room)
			}
		}
	}
}
