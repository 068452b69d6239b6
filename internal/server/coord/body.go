package coord

import (
	"bytes"
	"io"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/peers"
)

// readAhead is how many chunks are on their way while one is being written.
const readAhead = HeldChunks - 1

// body streams a range of a file's blobs.
type body struct {
	*op
	blobs []record.Blob
	stamp record.WindowNum
	// The bytes not yet asked for start at offset in blobs[0], and there are left of them.
	offset, left int64
	asked        []*piece // in order
	inHand       []byte
}

// piece is the part of one chunk that a body needs.
type piece struct {
	peers.Piece
	download *peers.Download // nil if it was in the cache
	data     []byte
}

// open returns a range that lies within a record's own bytes, with the first chunk fetched.
// It asks for up to ahead chunks.
func (o *op) open(r *record.Record, offset, length int64, ahead int) (io.WriterTo, error) {
	if len(r.Blobs) == 0 {
		return bytes.NewReader(r.Inline[offset : offset+length]), nil
	}
	b := &body{op: o, blobs: r.Blobs, stamp: r.Stamp, offset: offset, left: length}
	b.askAhead(ahead)
	return b, b.receive()
}

// allowedAhead returns how many chunks to ask for once a writer has caught up.
func allowedAhead(w PacedWriter) int {
	if w.KeepingUp() {
		return readAhead
	}
	return 1
}

func (b *body) askAhead(chunks int) {
	for b.left > 0 && len(b.asked) < chunks {
		for b.offset >= b.blobs[0].Size {
			b.offset, b.blobs = b.offset-b.blobs[0].Size, b.blobs[1:]
		}
		p := &piece{Piece: peers.WholeChunk(b.key, b.blobs[0], uint32(b.offset/record.ChunkSize))}
		p.From = b.offset % record.ChunkSize
		p.To = min(p.To, p.From+b.left)
		if chunk := b.cache.get(p.Piece); chunk != nil {
			p.data = chunk[p.From:p.To]
		} else {
			b.download(p)
		}
		b.offset, b.left, b.asked = b.offset+p.To-p.From, b.left-(p.To-p.From), append(b.asked, p)
	}
}

func (b *body) download(p *piece) {
	p.download = b.Peers.Download(p.Piece, b.holders(), b.chain.Keepers(b.stamp))
}

// receive takes the next piece in hand.
func (b *body) receive() (err error) {
	p := b.asked[0]
	if p.download != nil {
		if p.data, _, err = p.download.Wait(); err != nil {
			return err
		}
		b.cache.put(p.Piece, p.data)
	}
	b.inHand, b.asked[0], b.asked = p.data, nil, b.asked[1:]
	return nil
}

// WriteTo follows the bytes across handovers. It fails if the file is replaced and its bytes are dropped meanwhile.
func (b *body) WriteTo(w io.Writer) (written int64, err error) {
	b.bucket = "" // a new bucket of the same name does not have these bytes
	for client := pacedWriter(w); ; {
		if client.KeepingUp() {
			b.askAhead(readAhead)
		}
		n, err := w.Write(b.inHand)
		written += int64(n)
		b.inHand = nil
		if err != nil || len(b.asked) == 0 && b.left == 0 {
			return written, err
		}
		if len(b.asked) == 0 {
			if err := client.CatchUp(); err != nil {
				return written, err
			}
			b.askAhead(allowedAhead(client))
		}
		if b.receive() == nil {
			continue
		}
		b.progressed()
		if err := b.run(func() error { b.download(b.asked[0]); return b.receive() }); err != nil {
			return written, err
		}
	}
}
