package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server"
	"baton.example/baton/internal/server/changes"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/server/lifecycle"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/store/records"
)

// respawn is how soon a server that has stopped by itself is started again.
const respawn = 300 * ms

// piecesFolder is where a disk has its pieces. The records are in folder 0.
const piecesFolder = 1

// node is one storage machine.
type node struct {
	expired *lifecycle.Totals // of its last process

	id      config.ServerID
	name    string
	skew    time.Duration
	disk    *disk.Mem // the first, which has the records
	size    int64     // of that disk
	bays    []*bay
	failing bool // a sync has been set to fail, and has not yet stopped the server
	// hadFailure says that some disk may still have such a sync to come, or be out of use after one, whatever became of the first disk.
	hadFailure bool
	backups    []*disk.Mem
	losses
	tip *tip

	// These belong to one run of the server. store, pieces and coord are nil until it has come that far.
	process    *world.Process
	store      *records.Store
	pieces     *pieces.Store
	coord      *session
	changes    *changes.Service
	server     *server.Server
	leave      func()
	awaitReady func()
	// seen is the furthest that each other server is known to have come, from the messages that reached this one.
	seen map[config.ServerID]wire.Sender

	// shown is the end of the log that the server last showed. frozen is its disk while the store is closed.
	shown        record.Position
	frozen       *records.Store
	frozenPieces map[record.BlobID]bool
	frozenStep   int // when frozenPieces was read, if the server is up
	// scanned is the highest floor under which it has scanned for each key, since it got this disk.
	scanned map[record.Key]record.WindowNum
	fences  map[record.Key]fence
	// requests counts those that are under way in its present process.
	requests int
	// unplugged undoes the silence of a machine without power.
	unplugged func()
	// refused is set by a script that gives the server a stranger's disk.
	refused func(error)
}

func (n *node) up() bool      { return !n.process.Dead() }
func (n *node) serving() bool { return n.coord != nil }

// forgetShown stops holding the server to what it has shown, since its disk has gone back.
func (n *node) forgetShown() {
	n.shown, n.scanned, n.fences = record.Position{}, map[record.Key]record.WindowNum{}, map[record.Key]fence{}
}

func (s *sim) node(id config.ServerID) *node { return s.nodes[id-1] }

// nodeNamed returns nil for a host that is not a server.
func (s *sim) nodeNamed(name string) *node {
	if i := slices.IndexFunc(s.nodes, func(n *node) bool { return n.name == name }); i >= 0 {
		return s.nodes[i]
	}
	return nil
}

// startNodes boots the servers one by one, so that server n has the id n.
func (s *sim) startNodes() {
	for range s.servers {
		s.addNode()
	}
}

func (s *sim) addNode() {
	id := len(s.nodes) + 1
	n := &node{id: config.ServerID(id), name: fmt.Sprint("s", id), skew: s.Between(0, s.skew) - s.skew/2, size: cmp.Or(s.diskSize, roomy)}
	s.nodes = append(s.nodes, n)
	s.insertDisk(n, disk.NewMem(s.Rand))
	s.addBays(n)
	s.boot(n)
	s.await("the first boot", 5*time.Second, n.serving)
}

func (s *sim) insertDisk(n *node, d *disk.Mem) {
	n.forgetShown()
	s.connect(n, d)
}

func (s *sim) connect(n *node, d *disk.Mem) {
	n.disk, n.frozen, n.frozenPieces, n.failing = d, nil, nil, false
	s.wire(n, d, n.size)
}

// boot starts a server that is down.
func (s *sim) boot(n *node) {
	if n.process != nil && n.up() {
		return
	}
	if n.unplugged != nil {
		n.unplugged()
	}
	s.Logf("%s starts", n.name)
	p := s.NewProcess(n.name)
	n.process, p.Skew, n.seen = p, n.skew, map[config.ServerID]wire.Sender{}
	n.tip, n.requests = n.tip.handOn(), 0
	p.Go(func() {
		self, folders, err := s.introduce(n, p)
		if err != nil {
			s.exit(n, err)
		}
		s.openStore(n)
		if err := server.CheckStored(self, n.store, folders); err != nil {
			s.exit(n, err)
		}
		erasure := &server.Erasure{}
		s.openPieces(n, erasure)
		var endpoint string
		if s.hasGateway {
			endpoint = n.name
		}
		srv := server.New(server.Options{
			Pieces: n.pieces, Tip: n.tip, Diskless: func(err error) { s.exit(n, err) },
			Runtime: p, Network: s.lineOf(n, p), Store: n.store, Log: s.logger(n.name), ScanPage: s.scanPage, CacheBytes: s.cacheBytes,
			Name: n.name, Zone: fmt.Sprint("z", int(n.id)%s.zones), Address: n.name, Endpoint: endpoint, Controls: s.memberNames(),
			PushBytes: pushBytes,
		})
		erasure.Follow(srv)
		s.net.Listen(p, func(req *wire.Request) *wire.Reply { return s.guardFences(n, req, whileInPlace(n, p, srv.Handle)) })
		if err := srv.Boot(); err != nil {
			s.exit(n, err)
		}
		n.changes, n.server = srv.Changes(), srv
		n.coord, n.leave = &session{Service: srv.Objects(), Multipart: srv.Uploads()}, srv.Leave
		n.expired = &srv.Expired
		n.awaitReady = srv.AwaitReady
		if s.ownClocks {
			n.coord.Records.Now = p.Now
		}
	})
}

// openStore does as the server's command does: it sets a corrupt disk aside, and exits on any other error.
func (s *sim) openStore(n *node) {
	for n.store == nil {
		fs, index := n.disk.Mount(n.process)
		st, err := openRecords(records.Options{
			Runtime: n.process, Disk: fs, Index: index, Log: s.logger(n.name), Tuning: s.tuning,
			Fatal: func(err error) { s.exit(n, err) },
		}, s.ringFrom(s.World))
		switch {
		case errors.Is(err, records.ErrCorrupt) && n.rotten:
			s.reach(corruptDiskSetAside)
			s.replaceDisk(n, nil)
		case err != nil:
			s.exit(n, err)
		default:
			if n.shown != (record.Position{}) && !st.Continues(n.shown) {
				s.wentBack(n)
			}
			if l := n.unregistered; l != nil {
				l.runs = append(l.runs, st.Head().Run)
			}
			n.store, n.frozen = st, nil
		}
	}
}

// openPieces opens the piece store, in another folder of each disk. Like the real one, it fills up before the records do.
func (s *sim) openPieces(n *node, erasure *server.Erasure) {
	tuning := pieces.Small()
	tuning.Reserve = s.tuning.Reserve * 3 / 2
	st, err := pieces.Open(pieces.Options{
		Runtime: n.process, Disks: n.mountPieces(s.ringFrom(s.World)), TipOf: cmp.Or(n.tip, &tip{}).pieces.Of,
		Log: s.logger(n.name), EraseWithin: erasure.Within, Tuning: tuning,
	})
	if err != nil {
		s.exit(n, err)
	}
	n.pieces = st
}

// exit is a server's own decision to stop. Only a failing disk excuses it, or one too full to open. It does not return.
func (s *sim) exit(n *node, err error) {
	if n.refused != nil && errors.Is(err, identity.ErrStranger) {
		n.refused(err)
		s.kill(n)
	}
	tooFull := n.pieces == nil && errors.Is(err, disk.ErrNoSpace)
	failedSync := errors.Is(err, disk.ErrIO) || n.failing && errors.Is(err, pieces.ErrDiskFailed) && strings.Contains(err.Error(), disk.ErrIO.Error())
	if !failedSync && !tooFull && (!n.rotten || !errors.Is(err, records.ErrCorrupt)) {
		s.failf(Restart, "%s stopped for no fault of its disk: %v", n.name, err)
	}
	s.Logf("%s exits: %v", n.name, err)
	s.reach(diskErrorStoppedServer)
	n.failing = n.failing && !failedSync
	s.After(respawn, func() { s.boot(n) })
	s.kill(n)
}

// kill ends the server's process. What it wrote stays in the page cache.
func (s *sim) kill(n *node) {
	if !n.up() {
		return
	}
	s.Logf("%s is killed", n.name)
	if n.store != nil {
		n.shown = n.store.Head()
	}
	n.store, n.pieces, n.coord, n.frozen, n.frozenPieces = nil, nil, nil, nil, nil
	for _, d := range n.disks() {
		d.Kill()
	}
	n.process.Kill()
}

// cutPower also loses unsynced writes, and leaves the server's connections hanging.
func (s *sim) cutPower(n *node) {
	s.Logf("%s loses power", n.name)
	s.reach(powerLoss)
	if n.unplugged != nil {
		n.unplugged()
	}
	n.unplugged = s.isolate(n.name, true, true)
	s.kill(n)
	for _, d := range n.disks() {
		d.PowerLoss()
	}
	n.tip = nil
	n.frozen, n.frozenPieces, s.changed = nil, nil, true
}

// synced opens a copy of what is certainly on the disk, in a world of its own, as a boot after a power loss would.
// The store can still be read once that world has ended. It is nil if the disk is corrupt.
func (s *sim) synced(n *node, d *disk.Mem) (st *records.Store) {
	w := world.New(0)
	defer w.Close()
	copied, p := d.Synced(rand.New(rand.NewPCG(0, 0))), w.NewProcess(n.name)
	copied.SetCapacity(roomy)
	copied.SetSyncTime(0) // the original may be stalled, which says nothing of what is on it
	fs, index := copied.Mount(p)
	err := errors.New("it takes too long")
	p.Do(time.Minute, func() {
		st, err = openRecords(records.Options{
			Runtime: p, Disk: fs, Index: index, Log: quiet(), Tuning: s.tuning,
			Fatal: func(fatal error) { err = fatal; p.Kill() },
		}, s.ringFrom(w))
	})
	if err != nil && !n.rotten {
		s.failf(Restart, "after a power loss the disk of %s would not open: %v", n.name, errors.Join(err, w.Err()))
	}
	return st
}

// view returns what the server holds, whether it is up or not. It is nil if that cannot be known.
func (s *sim) view(n *node) *records.Store {
	switch {
	case n.store != nil:
		return n.store
	case n.rotten:
		return nil
	case n.frozen == nil:
		n.frozen = s.synced(n, n.disk)
	}
	return n.frozen
}
