package server

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/records"
)

// The config has how far each log has come, so the disk check knows an old disk though every process has ended.
// But writes go on while the config stands still. A server then has some others save its position.
const (
	depositEvery = 2 * time.Second
	// depositAfter is longer than the controller takes to put a position into the config.
	depositAfter = 6 * time.Second
	mostKeepers  = 8
	// keptStamps is of how many boots of one server a keeper holds a position.
	keptStamps = 8
)

// keepers returns the servers that save a server's position. They are spread over the ids, so that few share its fate.
func keepers(cfg *config.Config, self config.ServerID) (some []*config.Server) {
	all := slices.Collect(cfg.Servers())
	others := slices.DeleteFunc(slices.Concat(all[self:], all[:self-1]), func(s *config.Server) bool { return s.Leaves != 0 })
	n := min(len(others), mostKeepers)
	for i := range n {
		some = append(some, others[i*len(others)/n])
	}
	return some
}

// depositor belongs to one task, which calls deposit at least about every depositEvery.
type depositor struct {
	next time.Duration
	// oldest is a change that the config lacks, or 0, and since is when that was noticed.
	oldest record.Seq
	since  time.Duration
}

// deposit tells the keepers how far the log has come, for as long as the config lacks a change that is depositAfter old.
func (s *Server) deposit(d *depositor) {
	cfg, p, now := s.follower.newest.Current(), s.answeringPeers(), s.Runtime.Elapsed()
	if p == nil {
		return
	}
	known := cfg.Server(p.Self).Furthest().Seq
	if d.oldest <= known {
		d.oldest, d.since = s.Store.Changed(), now
	}
	if d.oldest <= known || now < max(d.next, d.since+depositAfter) {
		return
	}
	d.next = now + depositEvery
	for _, keeper := range keepers(cfg, p.Self) {
		req := &wire.Request{From: p.Sender(), Witness: &wire.Witness{Server: p.Self, Keep: true}}
		s.Network.Send(keeper.Address, req, depositEvery, func(*wire.Reply, error) {})
	}
}

// answeringPeers returns nil unless this process answers for its records.
func (s *Server) answeringPeers() *peers.Peers {
	if r := s.running.Load(); r != nil {
		return r.peers
	}
	if in := s.interim.Load(); in != nil && !in.ended.Load() {
		return in.peers
	}
	return nil
}

// testify adds what this server has saved to the answer from its memory. It needs no boot, since after a power cut all start at once.
func (s *Server) testify(req *wire.Request, remembered *wire.Reply) *wire.Reply {
	stamps, err := s.savedStamps(req.Witness.Server)
	var saved wire.Sender
	if len(stamps) > 0 {
		saved = stamps[0]
	}
	if err == nil && req.Witness.Keep && isFurther(req.From, saved) {
		err = s.saveStamp(req.Witness.Server, req.From, stamps)
	}
	if err != nil || !isFurther(saved, *cmp.Or(remembered.Witness, &wire.Sender{})) {
		return remembered
	}
	return &wire.Reply{From: remembered.From, Witness: &saved}
}

func stampName(of config.ServerID) string { return fmt.Sprintf("witness/%08x", of) }

// savedStamps returns the furthest position of each boot that this server has saved, newest first.
func (s *Server) savedStamps(of config.ServerID) (stamps []wire.Sender, _ error) {
	values, err := s.Store.Values(stampName(of))
	if err != nil || len(values) == 0 {
		return nil, err
	}
	for rest := values[0].Data; len(rest) > 0; {
		var stamp wire.Sender
		if rest, err = stamp.UnmarshalMsg(rest); err != nil {
			return nil, err
		}
		stamps = append(stamps, stamp)
	}
	return stamps, nil
}

// saveStamp keeps those of earlier boots too. One may refute the new boot, and this server may have yet to report that.
func (s *Server) saveStamp(of config.ServerID, from wire.Sender, saved []wire.Sender) error {
	stamps := slices.Concat([]wire.Sender{{Server: from.Server, Boot: from.Boot, Log: from.Log}}, saved)
	stamps = slices.CompactFunc(stamps, func(a, b wire.Sender) bool { return a.Boot == b.Boot })
	var encoded []byte
	for _, stamp := range stamps[:min(len(stamps), keptStamps)] {
		encoded, _ = stamp.MarshalMsg(encoded) // it cannot fail
	}
	return s.Store.Submit(records.Batch{Values: []records.Value{{Name: stampName(of), Data: encoded}}}).Wait()
}

// doubtedBoots remembers the boots that this server has nothing against. It belongs to one task.
type doubtedBoots map[config.ServerID]config.Version

// refutations returns the stamps that show a disk in doubt to be old. This server may have been down during that disk's check.
func (s *Server) refutations(passed doubtedBoots) (stamps []wire.Sender) {
	for other := range s.follower.newest.Current().Servers() {
		if other.Doubted <= max(other.Lost, other.Refuted, passed[other.ID]) {
			continue
		}
		saved, err := s.savedStamps(other.ID)
		// A stamp from before the last verdict has been weighed, if a later one has been saved.
		refutes := func(stamp wire.Sender) bool {
			return (stamp.Boot == saved[0].Boot || stamp.Boot >= other.Refuted) && other.Refutes(stamp.Boot, stamp.Log)
		}
		switch i := slices.IndexFunc(saved, refutes); {
		case err != nil:
		case i >= 0:
			stamps = append(stamps, saved[i])
		default:
			passed[other.ID] = other.Doubted
		}
	}
	return stamps
}

func isFurther(a, b wire.Sender) bool {
	return cmp.Or(cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Log.Seq, b.Log.Seq)) > 0
}
