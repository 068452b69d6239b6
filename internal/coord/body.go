package coord

import (
	"bytes"
	"fmt"
	"io"

	"baton.example/baton/internal/peers"
	"baton.example/baton/internal/record"
)

// body streams a range of a file's blobs, fetching each chunk while the one before it is being written.
type body struct {
	*op
	blobs []record.Blob
	stamp record.WindowNum
	// The bytes not yet fetched start at offset in blobs[0], and there are left of them.
	offset, left int64
	inHand       []byte
}

// open returns a range of a record's bytes, with the first chunk fetched.
func (o *op) open(r *record.Record, offset, length int64) (io.WriterTo, error) {
	if offset < 0 || length > r.Size-offset {
		return nil, fmt.Errorf("%d bytes from %d lie outside a file of %d", length, offset, r.Size)
	}
	if len(r.Blobs) == 0 {
		return bytes.NewReader(r.Inline[offset : offset+length]), nil
	}
	b := &body{op: o, blobs: r.Blobs, stamp: r.Stamp, offset: offset, left: length}
	return b, b.receive(b.fetch())
}

// arrival is a chunk that is in hand, or else on its way.
type arrival struct {
	data     []byte
	download *peers.Download
}

func (b *body) index() uint32 { return uint32(b.offset / record.ChunkSize) }

func (b *body) fetch() arrival {
	for b.offset >= b.blobs[0].Size {
		b.offset, b.blobs = b.offset-b.blobs[0].Size, b.blobs[1:]
	}
	if data := b.cache.get(b.blobs[0], b.index()); data != nil {
		return arrival{data: data}
	}
	return arrival{download: b.Peers.Download(b.key, b.blobs[0], b.index(), b.holders(), b.chain.Keepers(b.stamp))}
}

func (b *body) receive(a arrival) (err error) {
	chunk := a.data
	if a.download != nil {
		if chunk, _, err = a.download.Wait(); err != nil {
			return err
		}
		b.cache.put(b.blobs[0], b.index(), chunk)
	}
	chunk = chunk[b.offset%record.ChunkSize:]
	b.inHand = chunk[:min(int64(len(chunk)), b.left)]
	b.offset += int64(len(b.inHand))
	b.left -= int64(len(b.inHand))
	return nil
}

// WriteTo follows the bytes across handovers. It fails if the file is replaced and its bytes are dropped meanwhile.
func (b *body) WriteTo(w io.Writer) (written int64, err error) {
	b.bucket = "" // a new bucket of the same name does not have these bytes
	for {
		var next arrival
		more := b.left > 0
		if more {
			next = b.fetch()
		}
		n, err := w.Write(b.inHand)
		if written += int64(n); err != nil || !more {
			return written, err
		}
		if b.receive(next) != nil {
			b.progressed()
			if err := b.run(func() error { return b.receive(b.fetch()) }); err != nil {
				return written, err
			}
		}
	}
}
