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
		copies = append(copies, pieces.Memory(n.diskName(i), p, copied.Folder(piecesFolder)))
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

// copies are, for each blob of a file, the servers that a read could get it from.
type copies [][]*node

// survive reports whether every blob is on some server other than one.
func (c copies) survive(destroyed *node) bool {
	return !slices.ContainsFunc(c, func(holders []*node) bool {
		return !slices.ContainsFunc(holders, func(n *node) bool { return n != destroyed })
	})
}

// membersOf returns the servers that a read would ask for a blob. A deleted group has none.
func (s *sim) membersOf(id record.BlobID) []config.ServerID {
	if g := s.config.Group(id.Group()); g != nil {
		return g.Members()
	}
	return nil
}

// mustKeep reports whether a server's piece of a blob counts. In a salvaged group anybody's does, since it is offered to the holders.
func (s *sim) mustKeep(n *node, id record.BlobID) bool {
	g := s.config.Group(id.Group())
	return g != nil && (g.Salvaged || g.HasMember(n.id))
}

// copiesOf counts a part's record like a blob, since nothing else names the part's bytes.
func (s *sim) copiesOf(k record.Key, file *record.Record) (c copies) {
	for at, part := range s.partsOf(k, file) {
		if part == nil {
			c = append(c, nil)
			continue
		}
		if at != k {
			c = append(c, s.ownersWith(at, part))
		}
		for _, b := range part.Blobs {
			var holders []*node
			for _, n := range s.nodes {
				if s.mustKeep(n, b.ID) && !s.clearedToStop(n) && s.hasPiece(n, b.ID) {
					holders = append(holders, n)
				}
			}
			c = append(c, holders)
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
					if held := s.recordOf(st, at); held.Version.Above(latest.Version) {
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
	got := &verifier{value: content, offset: offset}
	_, _ = got.Write(piece.Data)
	return err == nil && !got.wrong && got.offset == offset+b.Size
}

// checkBlobsSynced is checkSynced for the blobs of a put's record.
func (s *sim) checkBlobsSynced(c *call, r *record.Record, began int) {
	var offset int64
	for _, b := range r.Blobs {
		found, excused := 0, 0
		for _, id := range s.membersOf(b.ID) {
			n := s.node(id)
			ok := false
			s.inSyncedPieces(n, func(st *pieces.Store) { ok = readable(st, b, c.content, offset) })
			if ok {
				found++
			} else if n.rotten || max(n.lostStep, n.pieceLoss.step) > began || n.pieceLoss.process == n.process {
				excused = 1
			}
		}
		if found+excused < config.Quorum {
			s.failf(Synced, "%v was acknowledged with blob %v synced on %d servers", writeText{c}, blobText(b.ID), found)
		}
		offset += b.Size
	}
}

// threePieces returns nil if every holder can read each of a file's blobs. That is also how a store finds rot, if its scrubber has not yet.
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
			for _, id := range g.Holders {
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
	return fmt.Sprintf("g%d.e%d.%x", id.Group(), id.Era(), id[8:10])
}
