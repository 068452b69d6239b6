package gateway

import (
	"errors"
	"io"
	"net/http"
	"sync"

	"baton.example/baton/internal/sys/buffer"
)

const (
	// MaxKept is the size of the largest body that can go to a second server. The AWS CLI's parts have 8 MiB.
	MaxKept = 64 << 20
	// maxBlock is the most memory that a body takes ahead of its bytes.
	maxBlock = 1 << 20
	// extraBlock is what a body of unknown length takes at a time, beyond what it has announced.
	extraBlock = 64 << 10
)

var errNotKept = errors.New("the gateway had no room to keep the body")

// body is a request's body. It is passed on as it arrives, and kept meanwhile if there is room. So a second attempt
// reads what is kept, and then goes on with what the client has yet to send.
type body struct {
	from  io.Reader
	pool  *buffer.Pool
	share *share

	// pulling is held while from is read. A reader that is behind does not need it.
	pulling sync.Mutex

	mu     sync.Mutex
	blocks []buffer.Buffer
	// The first kept bytes of the got that have arrived are in blocks, which have capacity. That may grow to granted.
	got, kept, capacity, granted int64
	length                       int64 // or -1
	keeping                      bool  // it may ask the budget for more
	end                          error // what from has ended with
	closed                       bool
}

// keep reports whether there is room for a body that has announced a size.
func (b *body) keep(announced int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if more := max(announced-b.granted, 0); !b.keeping && announced <= MaxKept && b.share.take(more) {
		b.keeping, b.granted = true, b.granted+more
	}
	return b.keeping
}

func (b *body) isKept() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.keeping
}

// lend gives its caller some of the bytes that have arrived, without copying them. It returns nil unless they are kept.
func (b *body) lend(spans []span) (data buffer.List) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed || spans == nil || spans[len(spans)-1].to > b.kept {
		return nil
	}
	for _, s := range spans {
		data = append(data, buffer.List(b.blocks).Share(int(s.from), int(s.to))...)
	}
	return data
}

// lead returns up to n bytes from the start. They are kept outside the budget, like a header.
func (b *body) lead(n int64) ([]byte, error) {
	b.mu.Lock()
	b.granted = max(b.granted, n)
	b.mu.Unlock()
	if _, err := io.Copy(io.Discard, io.LimitReader(&reader{body: b}, n)); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(&reader{body: b}, n)) // only now, so that a slow stranger holds no second copy
}

// open is a GetBody.
func (b *body) open() (io.ReadCloser, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept < b.got {
		return nil, errNotKept
	}
	return io.NopCloser(&reader{body: b}), nil
}

// ending returns io.EOF once the whole body has arrived, and another error if it has broken off.
func (b *body) ending() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.end
}

// close waits for a read of the client that is in progress, lets no other begin, and frees the memory.
func (b *body) close() {
	b.pulling.Lock()
	defer b.pulling.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, block := range b.blocks {
		block.Release()
	}
	b.blocks, b.closed = nil, true
}

// room returns the memory for the next bytes, or nil if they cannot be kept.
func (b *body) room() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kept < b.got {
		return nil
	}
	if b.kept == b.granted && b.keeping && b.share.take(extraBlock) {
		b.granted += extraBlock
	}
	if b.kept == b.granted {
		return nil
	}
	if b.kept == b.capacity {
		size := min(b.granted-b.capacity, maxBlock)
		b.blocks, b.capacity = append(b.blocks, b.pool.Get(int(size))), b.capacity+size
	}
	last := b.blocks[len(b.blocks)-1].Bytes()
	return last[int64(len(last))-(b.capacity-b.kept):]
}

// pull reads from the client once. It returns how many bytes it has put into p, which it uses only if it cannot keep them.
func (b *body) pull(p []byte) int {
	room := b.room()
	if room != nil {
		p = room
	}
	n, err := b.from.Read(p)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.got, b.end = b.got+int64(n), err
	if b.got == b.length {
		b.end = io.EOF
	}
	if room == nil {
		return n
	}
	b.kept = b.got
	return 0
}

// reader is one attempt's place in a body.
type reader struct {
	body   *body
	offset int64
	// block and within say where that offset is, while it is among the bytes that are kept.
	block, within int
}

func (r *reader) Read(p []byte) (int, error) {
	if n, err := r.readKept(p); n > 0 || err != nil || len(p) == 0 {
		return n, err
	}
	r.body.pulling.Lock()
	defer r.body.pulling.Unlock()
	for {
		if n, err := r.readKept(p); n > 0 || err != nil {
			return n, err
		}
		if n := r.body.pull(p); n > 0 {
			r.offset += int64(n)
			return n, nil
		}
	}
}

// readKept returns 0 and nil if the next byte has yet to come from the client.
func (r *reader) readKept(p []byte) (int, error) {
	b := r.body
	b.mu.Lock()
	defer b.mu.Unlock()
	switch {
	case b.closed:
		return 0, http.ErrBodyReadAfterClose
	case r.offset == b.got:
		return 0, b.end
	case r.offset >= b.kept:
		return 0, errNotKept
	case r.within == b.blocks[r.block].Len():
		r.block, r.within = r.block+1, 0
	}
	n := copy(p[:min(int64(len(p)), b.kept-r.offset)], b.blocks[r.block].Bytes()[r.within:])
	r.offset, r.within = r.offset+int64(n), r.within+n
	return n, nil
}
