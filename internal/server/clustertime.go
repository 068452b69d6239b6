package server

import (
	"math/bits"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	// timeWait is how long a server has to tell another the time.
	timeWait = 100 * time.Millisecond
	// askedAtBoot is how many servers a booting one asks for the time, if the controller could only guess it.
	askedAtBoot = 4
)

// learnTime is for a boot under a controller that is too new to know the time. The running servers still do.
func (s *Server) learnTime(self config.ServerID) {
	if s.clock.Read().Generation != 0 {
		return
	}
	answers := env.NewMailbox[struct{}](s.Runtime)
	for turn := range askedAtBoot {
		s.askTime(self, turn, func() { answers.Put(struct{}{}) })
	}
	for range askedAtBoot {
		answers.Take(env.Forever)
	}
}

// askTime asks another server for the time, in place of the controller. By turns that is the server whose id is
// 1, 2, 4, ... further on, so that a correction reaches every server in a few turns and over few connections.
func (s *Server) askTime(self config.ServerID, turn int, done func()) {
	cfg := s.follower.feed.Current()
	servers := cfg.ServerCount()
	if servers < 2 {
		done()
		return
	}
	distance := 1 << (turn % bits.Len(uint(servers-1)))
	other := cfg.Server(config.ServerID((int(self)-1+distance)%servers + 1))
	asked := s.Runtime.Elapsed()
	s.Network.Send(other.Address, &wire.Request{To: other.ID, AskTime: &wire.AskTime{}}, timeWait, func(reply *wire.Reply, err error) {
		if r := s.running.Load(); r != nil && err == nil {
			r.peers.Observe(reply.From) // the disk check rests on every answer that was seen
		}
		// Another server's guess is no better than this one's.
		if err == nil && reply.Time != nil && reply.Time.Generation != 0 {
			s.clock.Hear(reply.Time, asked)
		}
		done()
	})
}
