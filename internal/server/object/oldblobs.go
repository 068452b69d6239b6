package object

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
)

// appendOldExtents is blob.AppendExtents for a record from format 1, whose bytes are in chunks on its route's owners.
func (s *Service) appendOldExtents(extents []blob.Extent, k record.Key, r *record.Record, offset, length int64) []blob.Extent {
	for length > 0 {
		piece := peers.WholeChunk(k, r.OldBlobs[0], uint32(offset/record.ChunkSize))
		piece.From = offset % record.ChunkSize
		piece.To = min(piece.To, piece.From+length)
		extents = append(extents, blob.Extent{Fetch: func() blob.Pending { return s.fetchOld(piece, r.Stamp) }})
		offset, length = offset+piece.To-piece.From, length-(piece.To-piece.From)
	}
	return extents
}

func (s *Service) fetchOld(piece peers.Piece, stamp record.WindowNum) blob.Pending {
	route := s.Config().RouteOf(piece.Key)
	if route == nil {
		return func() ([]byte, error) { return nil, coord.ErrNoSuchBucket }
	}
	download := s.Peers.Download(piece, config.OwnersOf(route.Windows), route.Keepers(stamp))
	return func() ([]byte, error) {
		data, _, err := download.Wait()
		return data, err
	}
}
