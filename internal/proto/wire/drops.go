package wire

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// Drops returns one request for each member of the groups of some dead blobs (rule B4). Every member must hear of a blob,
// or repair would bring it back. A deleted group has none: its former holders drop all that they have of it.
func Drops(cfg *config.Config, dead []record.BlobID) map[config.ServerID]Request {
	requests := map[config.ServerID]Request{}
	for _, id := range dead {
		g := cfg.Group(id.Group())
		if g == nil {
			continue
		}
		for _, member := range g.Members() {
			if requests[member].Drop == nil {
				requests[member] = Request{Drop: &Drop{}}
			}
			drop := requests[member].Drop
			drop.Blobs = append(drop.Blobs, id)
		}
	}
	return requests
}
