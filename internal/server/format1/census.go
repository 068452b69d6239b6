package format1

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
)

// oldFile counts the copies of a record's old chunks. Migration is what repairs them.
type oldFile struct {
	Reader
	key   record.Key
	blobs []record.Blob
	// whole is how many holders have every chunk, once that has been asked.
	whole int
	asked bool
}

// count is a census of one chunk. Old bytes never move, so it needs no epoch.
func (f *oldFile) count(census *blob.Census, chunk wire.FetchOld) blob.Count {
	cfg := f.Coord.Config()
	route := cfg.RouteOf(f.key)
	if route == nil {
		return blob.Count{}
	}
	holders := cfg.OldHolders(route)
	ask := func(req wire.Request) []*wire.Reply {
		return census.Gather(holders, callTimeout, func(config.ServerID) wire.Request { return req })
	}
	if !census.Read && !f.asked {
		f.asked = true
		for _, reply := range ask(wire.Request{Locate: &wire.Locate{Key: f.key, Blobs: f.blobs}}) {
			if reply != nil && reply.Locate != nil && reply.Locate.HasBlobs {
				f.whole++
			}
		}
	}
	if f.whole >= config.Copies {
		return blob.Count{Copies: f.whole}
	}
	var count blob.Count
	absent := 0
	chunk.To, chunk.Hold = chunk.From, false // the holder checks the whole chunk, and sends none of it
	for _, reply := range ask(wire.Request{FetchOld: &chunk}) {
		switch {
		case reply == nil:
		case reply.Status == wire.OK:
			count.Copies++
		case reply.Status == wire.Absent:
			absent++
		}
	}
	if !count.Short() {
		return count
	}
	for _, reply := range census.Gather(releasedHolders(cfg, route), callTimeout, func(config.ServerID) wire.Request { return wire.Request{FetchOld: &chunk} }) {
		if reply != nil && reply.Status == wire.OK {
			count.Copies++
		}
	}
	// A part can be migrated while its file's record stays the same, so the caller's second read would not show it.
	now, err := f.Coord.Confirmed(f.key, callTimeout)
	if err == nil && len(now.OldBlobs) == 0 && now.Live {
		return blob.Count{Copies: config.Copies}
	}
	count.Nowhere = err == nil && absent == len(holders) && count.Copies == 0
	return count
}
