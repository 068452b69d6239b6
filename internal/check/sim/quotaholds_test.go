package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/quota"
	"baton.example/baton/internal/sys/env"
)

func storesHolds(p *world.Packet) bool {
	return p.Request.Commit != nil && strings.HasPrefix(p.Request.Commit.Key.Name, record.HoldsPrefix)
}

func commitsFile(p *world.Packet) bool { return p.Request.Commit != nil && !storesHolds(p) }

func (s *script) limit(bytes int64) {
	s.setQuota(config.Quota{Bytes: bytes})
	s.until("setting a quota", func() bool { return s.orders == 0 })
	s.wait(100 * ms) // for every server to hear of it
}

// withQuota is a script that writes files of its own choosing, which the simulation's checks would not know.
func withQuota(t *testing.T, bytes int64) *script {
	s := &script{sim: scripted(t, 9, time.Hour, filesBucket), t: t, engaged: map[*node]bool{}}
	s.limit(bytes)
	return s
}

// race begins a put of 1,000 bytes on each server in one instant, and returns how many were stored.
func (s *script) race(servers []*node, name func(*node) string) (stored int) {
	s.t.Helper()
	ended := 0
	for _, n := range servers {
		s.on(n, func(c *session) {
			if err := putOf(filesBucket, name(n), 1000)(c); err == nil {
				stored++
			} else if !errors.Is(err, quota.ErrOverQuota) {
				s.t.Error(err)
			}
			ended++
		})
	}
	s.until("the race", func() bool { return ended == len(servers) })
	return stored
}

func ownName(n *node) string { return n.name }

func TestRacingWritesFillAQuotaExactly(t *testing.T) {
	for room := 1; room <= 4; room++ {
		for paused := range 3 {
			t.Run(fmt.Sprintf("room for %d, owner %d paused", room, paused), func(t *testing.T) {
				s := withQuota(t, int64(room)*1000+500)
				owner := s.node(s.chain().Last().Owners[paused])
				owner.process.Pause()
				others := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n == owner })
				began := s.Elapsed()
				if stored := s.race(others, ownName); stored != room || s.Elapsed()-began > 2*time.Second {
					t.Errorf("%d were stored in %v of fake time", stored, s.Elapsed()-began)
				}
			})
		}
	}
}

// The room keeps being freed, so the crowd never ends in refusals alone.
func TestACrowdAtAQuotasLastRoomIsAnswered(t *testing.T) {
	const writers, rounds = 180, 8
	s := withQuota(t, 2500)
	ended, longest := 0, time.Duration(0)
	for i := range writers {
		n := s.nodes[i%len(s.nodes)]
		s.on(n, func(c *session) {
			for round := range rounds {
				env.Sleep(n.process, s.Between(0, time.Second))
				name, began := fmt.Sprint(i, "-", round), s.Elapsed()
				err := putOf(filesBucket, name, 1000)(c)
				longest = max(longest, s.Elapsed()-began)
				if err == nil {
					env.Sleep(n.process, 100*ms)
					err = putOf(filesBucket, name, -1)(c)
				}
				if err != nil && !errors.Is(err, quota.ErrOverQuota) {
					t.Error(err)
				}
			}
			ended++
		})
	}
	s.until("the crowd", func() bool { return ended == writers })
	if longest > 2*time.Second {
		t.Errorf("a write took %v of fake time", longest)
	}
}

func TestRacingWritesOfOneFileAllFit(t *testing.T) {
	s := withQuota(t, 1500)
	if stored := s.race(s.nodes, func(*node) string { return "k" }); stored != len(s.nodes) {
		t.Errorf("%d of %d were stored", stored, len(s.nodes))
	}
}

// holdUp leaves a put of 1,000 bytes that has its room unable to commit, until the function that it returns is called.
func (s *script) holdUp(n *node) (lift func()) {
	held, reached := true, false
	s.net.Meddle = func(p *world.Packet) {
		if held && commits().from(n)(p) && commitsFile(p) {
			p.Reset, reached = true, true
		}
	}
	s.on(n, func(c *session) { _ = putOf(filesBucket, n.name, 1000)(c) })
	s.until("taking the room", func() bool { return reached })
	return func() { held = false }
}

func TestASlowWriteKeepsItsRoom(t *testing.T) {
	s := withQuota(t, 1500)
	lift := s.holdUp(s.outsider())
	s.outside.Go(func() {
		s.outside.NewSignal().Wait(10 * time.Second)
		lift()
	})
	if s.race([]*node{s.outsider()}, ownName) != 0 {
		t.Error("another write took it")
	}
}

// Otherwise clients that give up and try again fill the line for the last room, and none of them ever gets it.
func TestAWriteWhoseClientHasLeftWaitsForNoRoom(t *testing.T) {
	s := withQuota(t, 1000)
	s.holdUp(s.outsider())
	leaves := s.Elapsed() + time.Second
	err := s.try(s.outsider(), func(c *session) error {
		_, err := c.Write(object.Write{
			Bucket: filesBucket, Key: "left", Body: blob.From(strings.NewReader("x")), Size: 1,
			Abandoned: func() bool { return s.Elapsed() > leaves },
		})
		return err
	})
	if after := s.Elapsed() - leaves; !errors.Is(err, coord.ErrAbandoned) || after > 2*time.Second {
		t.Errorf("it ended %v after its client had left: %v", after, err)
	}
}

func TestADeadServerHoldsNoRoom(t *testing.T) {
	s := withQuota(t, 1500)
	n := s.outsider()
	s.holdUp(n)
	s.kill(n)
	began := s.Elapsed()
	if stored := s.race([]*node{s.outsider()}, ownName); stored != 1 || s.Elapsed()-began > 5*time.Second {
		t.Errorf("%d were stored in %v of fake time", stored, s.Elapsed()-began)
	}
}

func TestWritesFarFromAQuotaAskNobody(t *testing.T) {
	for _, quota := range []int64{0, 1 << 30} {
		s := withQuota(t, quota)
		n, asked := s.outsider(), 0
		s.net.Meddle = func(p *world.Packet) {
			if p.Reply == nil && (storesHolds(p) || p.Request.Count != nil) {
				asked++
			}
		}
		s.do(t, n, putOf(filesBucket, "first", 1000))
		s.wait(time.Second)
		first := asked
		for i := range 200 {
			s.do(t, n, putOf(filesBucket, fmt.Sprint(i), 1000))
		}
		if asked > first || (first == 0) != (quota == 0) {
			t.Errorf("under a quota of %d, the first write sent %d requests about it, and the next 200 sent %d", quota, first, asked-first)
		}
	}
}
