package server

import (
	"fmt"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/identity"
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/env"
)

// Format 2 left only a server's name on a further disk, and another cluster may have a server of that name. The sweep would find all
// its blobs dead. But a blob's id is random, so another member that has one of the same blobs shows the disk to be this cluster's.

const (
	// The oldest sampledPieces of each of up to sampledGroups stand for a disk.
	sampledPieces = 16
	sampledGroups = 32
)

// checkOldDisks fails with identity.ErrStranger, or with another error while too few members answer.
func (s *Server) checkOldDisks(folders []identity.Folder, cfg *config.Config) error {
	for i, d := range s.Pieces.Disks() {
		path := pieces.FolderIn(d.Name)
		isOld := slices.ContainsFunc(folders, func(f identity.Folder) bool { return f.Path == path && f.OldOwner() != "" })
		if i == 0 || !isOld {
			continue // the records speak for the first
		}
		sample, err := s.Pieces.Sample(i, sampledGroups, sampledPieces)
		if err != nil {
			return err
		}
		switch shared, denied, silent := s.askAbout(sample, cfg); {
		case shared || denied == 0 && silent == 0:
		case silent == 0 || denied >= sampledPieces:
			return identity.Stranger(path, "holds pieces of an earlier release that no other server of this cluster has (empty it if they are all of deleted files)")
		default:
			return fmt.Errorf("no server that could tell whether %s is this cluster's has answered yet", path)
		}
	}
	return nil
}

// askAbout reports whether another member has one of some blobs. Otherwise it counts those that all have denied, and the rest.
func (s *Server) askAbout(blobs []record.BlobID, cfg *config.Config) (shared bool, denied, silent int) {
	questions := map[*config.Server][]record.BlobID{}
	for _, id := range blobs {
		if g := cfg.Group(id.Group()); g != nil {
			for _, member := range g.Members() {
				if other := cfg.Server(member); other.Name != s.Name {
					questions[other] = append(questions[other], id, id.Shard(0), id.Shard(1))
				}
			}
		}
	}
	type answer struct {
		from  *config.Server
		reply *wire.Reply
	}
	answers, open := env.NewMailbox[answer](s.Runtime), map[record.BlobID]bool{}
	for _, other := range slices.SortedFunc(maps.Keys(questions), func(a, b *config.Server) int { return int(a.ID) - int(b.ID) }) {
		req := &wire.Request{To: other.ID, HasPieces: &wire.HasPieces{Blobs: questions[other]}}
		s.Network.Send(other.Address, req, controlAttempt, func(r *wire.Reply, _ error) { answers.Put(answer{other, r}) })
	}
	for range questions {
		a, _ := answers.Take(env.Forever)
		answered := a.reply != nil && len(a.reply.Has) == len(questions[a.from])
		shared = shared || answered && slices.Contains(a.reply.Has, true)
		for _, id := range questions[a.from] {
			open[id.Blob()] = open[id.Blob()] || !answered
		}
	}
	for _, id := range blobs {
		if open[id] {
			silent++
		} else {
			denied++
		}
	}
	return shared, denied, silent
}

// hasPiecesAtStart answers that question before the boot, since servers that are upgraded together all ask it.
func (s *Server) hasPiecesAtStart(q *wire.HasPieces) *wire.Reply {
	reply := &wire.Reply{Has: make([]bool, len(q.Blobs))}
	for i, id := range q.Blobs {
		var err error
		if reply.Has[i], err = s.Pieces.Has(id); err != nil {
			return wire.Fail(err)
		}
	}
	return reply
}
