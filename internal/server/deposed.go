package server

import (
	"errors"
	"fmt"

	"baton.example/baton/internal/proto/wire"
)

// Deposed returns why this process no longer speaks for its name, or nil. That lasts until it ends. It does not
// end by itself: started again at once, two processes of one name would depose each other for ever.
func (s *Server) Deposed() error {
	r := s.running.Load()
	if r == nil {
		return nil
	}
	switch self := s.follower.newest.Current().Server(r.peers.Self); {
	case self.Boot == r.peers.Boot && r.stopping.Load():
		return errLeaving
	case self.Boot == r.peers.Boot:
		return nil
	case self.Log == r.registered:
		return errors.New("a salvage has given this server up: start it again to have it join afresh")
	default:
		return fmt.Errorf("a later process, at %s, has started as %s: stop this one", self.Address, self.Name)
	}
}

// unlessDeposed withdraws an answer if the config shows a later boot by the time that it is ready. The answer may
// have waited for that very config, and would then count this disk under an epoch that was begun for another.
func (s *Server) unlessDeposed(answer func() *wire.Reply) *wire.Reply {
	err := s.Deposed()
	if err == nil {
		reply := answer()
		if err = s.Deposed(); err == nil {
			return reply
		}
	}
	return &wire.Reply{Status: wire.NotReady, Problem: err.Error()}
}

// stopIfDeposed ends the background work of a deposed process, and leaves its disks as they are.
func (s *Server) stopIfDeposed(r *running) bool {
	err := s.Deposed()
	if err != nil && !r.stopping.Swap(true) {
		s.Log.Error("this process answers nothing from now on", "reason", err)
		s.Runtime.Go(s.Stop)
	}
	return err != nil
}
