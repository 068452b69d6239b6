package blob

import (
	"fmt"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/peers"
	"baton.example/baton/internal/sys/buffer"
)

// Extent is the bytes [From, To) of a blob.
type Extent struct {
	Blob     record.Blob
	From, To int64
	// Written is about when the blob was, or zero. It is only a hint to whether it has been coded.
	Written config.Time
	// Cache says that the blob is worth keeping in memory, under Place.
	Cache bool
	Place Place
	// Fetch and Count are set for bytes that are in no group. The one starts to read them, and the other finds their copies.
	Fetch func() Pending
	Count func(*Census) Count
}

// arrival is an extent that has been asked for. Its user calls one of the two methods, once.
type arrival interface {
	Wait() (buffer.List, error)
	Abandon()
}

// arrived is an arrival whose outcome is known.
type arrived struct {
	data buffer.List
	err  error
}

func (a arrived) Wait() (buffer.List, error) { return a.data, a.err }
func (a arrived) Abandon()                   { a.data.Release() }

// Pending waits for bytes that have been asked for, and that are in no pool.
type Pending func() ([]byte, error)

// Wait calls the function.
func (p Pending) Wait() (buffer.List, error) {
	data, err := p()
	return buffer.List{buffer.Of(data)}, err
}

// Abandon does nothing.
func (Pending) Abandon() {}

// cachedFileBytes is the size of the largest file that is cached. Larger ones are streamed once, as a rule.
const cachedFileBytes = 4 * record.MaxBlobSize

// AppendExtents appends the extents that make up a range of a record's blobs.
func AppendExtents(extents []Extent, k record.Key, r *record.Record, offset, length int64) []Extent {
	for i, b := range r.Blobs {
		if n := min(length, b.Size-offset); n > 0 {
			extents = append(extents, Extent{
				Blob: b, From: offset, To: offset + n, Written: config.Time(r.Origin.Date()),
				Cache: r.Size <= cachedFileBytes, Place: placeOf(k, i, b.Size),
			})
			length -= n
		}
		offset = max(offset-b.Size, 0)
	}
	return extents
}

// fetch starts to read an extent from the members of its group (rule B3).
func (c *Client) fetch(e Extent) arrival {
	if e.Fetch != nil {
		return e.Fetch()
	}
	if data := c.cache.get(e); data != nil {
		return arrived{data: data}
	}
	// A blob is made under a config that has its group, and its era is that config's version.
	cfg, _ := c.Feed.Await(config.Version(e.Blob.ID.Era()), configWait)
	g := cfg.Group(e.Blob.ID.Group())
	if cfg.GroupDeleted(e.Blob.ID.Group()) {
		return arrived{err: peers.ErrAbsent}
	}
	if g == nil {
		return arrived{err: fmt.Errorf("%w: group %d is not known yet", peers.ErrNoHolder, e.Blob.ID.Group())}
	}
	return c.reader.Begin(c.readOf(e, cfg, g), &members{c, e, g})
}
