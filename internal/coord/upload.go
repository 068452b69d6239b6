package coord

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// upload makes a new blob durable on two owners of whichever window its record will be committed under.
type upload struct {
	*op
	blob record.Blob // Size counts the bytes read so far
	// last is the last chunk read. All before it are durable on two owners of window durableIn.
	last      []byte
	durableIn place
	// lastIn is where last is durable too. If sending is not nil, last is on its way to sendingTo.
	lastIn, sendingTo place
	sending           *phase
	// wholeIn is where two owners are known to have every chunk. Each chunk's own two may be a different pair.
	wholeIn place
	// visited are the servers that were sent chunks. After a floor rise, the config no longer names them all.
	visited []config.ServerID
}

// place is a window of a route.
type place struct {
	route  config.RouteID
	window record.WindowNum
}

func (o *op) place() place { return place{o.chain.ID, o.window.Num} }

func readBody(body io.Reader, size int64) ([]byte, error) {
	data := make([]byte, size)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("reading the body: %w", err)
	}
	return data, nil
}

// upload reads the body, staging each chunk while it reads the next. The last chunk is left to begin and finish.
func (o *op) upload(body io.Reader, size int64) (*upload, error) {
	u := &upload{op: o}
	binary.LittleEndian.PutUint64(u.blob.ID[:8], o.Runtime.Uint64())
	binary.LittleEndian.PutUint64(u.blob.ID[8:], o.Runtime.Uint64())
	for u.blob.Size < size {
		chunk, err := u.readChunk(body, min(record.ChunkSize, size-u.blob.Size))
		if err != nil {
			return nil, err
		}
		o.progressed()
		if u.last != nil {
			if err := o.run(u.finish); err != nil {
				return nil, err
			}
			u.durableIn = u.lastIn
		}
		u.last, u.lastIn = chunk, place{}
		u.blob.Size += int64(len(chunk))
	}
	return u, nil
}

// tendEvery is how often an upload that is waiting for its client looks for a new window.
const tendEvery = 250 * time.Millisecond

// readChunk reads on while the last chunk is staged. However long the client takes, what it has sent follows the route.
func (u *upload) readChunk(body io.Reader, size int64) (chunk []byte, err error) {
	if u.last == nil {
		return readBody(body, size)
	}
	u.begin()
	read := u.Runtime.NewSignal()
	u.Runtime.Go(func() {
		chunk, err = readBody(body, size)
		read.Notify()
	})
	for !read.Wait(tendEvery) {
		u.progressed()
		_ = u.run(u.finish) // it is run again once the chunk is here, and only then does a failure count
	}
	return chunk, err
}

// begin sends the last chunk to the window's owners, unless they have been sent it already.
func (u *upload) begin() {
	here := u.place()
	if u.lastIn == here || u.sending != nil && u.sendingTo == here {
		return
	}
	chunk := wire.Chunk{Key: u.key, Blob: u.blob.ID, Index: u.blob.Chunks() - 1}
	u.sendingTo = here
	u.sending = u.broadcast(wire.Request{Stage: &wire.Stage{Chunk: chunk, Tag: here.window}, Payload: u.last})
	for _, id := range u.window.Owners {
		if !slices.Contains(u.visited, id) {
			u.visited = append(u.visited, id)
		}
	}
}

// finish returns once every chunk read so far is durable on two owners of the window, and tagged with it.
// A long upload that crosses a boundary takes its earlier chunks along at once, before a sweep can reach them.
func (u *upload) finish() error {
	u.begin()
	here := u.place()
	if u.lastIn != here {
		sending := u.sending
		u.sending = nil
		if err := sending.quorum(func(config.ServerID, *wire.Reply) bool { return true }); err != nil {
			return err
		}
		u.lastIn = here
	}
	if earlier := u.blob.Size - int64(len(u.last)); earlier > 0 && u.durableIn != here {
		if err := u.hold([]record.Blob{{ID: u.blob.ID, Size: earlier}}, u.visited); err != nil {
			return err
		}
		u.durableIn = here
	}
	return nil
}

// seal returns once two owners of the window each have the whole blob.
func (u *upload) seal() error {
	if err := u.finish(); err != nil || u.blob.Chunks() == 1 || u.wholeIn == u.place() {
		return err
	}
	if err := u.hold([]record.Blob{u.blob}, u.visited); err != nil {
		return err
	}
	u.wholeIn = u.place()
	return nil
}

// doubt makes the next seal stage the blob again.
func (u *upload) doubt() { u.durableIn, u.lastIn, u.wholeIn = place{}, place{}, place{} }
