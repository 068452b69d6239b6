package sim

import (
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// dataFile has all the pieces of a simulated disk.
const dataFile = "data-0"

// unseenRollback is how far a disk of pieces may go back, if its machine also loses power, without counting as a fault.
const unseenRollback = time.Second

// The marks of disks that hold only pieces.
const (
	diskLate       Mark = "disk late at a start"
	diskGone       Mark = "disk missing for good"
	diskEmptied    Mark = "disk for pieces emptied"
	diskCut        Mark = "disk cut short while stopped"
	diskCutRunning Mark = "disk cut short while running"
	diskRolledBack Mark = "disk for pieces rolled back"
	twoFaults      Mark = "group with two faults"
	memberHealed   Mark = "lost disk stopped counting"
	memberRecalled Mark = "given-up member compared with again"

	// UnseenSecondFault is reached by a run that is spared the checks against one more lost disk from then on.
	UnseenSecondFault Mark = "member done without beside an unseen fault"
)

// pieceLoss is the last loss of pieces from a server that has kept its records.
type pieceLoss struct {
	// process is the run of the server in which, or after which, it happened. It is nil once a later run serves,
	// and at is then a version by which every group that may have lost pieces has a new epoch.
	process *world.Process
	at      config.Version
	step    int
	// slight says that the disk went back by less than unseenRollback. hidden says that the server may never notice,
	// since its machine has lost power before it could.
	slight, hidden bool
}

func (n *node) hidesPieceLoss() bool {
	return n.pieceLoss.hidden || n.pieceLoss.slight && (n.tip == nil || n.tip.noted.Run == 0)
}

// lostPiecesOf reports whether that loss may have touched a group, and no complete epoch has made it good.
func (s *sim) lostPiecesOf(n *node, g *config.Group) bool {
	l := &n.pieceLoss
	if l.process != nil && l.process != n.process && n.serving() {
		l.process, l.at = nil, s.config.Server(n.id).Boot
	}
	return g.HasMember(n.id) && (l.process != nil || config.Epoch(l.at) > g.Complete)
}

// startWithout restarts a server without some of its further disks. They lose nothing, so any number of servers may do this at once.
func (s *sim) startWithout(n *node, late []*bay) (mend func()) {
	set := func(absent bool) {
		for _, b := range late {
			b.absent = absent || b.gone
		}
		if n.up() {
			s.kill(n)
			s.boot(n)
		}
	}
	s.Logf("%d disks of %s are late", len(late), n.name)
	s.reach(diskLate)
	set(true)
	return s.mend(func() {
		s.Logf("the disks of %s are back", n.name)
		set(false)
	})
}

// delayDisks has some servers start without further disks, and later again with them.
func (s *sim) delayDisks() {
	for _, i := range s.Perm(len(s.nodes))[:world.Pick(s.World, 1, 2, 3, 4, len(s.nodes))] {
		n := s.nodes[i]
		if late := n.bays[s.IntN(max(len(n.bays), 1)):]; len(late) > 0 {
			s.during(s.UpTo(s.long)+s.Between(0, s.long), s.startWithout(n, late))
		}
	}
}

// damageDisk destroys pieces of a server for good, if the budget of faults allows, and restarts it.
func (s *sim) damageDisk(n *node) {
	if !n.serving() || !s.mayLose(n) {
		return
	}
	n.pieceLoss = pieceLoss{process: n.process, step: s.Steps(), hidden: n.pieceLoss.hidden}
	n.frozenPieces, s.changed = nil, true
	mark, down := diskCut, s.UpTo(s.long)
	if len(n.bays) > 0 {
		mark = world.Pick(s.World, diskCut, diskCutRunning, diskEmptied, diskGone, diskRolledBack)
	}
	s.Logf("%s: %s", n.name, mark)
	s.reach(mark)
	if mark == diskCutRunning {
		world.Pick(s.World, n.bays...).disk.Folder(piecesFolder).CutShort(dataFile)
		s.during(down+s.UpTo(4*time.Second), s.mend(func() {
			s.kill(n)
			s.boot(n)
		}))
		return
	}
	s.kill(n)
	if mark == diskCut {
		s.someDisk(n).Folder(piecesFolder).CutShort(dataFile)
	} else {
		s.replaceBay(n, world.Pick(s.World, n.bays...), mark)
	}
	s.during(down, func() { s.boot(n) })
}

func (s *sim) replaceBay(n *node, b *bay, how Mark) {
	if how == diskRolledBack && b.backup != nil {
		n.pieceLoss.slight = s.Elapsed()-b.backedUp < unseenRollback
		s.load(n, b, b.backup.Synced(s.Rand))
		if b.gone { // the checks count the pieces of an absent disk, so the server must come to see the backup
			b.gone, b.absent = false, false
		}
		return
	}
	s.load(n, b, disk.NewMem(s.Rand))
	b.gone = how == diskGone
	b.absent = b.gone
	if b.gone && s.diskSize != 0 { // the server's other disks have no room for its pieces, so it gets a new one in the end
		s.mend(func() {
			b.gone, b.absent = false, false
			s.kill(n)
		})
	}
}

// followFaults sees each change to the groups, with the config before it.
func (s *sim) followFaults(before *config.Config, d *config.Delta) {
	for _, m := range d.GiveUpMembers {
		s.reach(memberGivenUp)
		g := s.config.Group(m.Group)
		if !slices.Contains(d.SalvageGroups, m.Group) && len(d.GiveUp) == 0 && len(d.Boots) == 0 {
			s.checkGivingUp(g)
		}
		s.didWithout(before, m.Group, m.Server)
	}
	for _, m := range d.HealMembers {
		s.reach(memberHealed)
		s.didWithout(before, m.Group, m.Server)
	}
	for _, c := range d.CompleteGroups {
		for _, id := range before.Group(c.Group).Faults() {
			s.didWithout(before, c.Group, id)
		}
	}
	s.salvaged = s.salvaged || len(d.SalvageGroups) > 0
	s.reachIf(memberRecalled, len(d.RecallMembers) > 0)
	s.reachIf(twoFaults, slices.ContainsFunc(d.LostDisks, func(m config.GroupMember) bool { return len(s.config.Group(m.Group).Faults()) > 1 }))
}

// didWithout notes that a group has gone on without what one member had, while another has a loss that nobody can know of.
// Those are two faults, so that member may have the last piece of a blob, and must hand it back. No further disk is lost.
func (s *sim) didWithout(before *config.Config, id record.GroupID, member config.ServerID) {
	g := before.Group(id)
	for _, n := range s.nodes {
		// A disk that has gone back may yet pass the disk check.
		unknown := n.rotten || n.unregistered != nil && n.unregistered.left != nil || config.Epoch(n.hiddenAt) > g.Complete ||
			n.hidesPieceLoss() && s.lostPiecesOf(n, g)
		if unknown && g.HasMember(n.id) && n.id != member {
			s.reach(UnseenSecondFault)
			s.overdrawn, s.salvaging = append(s.overdrawn, id), true
		}
	}
}

// checkGivingUp is rule B7, by the slots that the configs have given to each server since the group was last complete.
func (s *sim) checkGivingUp(g *config.Group) {
	faulty := slices.Concat(g.GivenUp, g.Wiped)
	slices.Sort(faulty)
	var slots config.Slots
	for v := config.Version(g.Complete); v <= s.config.Version; v++ {
		then := s.config
		if v < s.config.Version {
			then = s.configs[v]
		}
		if then == nil {
			continue
		}
		for slot, id := range then.Group(g.ID).Holders {
			if slices.Contains(faulty, id) {
				slots |= 1 << slot
			}
		}
	}
	if len(slices.Compact(faulty)) > 1 && (len(g.Holders) == config.Copies || (slots&0b111).Count() > 1 || slots.Count() >= g.Code.M) {
		s.failf(Bytes, "the controller has given up on too many, unasked: %+v", *g)
	}
}
