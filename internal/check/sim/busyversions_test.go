package sim

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/sys/env"
)

// hedgedSave is a save by the Go client under load: it reserves twice, sends two attempts, and starts again if both
// say that the reservation has expired.
func (s *versionScene) hedgedSave(c *session) error {
	rt := c.Records.Runtime
	for {
		caller := access.Caller{Call: s.clock().String()}
		_, unused := c.Service.Reserve(caller, "b", "k")
		r, err := c.Service.Reserve(caller, "b", "k")
		if err := errors.Join(unused, err); err != nil {
			return err
		}
		var errs [2]error
		env.Each(rt, []int{0, 1}, 2, func(i int) {
			env.Sleep(rt, time.Duration(i)*ms)
			errs[i] = writeK(object.Write{Reserved: &r})(c)
		})
		for _, err := range errs {
			if !errors.Is(err, coord.ErrReservationExpired) || errors.Is(err, coord.ErrIndeterminate) {
				return err
			}
		}
	}
}

// Sixteen writers leave the key no quiet moment. No call may wait as long as for a turn that nobody takes.
func TestNoCallOnABusyVersionedKeyStalls(t *testing.T) {
	for _, hedged := range []bool{false, true} {
		s, running, busy := newVersionScene(t), 0, true
		s.save("first")
		longest := map[string]time.Duration{}
		repeat := func(what string, n *node, call func(*session) error) {
			running++
			s.on(n, func(c *session) {
				for ; busy; env.Sleep(n.process, ms) {
					began := s.Elapsed()
					if err := call(c); err != nil {
						t.Errorf("a %s ends with %v", what, err)
					}
					longest[what] = max(longest[what], s.Elapsed()-began)
				}
				running--
			})
		}
		save, old := writeK(object.Write{}), s.save("1", "2", "3", "4")[:3]
		if hedged {
			save = s.hedgedSave
		}
		for i := range 16 {
			repeat("save", s.nodes[i%len(s.nodes)], save)
		}
		repeat("read", s.n, func(c *session) error {
			_, err := c.Records.Get(coord.Named("b", "k"), true)
			return err
		})
		for replace := range config.Copies {
			s.commandAndRun(t, 1200*ms, func(c *admin.Client) error {
				_, err := c.Move(api.Move{Bucket: "b", Replace: 1 + replace, In: time.Second})
				return err
			})
			began := s.Elapsed()
			s.do(t, s.other, removing(old[replace]))
			longest["round of a removal"] = max(longest["round of a removal"], (s.Elapsed()-began)/2)
		}
		busy = false
		s.awaitOrFail(t, "the last calls", func() bool { return running == 0 })
		t.Logf("hedged %t: %v", hedged, longest)
		for what, took := range longest {
			if took >= 250*ms {
				t.Errorf("a %s has stalled for %v", what, took)
			}
		}
	}
}

// The first head that the read sees is on one owner, and loses.
func TestAReadOfABusyKeyReturnsNoHeadThatHasLost(t *testing.T) {
	s := newVersionScene(t)
	s.save("1")
	s.block(scans(), commits().notTo(s.a))
	s.begin(saving("k", "lost", 1, nil))
	s.kill(s.n)
	reader, asked := s.nonOwners()[2], 0
	s.block(scans(), queries().from(reader).to(s.c), queries().from(s.other).to(s.a), func(p *world.Packet) bool {
		if queries().from(reader)(p) {
			asked++
		}
		return queries().from(reader)(p) && asked > 2
	})
	var read record.Entry
	s.on(reader, func(c *session) { read, _ = c.Records.Get(coord.Named("b", "k"), false) })
	s.Run(10 * ms)
	s.save("2")
	s.block(commits().notTo(s.b))
	s.n = s.nonOwners()[3]
	end := s.begin(saving("k", "3", 1, nil))
	succeeds(t, end())
	s.Run(aWhile)
	if etag := read.Record.Meta.ETag; etag != "2" && etag != "3" {
		t.Errorf("the read has returned %q", etag)
	}
}
