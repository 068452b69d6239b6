package sim

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/disk"
)

// The marks of rule D1.
const (
	strangerRefused Mark = "server refused a stranger's disk"
	oldProcessWrote Mark = "replaced process was given a write"
)

// foldersOf returns what a server that starts now finds, with the records first. No process may be using the disks.
func (s *sim) foldersOf(n *node, p *world.Process) []identity.Folder {
	peek := func(path string, folder *disk.Mem) identity.Folder {
		files, _ := folder.Mount(p)
		content, _ := identity.Read(files) // the server's command does without it too
		return identity.Folder{Path: path, Content: content}
	}
	folders := []identity.Folder{peek(n.name+"/records", n.disk)}
	for i, d := range n.disks() {
		if i == 0 || !n.bays[i-1].absent {
			folders = append(folders, peek(n.diskName(i), d.Folder(piecesFolder)))
		}
	}
	return folders
}

// introduce does what the server's command does before it opens anything.
func (s *sim) introduce(n *node, p *world.Process) (identity.Self, []identity.Folder, error) {
	self := identity.Self{Name: n.name}
	self.Ask(p, s.net.From(p), s.memberNames())
	folders := s.foldersOf(n, p)
	return self, folders, self.Check(folders)
}

// copyOf returns a machine with copies of a server's disks, which is no part of the cluster.
func (s *sim) copyOf(n *node) *node {
	c := &node{name: n.name, disk: n.disk.Clone(s.Rand)}
	for _, b := range n.bays {
		c.bays = append(c.bays, &bay{disk: b.disk.Clone(s.Rand), absent: b.absent})
	}
	return c
}

// misconfigure starts a copy of a server under a wrong name, or with one more disk that is another server's or
// another cluster's. It must refuse before it opens a disk.
func (s *sim) misconfigure(n *node) {
	other := s.victim()
	if !n.serving() || !other.serving() || n.rotten || other.rotten {
		return
	}
	wrong, p := s.copyOf(n), s.NewProcess("stray")
	p.Go(func() {
		given := s.copyOf(other)
		// A disk that was full at its first start has no label yet.
		_, labelled := s.foldersOf(wrong, p)[0].Label()
		label, givenLabelled := s.foldersOf(given, p)[1].Label()
		mistake := "under another name"
		switch {
		case !labelled || !givenLabelled:
			return
		case s.Chance(1.0 / 3):
			wrong.name += ".example.com"
		case other != n && s.Chance(0.5):
			mistake, wrong.bays = "with a disk of "+other.name, append(wrong.bays, &bay{disk: given.disk})
		default:
			mistake, wrong.bays = "with another cluster's disk", append(wrong.bays, &bay{disk: given.disk})
			label.Server, label.Disk, label.Cluster.Random = n.name, s.Uint64(), s.Uint64()
			files, _ := given.disk.Folder(piecesFolder).Mount(p)
			if identity.Write(files, label) != nil {
				return
			}
		}
		s.Logf("a copy of %s starts %s", n.name, mistake)
		if _, _, err := s.introduce(wrong, p); !errors.Is(err, identity.ErrStranger) {
			s.failf(Identity, "%s started %s, and got %v", n.name, mistake, err)
		}
		s.reach(strangerRefused)
	})
}

// replaceMachine freezes a server, and gives its name and its address to a new machine with empty disks.
// It returns the old one, which still runs once its process is resumed.
func (s *sim) replaceMachine(n *node) (old *node) {
	s.Logf("%s freezes, and a new machine takes its place", n.name)
	old = new(*n)
	old.process.Pause()
	n.predecessor = old
	n.process, n.store, n.pieces, n.coord, n.bays, n.tip = nil, nil, nil, nil, nil, nil
	s.replaceDisk(n, nil)
	n.replacedStep = n.lostStep
	s.addBays(n)
	s.boot(n)
	return old
}

// noteFormer is told of each write as a process acknowledges it. A replaced process may count its own disks until it can know of
// its successor, as long as that loss has yet to be made good. The write has then met only that one fault.
func (s *sim) noteFormer(c *call, id config.ServerID, p *world.Process) {
	n := s.node(id)
	c.former = nil
	if old := n.predecessor; old != nil && old.process == p && n.lostStep == n.replacedStep {
		if n.unregistered != nil || old.coord.Config().Version < n.lostAt && s.hasLost(n) {
			c.former = old
		}
	}
}

// machinesFor returns the machines whose disks may stand for a server in a write. Together they count once.
func (s *sim) machinesFor(c *call, id config.ServerID) []*node {
	if c.former != nil && c.former.id == id {
		return []*node{s.node(id), c.former}
	}
	return []*node{s.node(id)}
}

// wakeLater replaces a server's machine, and has the old one wake up and take writes.
func (s *sim) wakeLater(n *node) {
	if !n.serving() || n.failing || n.rotten || slices.ContainsFunc(s.nodes, s.hasLost) {
		return
	}
	old := s.replaceMachine(n)
	switchOff := s.mend(old.process.Kill)
	s.during(s.Between(0, 2*s.long), func() {
		s.Logf("the old process of %s wakes", n.name)
		old.process.Resume()
		// Until the loss is healed, a write that counts the old disk has only met that one fault.
		if k := world.Pick(s.World, s.keys...); !s.hasLost(n) && s.mayWrite(k) {
			s.writes--
			s.reach(oldProcessWrote)
			s.write(old, s.newWrite(k, false, false), func(bool) {})
		}
		s.during(s.Between(time.Second, 10*time.Second), switchOff)
	})
}

// lineOf returns the network of a server's process. One whose machine has been replaced can still call out,
// but its earlier calls are cut, and the checks do not take its calls for the server's.
func (s *sim) lineOf(n *node, p *world.Process) wire.Network {
	direct := s.net.From(p)
	tapped := tap{s, n, networkFunc(func(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
		direct.Send(address, req, timeout, func(reply *wire.Reply, err error) {
			if n.process != p {
				reply, err = nil, world.ErrReset
			}
			done(reply, err)
		})
	})}
	return networkFunc(func(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
		if n.process == p {
			tapped.Send(address, req, timeout, done)
		} else {
			direct.Send(address, req, timeout, done)
		}
	})
}

type networkFunc func(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error))

func (f networkFunc) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	f(address, req, timeout, done)
}

// whileInPlace cuts the calls that a process was answering when its address went to another machine.
func whileInPlace(n *node, p *world.Process, handle wire.Handler) wire.Handler {
	return func(req *wire.Request) *wire.Reply {
		if n.process == p {
			n.see(req.From)
		}
		reply := handle(req)
		if n.process == p {
			return reply
		}
		return wire.Fail(world.ErrReset)
	}
}
