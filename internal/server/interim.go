package server

import (
	"sync/atomic"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// interim answers for this server's records under its last boot, while the control plane registers no new one (rule 8).
//
// To the other servers it is the last process, back from a pause. So the machine must prove that the last process has
// ended, that the disk has all that it showed, and how high the proposals went that it kept in memory.
// An interim owner coordinates nothing, reports nothing and has no background work.
type interim struct {
	peers *peers.Peers
	mux   wire.Mux

	ended     atomic.Bool
	answering atomic.Int64
}

// beginInterim does nothing unless the machine has the proofs. stored is the config that the records held at the start.
func (s *Server) beginInterim(stored *config.Config) error {
	last := stored.ServerNamed(s.Name)
	if s.interim.Load() != nil || last == nil || last.Address != s.Address || !s.provesWhole(last) {
		return nil
	}
	forgotten, known := s.lastCeiling()
	if speaks := format.CheckCluster(stored.Format) == nil; !known || !speaks {
		return nil
	}
	in := &interim{peers: s.newPeers(last)}
	o, err := owner.Open(owner.Options{
		Runtime: s.Runtime, Store: s.Store, Feed: s.follower.feed, Self: last.ID, Boot: last.Boot, Page: s.ScanPage,
		Fenced: func(config.RouteID) {}, Progressed: func() {}, HasShownUp: in.peers.HasShownUp,
		BorrowBodies: func([]record.Entry) bool { return false },
		Forgotten:    forgotten, RaiseCeiling: s.noteCeiling,
	})
	if err != nil {
		return err
	}
	o.Register(&in.mux)
	in.peers.Register(&in.mux)
	in.mux.On(wire.KindPing, func(*wire.Request) *wire.Reply { return &wire.Reply{Changed: o.LastChange()} })
	s.noteCeiling(forgotten)
	s.head() // the tip is this process's from now on
	s.interim.Store(in)
	s.Log.Info("answering for its records until it can boot", "config", stored.Version)
	return nil
}

// endInterim returns once the interim owner, if any, has given its last answer. Only then may another open the records.
func (s *Server) endInterim() {
	if in := s.interim.Load(); in != nil {
		in.ended.Store(true)
		for in.answering.Load() > 0 {
			env.Sleep(s.Runtime, time.Millisecond)
		}
	}
}

// succeedInterim hands on how far the interim owner has seen the other servers' logs go. Their disk checks rest on that.
func (s *Server) succeedInterim(booted *peers.Peers) {
	if in := s.interim.Swap(nil); in != nil {
		for other := range s.follower.newest.Current().Servers() {
			booted.Observe(in.peers.Furthest(other.ID))
		}
	}
}

// handle returns nil for a request that must wait for the boot. That includes every question about garbage or the time.
func (in *interim) handle(req *wire.Request) *wire.Reply {
	in.answering.Add(1)
	defer in.answering.Add(-1)
	kind, mine := req.Kind(), req.To == 0 || req.To == in.peers.Self
	if in.ended.Load() || !mine || !in.mux.Has(kind) || kind == wire.KindInspect || kind == wire.KindAskTime {
		return nil
	}
	in.peers.Observe(req.From)
	reply := unlessOlder(in.peers, req.From, func() *wire.Reply { return in.mux.Handle(req) })
	reply.From = in.peers.Sender()
	return reply
}

// provesWhole reports whether the machine alone proves that a boot's process has ended, and that the disk has all that it showed.
func (s *Server) provesWhole(boot *config.Server) bool {
	shown, known := s.lastShown(boot)
	return known && s.Store.Continues(shown) && !boot.GivenUp
}

// inheritProof makes the machine's proof this process's, as for an interim owner that has answered nothing.
// So the next process has the proof too, even if this one is registered and dies before it hears of that.
func (s *Server) inheritProof() {
	if counter, ok := s.lastCeiling(); ok && s.interim.Load() == nil {
		s.noteCeiling(counter)
	}
	s.head()
}

// noteCeiling keeps, for the machine's next process, a counter that no proposal which this one has answered exceeds.
func (s *Server) noteCeiling(counter uint64) {
	s.ceiling.Lock()
	defer s.ceiling.Unlock()
	if s.Tip != nil && !s.ceiling.withdrawn {
		s.Tip.NoteCeiling(s.Store.Head().Run, counter)
	}
}

// forbidInterim withdraws the ceiling for good, so that the machine's next process must boot before it answers.
func (s *Server) forbidInterim() {
	s.ceiling.Lock()
	defer s.ceiling.Unlock()
	s.ceiling.withdrawn = true
	if s.Tip != nil {
		s.Tip.NoteCeiling(0, 0)
	}
}

// lastCeiling returns the ceiling of the process that showed the log last.
func (s *Server) lastCeiling() (counter uint64, known bool) {
	run, counter := s.Tip.LastCeiling()
	return counter, run == s.Tip.Last().Run
}
