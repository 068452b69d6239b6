package format1

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/env"
)

// chunkSize is the size of every chunk of an old blob but the last.
const chunkSize = 1 << 20

// Reader reads files that have not been migrated.
type Reader struct {
	Coord *coord.Coordinator
	Blobs *blob.Client
}

// WasUsed reports whether a cluster has routes that began in format 1. If it has none once a server has booted,
// it never will, and no record has OldBlobs.
func WasUsed(cfg *config.Config) bool {
	for route := range cfg.Routes() {
		if route.Upgrade != nil {
			return true
		}
	}
	return false
}

// oldRange is a run of a file's bytes that lies within one chunk.
type oldRange struct {
	wire.FetchOld
	offset int64 // in the file
}

// rangesOf cuts a range of a record's bytes at the ends of its chunks. Format 1 gave a record one blob.
func rangesOf(k record.Key, r *record.Record, offset, length int64) (ranges []oldRange) {
	for end := offset + length; offset < end; {
		from := offset % chunkSize
		to := min(chunkSize, from+end-offset)
		ranges = append(ranges, oldRange{wire.FetchOld{Key: k, Blob: r.OldBlobs[0].ID, Index: uint32(offset / chunkSize), From: from, To: to}, offset})
		offset += to - from
	}
	return ranges
}

func (o *oldRange) check(reply *wire.Reply) error {
	if int64(len(reply.Attachment)) != o.To-o.From {
		return fmt.Errorf("%d bytes came in place of %d", len(reply.Attachment), o.To-o.From)
	}
	return nil
}

// AppendExtents is the object.Layout of a cluster in which format 1 was used.
func (r Reader) AppendExtents(extents []blob.Extent, k record.Key, file *record.Record, offset, length int64) []blob.Extent {
	if len(file.OldBlobs) == 0 {
		return blob.AppendExtents(extents, k, file, offset, length)
	}
	origin, ranges := file.Origin, rangesOf(k, file, offset, length)
	old := &oldFile{Reader: r, key: k, blobs: file.OldBlobs}
	for _, wanted := range ranges {
		wanted.Hold = len(ranges) > 1 || record.IsPart(k.Name)
		extents = append(extents, blob.Extent{
			Fetch: func() blob.Pending { return r.fetch(wanted, origin) },
			Count: func(census *blob.Census) blob.Count { return old.count(census, wanted.FetchOld) },
		})
	}
	return extents
}

// fetch asks the route's old holders. If none has the bytes, the file may have been migrated since its record was read.
func (r Reader) fetch(wanted oldRange, origin record.Ballot) blob.Pending {
	cfg := r.Coord.Config()
	route := cfg.RouteOf(wanted.Key)
	if route == nil {
		return func() ([]byte, error) { return nil, coord.ErrNoSuchBucket }
	}
	wait := race(r.Coord.Peers, cfg.OldHolders(route), wanted)
	return func() ([]byte, error) {
		data, err := wait()
		if err == nil {
			return data, nil
		}
		data, errMigrated := r.fetchMigrated(wanted, origin)
		if errMigrated == nil {
			return data, nil
		}
		if data, errRestored := race(r.Coord.Peers, releasedHolders(cfg, route), wanted)(); errRestored == nil {
			return data, nil
		}
		return nil, errors.Join(err, errMigrated)
	}
}

// releasedHolders returns the old holders that the route has let go of. One that is restored from a backup has its bytes again.
func releasedHolders(cfg *config.Config, route *config.Route) []config.ServerID {
	if route.Upgrade == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(route.Upgrade.Owners), func(id config.ServerID) bool { return cfg.Server(id).HoldsOld })
}

func (r Reader) fetchMigrated(wanted oldRange, origin record.Ballot) ([]byte, error) {
	now, err := r.Coord.Confirmed(wanted.Key, coord.Patience)
	if err != nil {
		return nil, err
	}
	if now.Origin != origin || len(now.Blobs) == 0 {
		return nil, peers.ErrNoHolder
	}
	body, err := r.Blobs.Open(blob.AppendExtents(nil, wanted.Key, &now, wanted.offset, wanted.To-wanted.From), true)
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	_, err = body.SendTo(blob.Into(&data))
	return data.Bytes(), err
}

// race asks the quickest of the holders, and one more whenever one fails or is slow. It sorts holders.
func race(p *peers.Peers, holders []config.ServerID, wanted oldRange) blob.Pending {
	p.RankFor(wire.ReadingBytes, holders, nil)
	answers, mayHave, waiting := env.NewMailbox[peers.Answer](p.Runtime), len(holders), 0
	askNext := func() {
		if len(holders) > 0 {
			p.Fetch(holders[0], wire.Request{FetchOld: &wanted.FetchOld}, answers.Put)
			holders, waiting = holders[1:], waiting+1
		}
	}
	askNext()
	return func() ([]byte, error) {
		problem := wire.ErrTimeout
		for ; waiting > 0; askNext() {
			patience := p.FetchHedge()
			if len(holders) == 0 {
				patience = peers.FetchTimeout
			}
			a, answered := answers.Take(patience)
			if !answered && len(holders) == 0 {
				break
			} else if !answered {
				continue
			}
			waiting--
			if problem = a.Problem(); problem == nil {
				problem = wanted.check(a.Reply)
			}
			if problem == nil {
				return a.Reply.Attachment, nil
			}
			if a.Err == nil && a.Reply.Status == wire.Absent {
				mayHave--
			}
		}
		if mayHave == 0 {
			return nil, peers.ErrAbsent
		}
		return nil, fmt.Errorf("%w: %w", peers.ErrNoHolder, problem)
	}
}
