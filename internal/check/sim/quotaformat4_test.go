package sim

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/quota"
	"baton.example/baton/internal/sys/env"
)

// quotaAtFormat4 returns a cluster whose routes have all had a second window, so that their owners say what they have
// merged.
func quotaAtFormat4(t *testing.T, splits int, files int64) *sim {
	s := scriptedAt(t, format.Five-1, 6, config.Settings{RenewEvery: time.Hour}, "b")
	s.commandAndRun(t, 20*time.Second, func(c *admin.Client) error {
		_, err := c.Move(api.Move{Bucket: "b", Replace: 1})
		return err
	})
	return s.splitWithQuota(t, splits, files, 0)
}

// comparesKeys reports whether a packet asks what an owner of format 4 cannot answer.
func comparesKeys(p *world.Packet) bool { return p.Request.Changes != nil }

func TestALoneDeleteMakesNoRoomAmongOwnersOfFormat4(t *testing.T) {
	for lone := range 3 {
		s := quotaAtFormat4(t, 0, 1)
		s.do(t, s.nodes[0], putOf("b", "first", 10))
		s.Run(15 * time.Second)
		dying, owner, sent := s.nonOwners()[0], s.node(s.config.Route(1).Last().Owners[lone]), false
		s.net.Meddle = func(p *world.Packet) {
			if commitsFile(p) && p.From == dying.name {
				p.Lost, sent = p.To != owner.name, true
			}
			p.Lost = p.Lost || comparesKeys(p) || p.Request.Scan != nil && p.Reply != nil && p.From == owner.name
		}
		s.on(dying, func(c *session) { _ = putOf("b", "first", -1)(c) }) // it gets no answer
		s.awaitOrFail(t, "the delete", func() bool { return sent })
		s.Run(10 * ms)
		s.kill(dying)
		errSecond := s.try(owner, putOf("b", "second", 10))
		s.kill(owner)
		if errFirst := s.try(s.nonOwners()[1], getOf("b", "first")); errFirst == nil && errSecond == nil {
			t.Error("a quota of one file holds both")
		}
	}
}

func TestOwnersOfFormat4FillAQuotaExactly(t *testing.T) {
	for splits := range 2 {
		s := quotaAtFormat4(t, splits, 3)
		s.net.Meddle = func(p *world.Packet) { p.Lost = comparesKeys(p) }
		for _, name := range []string{"a", "b", "c"} {
			s.do(t, s.nodes[0], putOf("b", name, 10))
		}
		if err := s.try(s.nodes[0], putOf("b", "d", 10)); err == nil || splits == 0 && !errors.Is(err, quota.ErrOverQuota) {
			t.Errorf("after %d splits, a file beyond the quota got the error %v", splits, err)
		}
	}
}

func TestAFileThatMovesBetweenRoutesOfFormat4CountsOnce(t *testing.T) {
	s := quotaAtFormat4(t, 1, 2)
	from, to := s.onEachRoute()
	early := s.config.RouteOf(record.Key{Bucket: 1, Name: from})
	late := s.config.RouteOf(record.Key{Bucket: 1, Name: to})
	asker, mover := s.node(early.Last().Owners[0]), s.node(early.Last().Owners[1])
	s.do(t, mover, putOf("b", from, 10))
	s.Run(15 * time.Second)
	var merged env.Latch
	s.net.Meddle = func(p *world.Packet) {
		if p.From != asker.name || p.Reply != nil {
			return
		}
		p.Lost = comparesKeys(p)
		if p.Request.Cover != nil {
			merged.Open()
		}
		if merged.IsOpen() && p.Request.Count != nil && p.Request.Count.Routes[0].Under.Route == late.ID {
			p.Delay += 500 * ms
		}
	}
	s.on(mover, func(c *session) {
		merged.Wait(mover.process, time.Minute)
		env.Sleep(mover.process, 100*ms)
		if err := cmp.Or(putOf("b", from, -1)(c), putOf("b", to, 10)(c)); err != nil {
			t.Error(err)
		}
	})
	if err := s.try(asker, putOf("b", "new", 10)); errors.Is(err, quota.ErrOverQuota) {
		t.Errorf("a write that fitted throughout was refused: %v", err)
	}
}
