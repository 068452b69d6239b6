package holder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/memtip"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/pace"
)

const (
	ms = time.Millisecond
	// aWhile is ample for whatever a script has not blocked.
	aWhile = 4 * time.Second
	// slowSync is long enough for an epoch to pass meanwhile, and too short for a disk to count as stalled.
	slowSync = 4 * time.Second

	smallPage  = 8
	smallBatch = 3
)

// rig runs holders on piece stores in a simulated world. It stands in for the controller, which completes and renews
// epochs from the holders' reports, and for the writers.
type rig struct {
	*world.World
	t       *testing.T
	net     *world.Network
	outside *world.Process
	config  *config.Config
	servers []*server
	memory  int64
	// size is how many servers it starts.
	size int
	// format is the cluster's, and page and batch are the holders' options.
	format      format.Level
	page, batch int
	// ahead, if not zero, is how far the stores' files grow ahead of their pieces.
	ahead int64

	// controlling is false while the controller is away.
	controlling bool
	blocks      map[int]requests
	serial      int
	// late, if set, picks out answers that take a second to arrive, and delayed counts them.
	late    func(*wire.Reply) bool
	delayed int
	// sent has every request between servers since forgetSent, and listed counts the ids in the answers to comparisons.
	sent   []*world.Packet
	listed int
	blobs  []*blob
}

// server is one machine, with two disks.
type server struct {
	id    config.ServerID
	name  string
	disks []*disk.Mem
	// absent has the disks that it does not find when it starts.
	absent map[*disk.Mem]bool
	// inventory is kept with its records. wiped says that it has lost those since its last boot.
	inventory keeper
	wiped     bool
	tips      memtip.Tips
	// stale keeps new configs from it.
	stale bool

	process *world.Process
	holder  *Holder // nil while it is down
	reports map[record.GroupID]wire.GroupProgress
	// logged has the lines of all its runs.
	logged strings.Builder
}

// keeper is durable at once.
type keeper struct{ value []byte }

func (k *keeper) Load() ([]byte, error) { return k.value, nil }

func (k *keeper) Save(value []byte) func() error {
	k.value = value
	return func() error { return nil }
}

// blob is what a writer has made, with the acknowledgements that it has had.
type blob struct {
	pieces.Piece
	acks map[config.Epoch][]*server
	dead bool
	// undecided says that the owners of its key cannot tell whether a record names it.
	undecided bool
	// ownersDown says that they do not answer.
	ownersDown bool
}

// judge stands in for the owners of the keys. A record names each blob that has been acknowledged, until it is released.
func (r *rig) judge(held []pieces.Info) (live, dead []record.BlobID, unnamed, final int64) {
	for _, p := range held {
		switch b := r.blobs[slices.IndexFunc(r.blobs, func(b *blob) bool { return b.ID == p.ID.Blob() })]; {
		case b.ownersDown:
		case b.undecided:
			unnamed++
		case b.acknowledged() && !b.dead:
			live = append(live, p.ID)
		default:
			dead = append(dead, p.ID)
		}
	}
	return live, dead, unnamed, 0
}

func (b *blob) acknowledged() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(b.acks)), func(from []*server) bool { return len(from) >= 2 })
}

// requests picks out some of the requests on the network.
type requests func(*world.Packet) bool

func comparisons(p *world.Packet) bool   { return p.Request.Compare != nil }
func announcements(p *world.Packet) bool { return p.Request.Arrived != nil }
func everything(*world.Packet) bool      { return true }

func fetches(p *world.Packet) bool {
	return p.Request.FetchPieces != nil || p.Request.MakeShards != nil
}

func to(s *server, r requests) requests {
	return func(p *world.Packet) bool { return p.To == s.name && r(p) }
}

func from(s *server, r requests) requests {
	return func(p *world.Packet) bool { return p.From == s.name && r(p) }
}

// singly makes each piece a batch, so that small pieces wait for turns as large ones do.
func singly(r *rig) { r.batch = 1 }

// fullSize gives pages and batches their default sizes.
func fullSize(r *rig) { r.page, r.batch = 0, 0 }

// varied lets the seed choose the size of batches, and now and then the last release's format.
func varied(r *rig) {
	r.batch = world.Pick(r.World, 1, smallBatch, 0)
	r.format = world.Pick(r.World, format.OldestPeer, format.Newest, format.Newest, format.Newest)
}

// newRig starts nine servers. The first three hold group 1.
func newRig(t *testing.T, tune ...func(*rig)) (r *rig, a, b, c *server) {
	r = seededRig(t, 1, tune...)
	return r, r.servers[0], r.servers[1], r.servers[2]
}

func seededRig(t *testing.T, seed uint64, tune ...func(*rig)) *rig {
	w := world.New(seed)
	t.Cleanup(w.Close)
	r := &rig{
		World: w, t: t, net: world.NewNetwork(w), outside: w.NewProcess("outside"),
		config: &config.Config{}, controlling: true, blocks: map[int]requests{}, size: 9,
		format: format.Newest, page: smallPage, batch: smallBatch,
	}
	for _, f := range tune {
		f(r)
	}
	r.net.Meddle = r.meddle
	r.change(config.Delta{Format: r.format})
	for i := range r.size {
		s := &server{id: config.ServerID(i + 1), name: fmt.Sprint("s", i+1)}
		r.servers = append(r.servers, s)
		r.wipe(s)
		r.boot(s)
	}
	r.createGroup(r.servers[:3]...)
	r.control()
	r.wait(time.Second)
	t.Cleanup(r.checkBuffers)
	return r
}

// checkBuffers ends every script. Work that is still being tried holds buffers only now and then.
func (r *rig) checkBuffers() {
	for _, s := range r.servers {
		released := func() bool { return r.t.Failed() || s.holder == nil || s.process.Buffers().Leaks() == nil }
		if !released() && !r.RunUntil(2*time.Minute, released) {
			r.t.Errorf("%s: %v", s.name, s.process.Buffers().Leaks())
		}
	}
}

func (r *rig) meddle(p *world.Packet) {
	if p.Reply != nil {
		if r.late != nil && r.late(p.Reply) {
			p.Delay, r.delayed = time.Second, r.delayed+1
		}
		if p.Reply.Arrivals != nil {
			r.listed += len(p.Reply.Arrivals.Blobs)
		}
		return
	}
	if p.From != r.outside.Name {
		r.sent = append(r.sent, p)
	}
	for blocked := range maps.Values(r.blocks) {
		p.Reset = p.Reset || blocked(p)
	}
}

// block resets the connection of each such request, until it is lifted.
func (r *rig) block(which requests) (lift func()) {
	r.serial++
	id := r.serial
	r.blocks[id] = which
	return func() { delete(r.blocks, id) }
}

func (r *rig) forgetSent() { r.sent, r.listed = nil, 0 }

// count takes a batch for as many requests as it has pieces.
func (r *rig) count(which requests) (n int) {
	for _, p := range r.sent {
		switch req := p.Request; {
		case !which(p):
		case req.PutShards != nil:
			n += len(req.PutShards.Shards)
		case req.FetchPieces != nil:
			n += len(req.FetchPieces.IDs)
		case req.MakeShards != nil:
			n += len(req.MakeShards.Blobs)
		default:
			n++
		}
	}
	return n
}

func (r *rig) messages(which requests) int {
	return len(slices.DeleteFunc(slices.Clone(r.sent), func(p *world.Packet) bool { return !which(p) }))
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err = errors.Join(err, r.Err()); err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) wait(d time.Duration) {
	r.t.Helper()
	r.Run(d)
	r.must(nil)
}

func (r *rig) within(limit time.Duration, what string, reached func() bool) {
	r.t.Helper()
	if !r.RunUntil(limit, reached) {
		r.must(fmt.Errorf("stuck: %s took more than %v", what, limit))
	}
}

func (r *rig) change(d config.Delta) {
	next, _, err := r.config.Apply(d.Encode())
	if err != nil {
		r.Fail(err)
		return
	}
	r.config = next
	for _, s := range r.servers {
		r.inform(s)
	}
}

func (r *rig) inform(s *server) {
	if s.holder != nil && !s.stale && s.holder.Peers.Feed.Current() != r.config {
		s.holder.Peers.Feed.Publish(r.config, nil)
		s.holder.ConfigChanged()
	}
}

// control does the controller's part, every 20 ms.
func (r *rig) control() {
	r.After(20*ms, r.control)
	for _, s := range r.servers {
		if s.holder != nil {
			r.inform(s)
			for _, p := range s.holder.Progress(false) {
				s.reports[p.Group] = p
			}
		}
	}
	for g := range r.config.Groups() {
		lost := func(id config.ServerID) bool {
			epoch := r.server(id).reports[g.ID].Lost
			return epoch >= g.Epoch || epoch >= g.Complete && !slices.Contains(g.Wiped, id)
		}
		healed := slices.IndexFunc(g.Wiped, func(id config.ServerID) bool { return r.server(id).reports[g.ID].Whole })
		unfinished := func(id config.ServerID) bool { return r.server(id).reports[g.ID].Finished != g.Epoch }
		switch {
		case !r.controlling:
		case slices.ContainsFunc(g.Members(), lost):
			loser := g.Members()[slices.IndexFunc(g.Members(), lost)]
			r.change(config.Delta{LostDisks: []config.GroupMember{{Group: g.ID, Server: loser}}})
		case !g.IsComplete() && !slices.ContainsFunc(g.Holders, unfinished) && (g.Survives(g.Faults()) || g.Waived):
			r.change(config.Delta{CompleteGroups: []config.GroupEpoch{{Group: g.ID, Epoch: g.Epoch}}})
		case healed >= 0:
			r.change(config.Delta{HealMembers: []config.GroupMember{{Group: g.ID, Server: g.Wiped[healed]}}})
		}
	}
}

func (r *rig) server(id config.ServerID) *server { return r.servers[id-1] }
func (r *rig) group() *config.Group              { return r.config.Group(1) }

func (r *rig) createGroup(holders ...*server) record.GroupID {
	var ids []config.ServerID
	for _, s := range holders {
		ids = append(ids, s.id)
	}
	r.change(config.Delta{CreateGroups: []config.NewGroup{{Holders: ids}}})
	return r.config.LastGroup
}

// move gives group 1's slots, from the first on, to other servers. A nil leaves a slot as it is.
func (r *rig) move(heirs ...*server) {
	var d config.Delta
	for slot, s := range heirs {
		if s != nil {
			d.MoveSlots = append(d.MoveSlots, config.SlotMove{Group: 1, Slot: slot, To: s.id})
		}
	}
	r.change(d)
}

// replace destroys a holder of group 1, and gives up on it.
func (r *rig) replace(old, heir *server) {
	r.wipe(old)
	slot := slices.Index(r.group().Holders, old.id)
	r.change(config.Delta{
		MoveSlots:     []config.SlotMove{{Group: 1, Slot: slot, To: heir.id}},
		GiveUpMembers: []config.GroupMember{{Group: 1, Server: old.id}},
	})
}

func (r *rig) awaitComplete() {
	r.t.Helper()
	r.within(time.Minute, "completing", func() bool {
		return !slices.ContainsFunc(slices.Collect(r.config.Groups()), func(g *config.Group) bool { return !g.IsComplete() })
	})
}

func (r *rig) kill(s *server) {
	s.holder = nil
	if s.process != nil {
		s.process.Kill()
	}
}

func (r *rig) cutPower(s *server) {
	r.kill(s)
	for _, d := range s.disks {
		d.PowerLoss()
	}
	s.tips = memtip.Tips{}
}

func (r *rig) wipe(s *server) {
	r.kill(s)
	s.disks = []*disk.Mem{disk.NewMem(r.Rand), disk.NewMem(r.Rand)}
	s.absent, s.inventory, s.wiped = map[*disk.Mem]bool{}, keeper{}, s.process != nil
}

func (r *rig) boot(s *server) {
	r.t.Helper()
	r.kill(s)
	p, log := r.NewProcess(s.name), slog.New(slog.NewTextHandler(&s.logged, nil))
	o := pieces.Options{Runtime: p, Log: log, Tuning: pieces.Small(), EraseWithin: func() time.Duration { return time.Hour }}
	o.TipOf = s.tips.Of
	o.Tuning.Ahead = cmp.Or(r.ahead, o.Tuning.Ahead)
	for i, d := range s.disks {
		if s.absent[d] {
			o.Disks = append(o.Disks, pieces.Absent(fmt.Sprint(i)))
		} else {
			o.Disks = append(o.Disks, pieces.Memory(fmt.Sprint(i), p, d))
		}
	}
	var store *pieces.Store
	err := errors.New("the store takes too long to open")
	p.Do(time.Minute, func() { store, err = pieces.Open(o) })
	r.must(err)

	r.change(config.Delta{Boots: []config.Boot{{Name: s.name, Address: s.name, Weight: 1, Intact: !s.wiped}}})
	s.wiped = false
	updates := feed.New(p, r.config)
	var h *Holder
	calls := peers.New(peers.Options{
		Local:   func(req *wire.Request) *wire.Reply { return h.Handle(req) },
		Runtime: p, Network: r.net.From(p), Feed: updates, Newest: updates, Self: s.id, Pacer: pace.New(p),
		Head: func() record.Position { return record.Position{} }, Behind: func(config.Version, config.ServerID) {},
	})
	h, err = Open(Options{
		Runtime: p, Tasks: env.NewGroup(p), Peers: calls, Pieces: store, Log: log,
		Page: r.page, Batch: r.batch, Memory: r.memory,
		Progressed: func() {}, Diskless: func(error) { r.kill(s) }, Inventory: &s.inventory, Judge: r.judge,
	})
	r.must(err)
	s.process, s.holder, s.reports = p, h, map[record.GroupID]wire.GroupProgress{}
	r.net.Listen(p, func(req *wire.Request) *wire.Reply {
		reply := h.Handle(req)
		reply.From = calls.Sender()
		return reply
	})
	h.Start()
}

// diskOf returns the disk on which a server keeps group 1.
func (r *rig) diskOf(s *server) *disk.Mem {
	info, _ := s.holder.Pieces.Group(1) // one that is not held would go to the first, unless that has failed
	name := info.Disk
	disks := s.holder.Pieces.Disks()
	if name == "" {
		name = disks[max(slices.IndexFunc(disks, func(d pieces.DiskStatus) bool { return d.Err == nil }), 0)].Name
	}
	return s.disks[name[0]-'0']
}

func (r *rig) setSyncTime(d time.Duration, servers ...*server) {
	for _, s := range servers {
		for _, m := range s.disks {
			m.SetSyncTime(d)
		}
	}
}

// call returns a Failed reply if the network gives none.
func (r *rig) call(s *server, req wire.Request) (reply *wire.Reply) {
	r.t.Helper()
	r.outside.Do(time.Hour, func() {
		var err error
		if reply, err = wire.Call(r.outside, r.net.From(r.outside), s.name, &req, time.Minute); err != nil {
			reply = wire.Fail(err)
		}
	})
	r.must(nil)
	return reply
}

func (r *rig) expect(want wire.Status, s *server, req wire.Request) *wire.Reply {
	r.t.Helper()
	reply := r.call(s, req)
	if reply.Status != want {
		r.t.Fatalf("%s answered %v (%s), want %v", s.name, reply.Status, reply.Problem, want)
	}
	return reply
}

func (r *rig) newBlob(g record.GroupID, size int) *blob {
	id := record.NewBlobID(g, r.config.Era(), r.Uint64())
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(r.Uint64())
	}
	key := record.Key{Bucket: 1, Name: fmt.Sprint("file-", len(r.blobs))}
	b := &blob{Piece: pieces.Piece{ID: id, Key: key, Sums: record.SumBlob(id, data), Data: buffer.Of(data)}, acks: map[config.Epoch][]*server{}}
	r.blobs = append(r.blobs, b)
	return b
}

func (b *blob) under(epoch config.Epoch) wire.Request {
	return wire.Request{PutCopy: &wire.PutCopy{Blob: b.ID, Epoch: epoch, Key: b.Key, Sums: b.Sums}, Payload: b.Data}
}

// send sends copies and does not wait for the answers.
func (r *rig) send(b *blob, epoch config.Epoch, holders ...*server) {
	for _, s := range holders {
		r.net.From(r.outside).Send(s.name, new(b.under(epoch)), time.Minute, func(reply *wire.Reply, err error) {
			if err == nil && reply.Status == wire.OK {
				b.acks[epoch] = append(b.acks[epoch], s)
			}
		})
	}
}

// put has some holders acknowledge a new blob of group 1.
func (r *rig) put(holders ...*server) *blob {
	r.t.Helper()
	return r.putIn(1, holders...)
}

func (r *rig) putIn(g record.GroupID, holders ...*server) *blob {
	r.t.Helper()
	b, epoch := r.newBlob(g, 3000), r.config.Group(g).Epoch
	r.send(b, epoch, holders...)
	r.within(aWhile, "a put", func() bool { return len(b.acks[epoch]) == len(holders) })
	return b
}

func (r *rig) fill(count int, holders ...*server) {
	r.t.Helper()
	for range count {
		r.put(holders...)
	}
}

// has reads the piece from the server's store.
func (r *rig) has(s *server, b *blob) (has bool) {
	if s.holder == nil {
		return false
	}
	store := s.holder.Pieces
	s.process.Do(time.Minute, func() {
		p, err := store.Get(b.ID)
		has = err == nil && p.Key == b.Key && bytes.Equal(p.Data.Bytes(), b.Data.Bytes())
		p.Data.Release()
	})
	return has
}

func (r *rig) copies(b *blob, on []config.ServerID) (n int) {
	for _, id := range on {
		if r.has(r.server(id), b) {
			n++
		}
	}
	return n
}

// checkCopies fails unless so many of its group's holders have each acknowledged blob.
func (r *rig) checkCopies(least int) {
	r.t.Helper()
	for _, b := range r.blobs {
		g := r.config.Group(b.ID.Group())
		if n := r.copies(b, g.Holders); n < least && b.acknowledged() && !b.dead {
			r.t.Fatalf("copies: %s is on %d of the holders of %+v", b.Key.Name, n, *g)
		}
	}
}

// finish lets the latest epoch complete, and then does as an operator may: it destroys the servers that are no members.
// Every holder must have every blob.
func (r *rig) finish() {
	r.t.Helper()
	r.awaitComplete()
	r.destroyOthers()
	r.wait(aWhile)
	r.checkCopies(config.Copies)
}

func (r *rig) destroyOthers() {
	for _, s := range r.servers {
		if !slices.ContainsFunc(slices.Collect(r.config.Groups()), func(g *config.Group) bool { return g.HasMember(s.id) }) {
			r.wipe(s)
		}
	}
}

// rot flips a bit in a server's copy of a blob, behind the store's back.
func (r *rig) rot(s *server, b *blob) {
	r.t.Helper()
	if !r.diskOf(s).RotIn(b.Data.Bytes()[:32]) {
		r.t.Fatalf("%s has no copy to damage", s.name)
	}
}
