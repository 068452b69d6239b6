package sim

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/pieces"
)

// inSyncedPieces opens a copy of a server's pieces that has only what is certainly on its disks, in a world of its own,
// and lets look read it. It does not if they are corrupt. A disk that is out of use counts, since it will be back.
func (s *sim) inSyncedPieces(n *node, look func(*pieces.Store)) {
	w := world.New(0)
	defer w.Close()
	p := w.NewProcess(n.name)
	var copies []pieces.Disk
	for i, d := range n.disks() {
		copied := d.Synced(rand.New(rand.NewPCG(0, 0)))
		copied.SetCapacity(roomy)
		copied.SetSyncTime(0)
		copies = append(copies, pieces.WithRing(pieces.Memory(n.diskName(i), p, copied.Folder(piecesFolder)), s.ringFrom(w)))
	}
	err := errors.New("it takes too long")
	p.Do(time.Minute, func() {
		var st *pieces.Store
		st, err = pieces.Open(pieces.Options{
			Runtime: p, Disks: copies,
			Log: quiet(), EraseWithin: func() time.Duration { return time.Hour }, Tuning: pieces.Small(),
		})
		if err == nil {
			for _, g := range st.LostGroups() {
				st.Rehome(g) // it then shows what is left
			}
			look(st)
		}
	})
	if err != nil && !n.rotten {
		s.failf(Restart, "after a power loss the pieces of %s would not open: %v", n.name, errors.Join(err, w.Err()))
	}
}

// blobsOf returns the blobs that a store holds. It may block.
func blobsOf(st *pieces.Store) map[record.BlobID]bool {
	held := map[record.BlobID]bool{}
	for _, g := range st.Groups() {
		entries, _ := st.List(g, record.BlobID{}, math.MaxInt32) // a disk that cannot be read holds nothing
		for _, e := range entries {
			held[e.ID] = true
		}
	}
	return held
}

// hasPiece reports whether a server holds a blob, whether it is up or not.
func (s *sim) hasPiece(n *node, id record.BlobID) bool {
	if n.pieces != nil {
		has, err := n.pieces.Peek(id)
		if err == nil && (has || !slices.ContainsFunc(n.pieces.Disks(), func(d pieces.DiskStatus) bool { return d.Err != nil })) {
			return has
		}
		// A disk is out of use. The next start will bring back what is synced there.
		if n.frozenStep != s.Steps() {
			n.frozenPieces, n.frozenStep = nil, s.Steps()
		}
	}
	if n.frozenPieces == nil {
		n.frozenPieces = map[record.BlobID]bool{}
		s.inSyncedPieces(n, func(st *pieces.Store) { n.frozenPieces = blobsOf(st) })
	}
	return n.frozenPieces[id]
}

// stock is where a read could get one blob of a file from, or the record of one of its parts.
type stock struct {
	whole []*node
	// shards has the servers with each shard, if the blob's group is wide.
	shards [][]*node
	group  *config.Group
}

// copies has a stock for each.
type copies []stock

// survive reports whether every blob can be had without one server.
func (c copies) survive(destroyed *node) bool {
	left := func(servers []*node) bool {
		return slices.ContainsFunc(servers, func(n *node) bool { return n != destroyed })
	}
	return !slices.ContainsFunc(c, func(b stock) bool {
		shards := 0
		for _, servers := range b.shards {
			if left(servers) {
				shards++
			}
		}
		return !left(b.whole) && (b.shards == nil || shards < b.group.Code.K)
	})
}

// stockOf looks for a blob's copy on every server that must keep it, and for a shard on those whose slots call for it.
func (s *sim) stockOf(id record.BlobID) stock {
	b := stock{group: s.config.Group(id.Group())}
	if b.group != nil && b.group.IsWide() {
		b.shards = make([][]*node, len(b.group.Holders))
	}
	for _, n := range s.nodes {
		if !s.mustKeep(n, id) || s.clearedToStop(n) {
			continue
		}
		if s.hasPiece(n, id) {
			b.whole = append(b.whole, n)
		}
		for number := range b.shards {
			if (s.countsAnywhere(b.group.ID) || b.group.SlotsHeld(n.id).Has(number)) && s.hasPiece(n, id.Shard(number)) {
				b.shards[number] = append(b.shards[number], n)
			}
		}
	}
	return b
}

// membersOf returns the servers that a read would ask for a blob. A deleted group has none.
func (s *sim) membersOf(id record.BlobID) []config.ServerID {
	if g := s.config.Group(id.Group()); g != nil {
		return g.Members()
	}
	return nil
}

// mustKeep reports whether a server's piece of a blob counts.
func (s *sim) mustKeep(n *node, id record.BlobID) bool {
	g := s.config.Group(id.Group())
	return g != nil && g.HasMember(n.id) || s.countsAnywhere(id.Group())
}

// countsAnywhere reports whether a group has had more faults than it survives. Anybody's piece then counts, since it is handed back.
func (s *sim) countsAnywhere(id record.GroupID) bool {
	g := s.config.Group(id)
	return g != nil && g.Salvaged || slices.Contains(s.overdrawn, id)
}

// copiesOf counts a part's record like a blob, since nothing else names the part's bytes.
func (s *sim) copiesOf(k record.Key, file *record.Record) (c copies) {
	for at, part := range s.partsOf(k, file) {
		if part == nil {
			c = append(c, stock{})
			continue
		}
		if at != k {
			c = append(c, stock{whole: s.ownersWith(at, part)})
		}
		for _, b := range part.Blobs {
			c = append(c, s.stockOf(b.ID))
		}
	}
	return c
}

// ownersWith returns the owners of a key, in any window, that have a record's value.
func (s *sim) ownersWith(k record.Key, r *record.Record) (owners []*node) {
	for _, id := range config.OwnersOf(s.config.RouteOf(k).Windows) {
		n := s.node(id)
		if st := s.reliable(n); st != nil && s.recordOf(st, k).Origin == r.Origin {
			owners = append(owners, n)
		}
	}
	return owners
}

// partsOf yields the keys and records that name a file's blobs: its own, or its parts'. It yields nil for a part that no owner has,
// or that any owner has deleted.
func (s *sim) partsOf(k record.Key, file *record.Record) iter.Seq2[record.Key, *record.Record] {
	return func(yield func(record.Key, *record.Record) bool) {
		if file.Manifest == nil {
			yield(k, file)
			return
		}
		for _, p := range file.Manifest.Parts {
			at := record.Key{Bucket: k.Bucket, Name: record.Upload{File: k.Name, ID: file.Manifest.Upload}.PartName(p)}
			latest := new(record.Record)
			for _, id := range config.OwnersOf(s.config.RouteOf(k).Windows) {
				if st := s.view(s.node(id)); st != nil {
					if held := s.recordOf(st, at); held.Ballot.Above(latest.Ballot) {
						latest = &held
					}
				}
			}
			if !latest.Live {
				latest = nil
			}
			if !yield(at, latest) {
				return
			}
		}
	}
}

// readable reports whether a store gives the right bytes for a blob that starts at an offset in a put's content. It may block.
func readable(st *pieces.Store, b record.Blob, content history.Value, offset int64) bool {
	piece, err := st.Get(b.ID)
	defer piece.Data.Release()
	got := &verifier{value: content, offset: offset}
	_, _ = got.Write(piece.Data.Bytes())
	return err == nil && !got.wrong && got.offset == offset+b.Size
}

// checkBlobsSynced is checkSynced for the blobs of a put's record.
func (s *sim) checkBlobsSynced(c *call, r *record.Record, began int) {
	var offset int64
	for _, b := range r.Blobs {
		found, excused, g := 0, 0, s.config.Group(b.ID.Group())
		var shards, lostShards config.Slots
		for _, id := range s.membersOf(b.ID) {
			n := s.node(id)
			ok := false
			for _, machine := range s.machinesFor(c, id) {
				s.inSyncedPieces(machine, func(st *pieces.Store) {
					ok = readable(st, b, c.content, offset) || ok
					shards |= shardsIn(st, g, b.ID)
				})
			}
			lost := n.rotten || max(n.lostStep, n.pieceLoss.step) > began || n.pieceLoss.process == n.process
			if ok {
				found++
			} else if lost {
				excused = 1
			}
			if lost {
				lostShards |= g.SlotsHeld(id)
			}
		}
		// A slow writer's record can come after its blob is coded.
		coded := g != nil && g.IsWide() && shards.Count() >= g.Code.K && (shards|lostShards).Count() == len(g.Holders)
		if found+excused < config.Quorum && !coded {
			s.failf(Synced, "%v was acknowledged with blob %v synced on %d servers", writeText{c}, blobText(b.ID), found)
		}
		offset += b.Size
	}
}

// threePieces returns nil if each of a file's blobs is in three copies, or else coded, and every holder can read its piece.
// That is also how a store finds rot, if its scrubber has not yet.
func (s *sim) threePieces(k record.Key, file *record.Record) error {
	content, offset := s.contentOf(s.valueOf(file)), int64(0)
	for at, part := range s.partsOf(k, file) {
		if part == nil || at != k && len(s.ownersWith(at, part)) < config.Copies {
			return errors.New("an owner lacks a part")
		}
		for _, b := range part.Blobs {
			g := s.config.Group(b.ID.Group())
			if g == nil {
				return fmt.Errorf("the group of blob %v has been deleted", blobText(b.ID))
			}
			// Where coding has stopped, a whole stripe may keep only some of its copies: the others went while it was under way.
			lacksCopy := slices.ContainsFunc(g.Holders[:config.Copies], func(id config.ServerID) bool { return !s.hasPiece(s.node(id), b.ID) })
			if g.IsWide() && (s.isCodable(g, b) || lacksCopy) {
				if err := s.wholeStripe(g, b, content, offset); err != nil {
					return err
				}
				offset += b.Size
				continue
			}
			for _, id := range g.CopyHolders() {
				n, ok := s.node(id), false
				if st := n.pieces; st != nil {
					n.process.Do(time.Minute, func() { ok = readable(st, b, content, offset) })
				}
				if !ok {
					return fmt.Errorf("%s cannot read blob %v", n.name, blobText(b.ID))
				}
			}
			offset += b.Size
		}
	}
	return nil
}

func blobText(id record.BlobID) string {
	text := fmt.Sprintf("g%d.e%d.%x", id.Group(), id.Era(), id[8:10])
	if id.IsShard() {
		text += fmt.Sprint("#", id.Kind().Number())
	}
	return text
}
