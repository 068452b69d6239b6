package server

import (
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/owner"
	"baton.example/baton/internal/sys/env"
)

// The disk check of rule 8 has three outcomes.
//
//	lost      somebody has seen the log go further. The disk counts for nothing that came before this boot.
//	whole     the machine's Tip, or a witness that heard the last process Leave, proves that it has ended and showed no more
//	          than the disk has. It may be vouched for.
//	in doubt  neither. Its last writes may be gone, and a silent server may be the only one to know. A pull that needs it
//	          reads every other owner too. It is vouched for only on a route that an operator resumes.

const (
	// witnessWait is how long the disk check waits for servers that may be paused or cut off.
	witnessWait = 300 * time.Millisecond
	// In a cluster of more than askAllUpTo servers, it asks only its keepers and those that share a route with it.
	// Asking all would take a million connections to restart a thousand servers.
	askAllUpTo = 100
	// leavesProof is the format of the first program that could prove its disk whole. The disk that an older one has
	// left is taken as that program would have taken it, so that a cluster with a dead server serves after its upgrade.
	leavesProof = 4
)

// Tip is how far the log has come, kept where it outlasts the process and cannot go back with the disk.
// It may be forgotten at any restart.
type Tip interface {
	// Last returns the furthest position that was noted by the last process to note any, which has ended. It is zero if that is not known.
	Last() record.Position
	// Note is told of each position before any message shows it. It does not wait for a disk.
	Note(record.Position)
	// LastCeiling and NoteCeiling do the same for a bound on the counters that have been proposed to a run of the log.
	LastCeiling() (record.Run, uint64)
	NoteCeiling(record.Run, uint64)
}

// head returns the end of the log, for a message to show.
func (s *Server) head() record.Position {
	head := s.Store.Head()
	if s.Tip != nil {
		s.Tip.Note(head)
	}
	return head
}

// lastShown returns all that a boot showed of its log, if this machine knows.
func (s *Server) lastShown(boot *config.Server) (_ record.Position, known bool) {
	if s.Tip == nil {
		return record.Position{}, false
	}
	shown := s.Tip.Last()
	// A later run of the same log that has shown anything without a boot was an interim owner, which had this proof too.
	ofInterim := shown.Seq > boot.Log.Seq && s.Store.Continues(boot.Log) && s.Store.Continues(shown)
	return shown, shown.Run == boot.Log.Run || ofInterim
}

// checkDisk fills in what this boot says of its disk. before is the last boot. An empty disk, another server's or an old copy is lost.
func (s *Server) checkDisk(cfg *config.Config, before *config.Server, boot *config.Boot) error {
	seen, left, err := s.askWitnesses(cfg, before)
	if err != nil {
		return err
	}
	seen = append(seen, before.Furthest())
	shown, known := s.lastShown(before)
	if known {
		seen = append(seen, shown)
	}
	// An interim owner may have dropped routes by a later config than cfg, whichever boot it answers under.
	forgot := false
	if s.interim.Load() == nil || !s.provesWhole(before) {
		forgot, err = owner.ForgotAFloor(s.Store, cfg, before)
	}
	boot.Intact = !forgot && !cfg.MustBootAsLost(before) && !slices.ContainsFunc(seen, func(p record.Position) bool { return !s.Store.Continues(p) })
	boot.InDoubt = boot.Intact && !known && !left && before.Formats.Newest >= leavesProof
	return err
}

// askWitnesses returns how far the controller, and the servers that answer, have seen the log of a boot go,
// and whether one of them has heard that it went no further.
func (s *Server) askWitnesses(cfg *config.Config, boot *config.Server) (seen []record.Position, left bool, err error) {
	req := &wire.Request{Witness: &wire.Witness{Server: boot.ID}}
	reply, err := s.control.Call(req, controlAttempt, controlAttempt)
	if err != nil {
		return nil, false, err
	}
	for _, r := range append(s.askAll(witnesses(cfg, boot.ID), req), reply) {
		if r != nil && r.Witness != nil && r.Witness.Boot == boot.Boot {
			seen = append(seen, r.Witness.Log)
			left = left || r.Witness.Last
		}
	}
	return seen, left, nil
}

// askAll returns nil for each witness that has not answered in time.
func (s *Server) askAll(asked []*config.Server, req *wire.Request) (replies []*wire.Reply) {
	answers := env.NewMailbox[*wire.Reply](s.Runtime)
	for _, other := range asked {
		s.Network.Send(other.Address, req, witnessWait, func(r *wire.Reply, _ error) { answers.Put(r) })
	}
	for range asked {
		r, _ := answers.Take(env.Forever)
		replies = append(replies, r)
	}
	return replies
}

// witnesses returns the servers that the disk check asks. Those that share a route follow this server's log.
func witnesses(cfg *config.Config, self config.ServerID) (asked []*config.Server) {
	shares := make([]bool, cfg.ServerCount()+1)
	for r := range cfg.Routes() {
		if slices.ContainsFunc(r.Windows, func(w config.Window) bool { return w.Owners.Has(self) }) {
			for _, id := range config.OwnersOf(r.Windows) {
				shares[id] = true
			}
		}
	}
	for _, keeper := range keepers(cfg, self) {
		shares[keeper.ID] = true
	}
	for other := range cfg.Servers() {
		if other.ID != self && (shares[other.ID] || cfg.ServerCount() <= askAllUpTo) {
			asked = append(asked, other)
		}
	}
	return asked
}
