package blob

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Front passes a request to this server's holder, unless the cache can answer it. A copy that the holder has stored
// stays in the cache, in the memory in which it arrived, so reading a new file costs no trip to the piece store.
func (c *Client) Front(holder wire.Handler, req *wire.Request) *wire.Reply {
	if c.cache == nil {
		return holder(req)
	}
	if get := req.GetCopy; get != nil {
		if b := c.cache.find(get.Blob); b != nil && b.sums != nil && get.From == 0 && get.To == int64(len(b.data)) {
			c.cache.blobs.GetIfPresent(b.place) // counts the read
			return &wire.Reply{Sums: b.sums, Payload: b.data}
		}
	}
	reply := holder(req)
	switch put := req.PutCopy; {
	// A full blob is left out: it belongs to a large file, as a rule, and its Place is not known here.
	case put != nil && reply.Status == wire.OK && len(req.Payload) < record.MaxBlobSize:
		c.cache.keep(&cached{place: Place{File: put.Key}, id: put.Blob, data: req.Payload, sums: put.Sums})
	case req.Drop != nil:
		for _, id := range req.Drop.Blobs {
			if b := c.cache.find(id); b != nil {
				c.cache.blobs.Invalidate(b.place)
			}
		}
	}
	return reply
}
