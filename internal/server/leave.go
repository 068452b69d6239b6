package server

import (
	"errors"

	"baton.example/baton/internal/proto/wire"
)

var errLeaving = errors.New("this process is stopping")

// Leave is Stop for a server that has booted. It tells the witnesses where its log ends, so its next boot needs no Tip to prove
// the disk whole. The log is read only once the server answers and reports nothing more, so it has all that was ever shown.
//
// Those last words would be false if an interim owner followed. So a server that hears no controller, and whose next
// process is therefore unlikely to boot, says nothing.
func (s *Server) Leave() {
	r := s.running.Load()
	if s.Deposed() != nil || r.stopping.Swap(true) {
		return
	}
	if err := r.holder.SaveInventory(); err != nil { // a reboot clears the tips of the pieces too
		s.Log.Warn("cannot save the inventory of pieces", "error", err)
	}
	s.Stop()
	if err := s.saveMeters(r); err != nil {
		s.Log.Warn("cannot save the last counts of the meters", "error", err)
	}
	if !r.peers.HearsController() {
		return
	}
	s.forbidInterim()
	last := r.peers.Sender()
	last.Last = true
	s.askAll(witnesses(s.follower.newest.Current(), last.Server), &wire.Request{From: last, Witness: &wire.Witness{Server: last.Server}})
}
