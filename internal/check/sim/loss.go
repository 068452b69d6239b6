package sim

import (
	"cmp"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/records"
)

const maxBackups = 4

// losses records what really happened to a server's disks. The fault budget and the checks use it. Baton promises to survive
// one fault for each route, so only one server at a time may have lost data that a route still needs.
type losses struct {
	// rotten is set for good once a bit has flipped: completing a window does not find rot, so it does not make it good.
	rotten bool
	// unregistered is the last loss, until a boot on the new disk is in the config.
	unregistered *loss
	// lostAt is the version that registered the last loss, and hiddenAt the last that passed the disk check all the same.
	lostAt, hiddenAt config.Version
	// sent is the end of the log as of the server's last request. forgotAt is the last hiddenAt whose disk fell short of that.
	sent      record.Position
	forgotAt  config.Version
	lostStep  int
	pieceLoss pieceLoss
	// predecessor is the last machine whose place this one took, and replacedStep the lostStep of that.
	predecessor  *node
	replacedStep int
}

// loss is a disk that has gone back in time.
type loss struct {
	left *records.Store // what it went back to; nil for an empty disk
	// noticed is set if the boot's latest disk check has heard from someone who saw the log go further.
	noticed bool
	// boots are the log positions under which boots on this disk have asked to be registered.
	boots []record.Position
	// runs are those of the processes that have opened this disk. An interim owner may show one.
	runs []record.Run
}

func (l *loss) behind(p record.Position) bool {
	return !slices.Contains(l.runs, p.Run) && (l.left == nil || !l.left.Continues(p))
}

// lacks reports whether the server may have lost what it acknowledged under w.
func (n *node) lacks(w *config.Window) bool {
	return w.Owners.Has(n.id) && (n.unregistered != nil || w.FixedAt <= n.lostAt)
}

// hasLost reports whether a server has a loss that no complete window or epoch has yet made good.
func (s *sim) hasLost(n *node) bool {
	if n.rotten || n.unregistered != nil {
		return true
	}
	if n.lostAt == 0 && n.pieceLoss.process == nil && n.pieceLoss.at == 0 {
		return false // most servers never lose anything, and every check of the invariants asks
	}
	for g := range s.config.Groups() {
		if g.HasMember(n.id) && config.Epoch(n.lostAt) > g.Complete || s.lostPiecesOf(n, g) {
			return true
		}
	}
	return s.lacksRecords(n)
}

func (s *sim) lacksRecords(n *node) bool {
	if n.unregistered == nil && n.lostAt == 0 {
		return false
	}
	for r := range s.config.Routes() {
		if slices.ContainsFunc(r.Windows, func(w config.Window) bool { return n.lacks(&w) }) {
			return true
		}
	}
	return false
}

// degraded returns a server that has such a loss, or that a group has given up, or nil. The worst comes first: taking
// another out would leave its routes or groups with two faults.
func (s *sim) degraded() *node {
	for _, test := range []func(*node) bool{s.lacksRecords, s.hasLost, s.isGivenUp} {
		if i := slices.IndexFunc(s.nodes, test); i >= 0 {
			return s.nodes[i]
		}
	}
	return nil
}

func (s *sim) isGivenUp(n *node) bool {
	for g := range s.config.Groups() {
		if slices.Contains(g.GivenUp, n.id) {
			return true
		}
	}
	return false
}

// mayLose does not count a server that is only given up, or whose disks are late. Those come back with all that they had.
func (s *sim) mayLose(n *node) bool {
	return !s.salvaging && !slices.ContainsFunc(s.nodes, func(other *node) bool { return other != n && s.hasLost(other) })
}

func (s *sim) rot(n *node) {
	if s.mayLose(n) && s.someDisk(n).Rot() {
		s.Logf("a bit flips on %s", n.name)
		s.reach(bitRot)
		n.rotten, n.frozen, n.frozenPieces = true, nil, nil
	}
}

func (s *sim) backUp(n *node) {
	if len(n.backups) == maxBackups {
		n.backups = slices.Delete(n.backups, 1, 2) // the oldest stays
	}
	n.backups = append(n.backups, n.disk.Clone(s.Rand))
	for _, b := range n.bays {
		if b.backup == nil || s.Chance(0.5) {
			b.backup, b.backedUp = b.disk.Clone(s.Rand), s.Elapsed()
		}
	}
}

// loseDisk gives a server that is down an empty disk or an old one.
func (s *sim) loseDisk(n *node) {
	if len(n.backups) == 0 || s.Chance(0.3) {
		s.Logf("%s gets an empty disk", n.name)
		s.reach(emptyDisk)
		s.replaceDisk(n, nil)
		return
	}
	last := len(n.backups) - 1
	i := world.Pick(s.World, last, s.IntN(last+1))
	s.Logf("%s gets an old disk, backup %d of %d", n.name, i+1, last+1)
	s.reach(oldDisk)
	s.replaceDisk(n, n.backups[i].Synced(s.Rand))
}

func (s *sim) replaceDisk(n *node, old *disk.Mem) {
	n.unregistered, n.lostStep, s.changed = &loss{}, s.Steps(), true
	if old == nil {
		s.insertDisk(n, disk.NewMem(s.Rand))
		return
	}
	s.insertDisk(n, old)
	n.unregistered.left = s.synced(n, old)
}

// wentBack is told of a store that has opened with less than it showed before.
// Rot in the last write can do that, since it looks just like a write that a power loss tore.
func (s *sim) wentBack(n *node) {
	if !n.rotten {
		s.failf(Restart, "the log of %s no longer reaches %v, which it has shown", n.name, n.shown)
	}
	n.unregistered, n.lostStep = &loss{left: s.synced(n, n.disk)}, s.Steps()
	n.forgetShown()
}

func (n *node) see(from wire.Sender) {
	old := n.seen[from.Server]
	if n.serving() && cmp.Or(cmp.Compare(from.Boot, old.Boot), cmp.Compare(from.Log.Seq, old.Log.Seq)) > 0 {
		n.seen[from.Server] = from
	}
}

// tap is a server's network. It follows the disk check, to tell a rollback that nobody saw from one that was missed.
type tap struct {
	s    *sim
	n    *node
	next wire.Network
}

func (t tap) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	l := t.n.unregistered
	if req.From.Server != 0 && (l == nil || !l.behind(t.n.sent)) {
		t.n.sent = req.From.Log
	}
	var witnessed func(*wire.Reply)
	switch {
	case l != nil && req.Witness != nil:
		witnessed = t.askWitness(l, t.s.nodeNamed(address))
	case l != nil && req.Register != nil:
		t.register(l, req.Register)
	case req.Register != nil && !req.Register.Boot.Intact && req.Register.Previous == t.s.config.Server(t.n.id).Boot && !t.n.rotten:
		if t.n.forgotAt != 0 && t.s.config.MustBootAsLost(t.s.config.Server(t.n.id)) {
			break // an earlier check has missed that it went back
		}
		t.s.failf(Restart, "%s failed the disk check, though its disk is whole", t.n.name)
	}
	t.next.Send(address, req, timeout, func(reply *wire.Reply, err error) {
		if err == nil {
			t.n.see(reply.From)
			if witnessed != nil && reply.Witness != nil {
				witnessed(reply)
			}
		}
		done(reply, err)
	})
}

// askWitness goes by what a server was really sent, not by what it says. A check begins with the controller.
func (t tap) askWitness(l *loss, witness *node) func(*wire.Reply) {
	if witness == nil {
		l.noticed = false
		return func(r *wire.Reply) { l.noticed = l.noticed || l.behind(r.Witness.Log) }
	}
	process, seen := witness.process, witness.seen[t.n.id]
	return func(*wire.Reply) {
		if witness.process == process && seen.Boot == t.s.config.Server(t.n.id).Boot && l.behind(seen.Log) {
			l.noticed = true
		}
	}
}

func (t tap) register(l *loss, r *wire.Register) {
	l.boots = append(l.boots, r.Boot.Log)
	before := t.s.config.Server(t.n.id)
	if r.Previous != before.Boot {
		return // it cannot succeed
	}
	if r.Boot.Intact && (l.noticed || l.behind(before.Log)) {
		t.s.failf(Restart, "%s passed the disk check, though its log is known to have gone further", t.n.name)
	}
	if !r.Boot.Intact && !l.behind(before.Log) {
		t.s.reach(rollbackSeenByWitness)
	}
}

// registered is told of each boot as the config takes it.
func (s *sim) registered(b config.Boot) {
	n := s.nodeNamed(b.Name)
	if l := n.unregistered; l != nil && slices.Contains(l.boots, b.Log) {
		n.unregistered, n.lostAt = nil, s.config.Version
		if b.Intact {
			n.hiddenAt = n.lostAt
			s.reach(rollbackUnseen)
		}
		if b.Intact && l.behind(n.sent) {
			n.forgotAt = n.lostAt
		}
		if l.behind(n.sent) {
			n.sent = b.Log // what it sent before is part of this loss, and not of the next
		}
	}
}
