package peers

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/env"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

const (
	// leastFetchHedge gives way to a multiple of the usual time, or slow links would carry every chunk three times.
	leastFetchHedge = 20 * time.Millisecond
	fetchTimeout    = 2 * time.Second
)

// ErrNoHolder means that no server handed the chunk over. That does not prove that none has it.
var ErrNoHolder = errors.New("no server supplied the bytes")

// Download is a chunk on its way from the first server that has it.
type Download struct {
	peers   *Peers
	request wire.Request
	size    int64
	box     *env.Mailbox[Answer]
	unasked []config.ServerID
	waiting int
}

// Download starts to fetch one chunk of a blob from the holders, of which there is at least one.
func (p *Peers) Download(k record.Key, b record.Blob, index uint32, holders []config.ServerID) *Download {
	d := &Download{
		peers: p, box: env.NewMailbox[Answer](p.Runtime), unasked: slices.Clone(holders),
		request: wire.Request{Fetch: &wire.Fetch{Chunk: wire.Chunk{Key: k, Blob: b.ID, Index: index}}},
		size:    min(record.ChunkSize, b.Size-int64(index)*record.ChunkSize),
	}
	p.Rank(d.unasked)
	d.askNext()
	return d
}

func (d *Download) askNext() {
	if len(d.unasked) > 0 {
		d.waiting++
		p, to, began := d.peers, d.unasked[0], d.peers.Runtime.Elapsed()
		p.Send(to, d.request, fetchTimeout, func(reply *wire.Reply, err error) {
			if took := p.Runtime.Elapsed() - began; err == nil && reply.Status == wire.OK {
				// One straggler moves the average little, so it does not switch hedging off for the others.
				usual := time.Duration(p.fetchTime.Load())
				p.fetchTime.Add(int64(min(took, 3*usual+leastFetchHedge)-usual) / 16)
			}
			d.box.Put(Answer{to, reply, err})
		})
		d.unasked = d.unasked[1:]
	}
}

// Wait returns the chunk and its blob's tag. It asks one more holder whenever one fails or is slow.
func (d *Download) Wait() ([]byte, record.WindowNum, error) {
	problem := wire.ErrTimeout
	for d.waiting > 0 {
		patience := max(leastFetchHedge, 3*time.Duration(d.peers.fetchTime.Load()))
		if len(d.unasked) == 0 {
			patience = fetchTimeout
		}
		a, ok := d.box.Take(patience)
		if ok {
			d.waiting--
			if problem = a.Problem(); problem == nil {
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
