package peers

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const fetchTimeout = 2 * time.Second

// ErrNoHolder means that no server handed the chunk over. That does not prove that none has it.
var ErrNoHolder = errors.New("no server supplied the bytes")

// Piece is the bytes [From, To) of one chunk.
type Piece struct {
	Key      record.Key
	Blob     record.Blob
	Index    uint32
	From, To int64
}

// WholeChunk returns a piece that is all of a chunk.
func WholeChunk(k record.Key, b record.Blob, index uint32) Piece {
	return Piece{Key: k, Blob: b, Index: index, To: min(record.ChunkSize, b.Size-int64(index)*record.ChunkSize)}
}

// Download is a piece on its way from the first server that has it.
type Download struct {
	peers   *Peers
	request wire.Request
	size    int64
	box     *env.Mailbox[Answer]
	unasked []config.ServerID
	waiting int
}

// Download starts to fetch a piece from the holders, of which there is at least one.
// Those of them that are likely to have it are asked before others that are about as quick.
func (p *Peers) Download(piece Piece, holders []config.ServerID, likely config.Owners) *Download {
	chunk := wire.Chunk{Key: piece.Key, Blob: piece.Blob.ID, Index: piece.Index}
	d := &Download{
		peers: p, box: env.NewMailbox[Answer](p.Runtime), unasked: slices.Clone(holders),
		request: wire.Request{Fetch: &wire.Fetch{Chunk: chunk, From: uint32(piece.From), To: uint32(piece.To)}},
		size:    piece.To - piece.From,
	}
	p.rank(d.unasked, likely)
	d.askNext()
	return d
}

func (d *Download) askNext() {
	if len(d.unasked) > 0 {
		d.waiting++
		p, to, began := d.peers, d.unasked[0], d.peers.Runtime.Elapsed()
		p.Send(to, d.request, fetchTimeout, func(reply *wire.Reply, err error) {
			if err == nil && reply.Status == wire.OK {
				p.fetches.observe(p.Runtime.Elapsed() - began)
			}
			d.box.Put(Answer{to, reply, err})
		})
		d.unasked = d.unasked[1:]
	}
}

// Wait returns the piece and its blob's tag. It asks one more holder whenever one fails or is slow.
func (d *Download) Wait() ([]byte, record.WindowNum, error) {
	problem := wire.ErrTimeout
	for d.waiting > 0 {
		patience := d.peers.fetches.after()
		if len(d.unasked) == 0 {
			patience = fetchTimeout
		}
		a, ok := d.box.Take(patience)
		if ok {
			d.waiting--
			problem = a.Problem()
			if problem == nil {
				if int64(len(a.Reply.Payload)) == d.size {
					return a.Reply.Payload, a.Reply.Tag, nil
				}
				problem = fmt.Errorf("server %d sent %d bytes of %d", a.From, len(a.Reply.Payload), d.size)
			}
		} else if len(d.unasked) == 0 {
			break
		}
		d.askNext()
	}
	return nil, 0, fmt.Errorf("%w: %w", ErrNoHolder, problem)
}
