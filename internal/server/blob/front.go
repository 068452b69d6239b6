package blob

import (
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/buffer"
)

// Front puts the cache before the handlers of this server's holder. A copy that the holder has stored stays in the
// cache, in the memory in which it arrived, so reading a new file costs no trip to the piece store.
func (c *Client) Front(m *wire.Mux) {
	if c.cache != nil {
		m.Wrap(wire.KindGetCopy, c.cache.getCopy)
		m.Wrap(wire.KindPutCopy, c.cache.putCopy)
		m.Wrap(wire.KindDrop, c.cache.dropCopies)
	}
}

func (c *cache) getCopy(holder wire.Handler, req *wire.Request) *wire.Reply {
	get := req.GetCopy
	b := c.find(get.Blob)
	if b == nil || b.sums == nil || get.From != 0 || get.To != int64(b.data.Len()) {
		return holder(req)
	}
	data := b.share(0, get.To)
	if data == nil {
		return holder(req)
	}
	c.blobs.GetIfPresent(b.place) // counts the read
	return &wire.Reply{Sums: b.sums, Payload: data[0]}
}

func (c *cache) putCopy(holder wire.Handler, req *wire.Request) *wire.Reply {
	put, reply := req.PutCopy, holder(req)
	// A full blob is left out: it belongs to a large file, as a rule, and its Place is not known here.
	if reply.Status == wire.OK && req.Payload.Len() < record.MaxBlobSize {
		c.keep(&cached{place: Place{File: put.Key}, id: put.Blob, data: buffer.List{req.Payload.Share()}, sums: put.Sums})
	}
	return reply
}

func (c *cache) dropCopies(holder wire.Handler, req *wire.Request) *wire.Reply {
	reply := holder(req)
	for _, id := range req.Drop.Blobs {
		if b := c.find(id); b != nil {
			c.blobs.Invalidate(b.place)
		}
	}
	return reply
}
