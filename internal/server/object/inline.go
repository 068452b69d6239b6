package object

import (
	"slices"

	"baton.example/baton/internal/proto/record"
)

// alwaysInline is the size up to which a body takes about as much of the first disk as the rest of its record.
const alwaysInline = 512

// keepsInline reports whether a body goes in its record. Records have only the first disk, so once that is filling up on one of
// the key's owners, small files become blobs like any other.
func (s *Service) keepsInline(k record.Key, size int64) bool {
	// A file of parts is read from a listing of them, which has no inline bodies.
	if size > record.InlineLimit || record.IsPart(k.Name) {
		return size == 0
	}
	cramped := s.Records.Peers.Fleet().Cramped
	if size <= alwaysInline || len(cramped) == 0 {
		return true
	}
	route := s.Config().RouteOf(k)
	return route == nil || !slices.ContainsFunc(cramped, route.Last().Owners.Has)
}
