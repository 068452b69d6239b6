package coord

import (
	"encoding/binary"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// sharedChunks is how many chunks may be on their way from all of a server's uploads that wait for owners, though each gets one.
// If many wait, the disks are busy as it is, and more chunks would only lengthen the queues in which smaller files wait.
const sharedChunks = 8

// upload makes a new blob durable on two owners of whichever window its record will be committed under.
type upload struct {
	*op
	blob record.Blob // Size counts the bytes read so far
	// held are the last chunks read, in order. All before them are digested, and durable on two owners of window durableIn.
	held      []*heldChunk
	durableIn place
	// wholeIn is where two owners are known to have every chunk. Each chunk's own two may be a different pair.
	wholeIn place
	// visited are the servers that were sent chunks. After a floor rise, the config no longer names them all.
	visited []config.ServerID
}

// heldChunk is a chunk that can still be sent again. Its data never changes, and is not reused: calls outlive the upload.
type heldChunk struct {
	index uint32
	data  []byte
	// durableIn is where two owners have it. If sending is not nil, it is on its way to sendingTo.
	durableIn, sendingTo place
	sending              *phase
	digested             env.Latch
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

// upload reads the body. Each chunk is staged and digested while later ones are read, so the slowest of the three sets the pace.
// It returns with only the last chunk held, and leaves that to begin and seal. digest may be nil.
func (o *op) upload(body io.Reader, size int64, digest hash.Hash) (_ *upload, err error) {
	u := &upload{op: o}
	defer func() {
		if err != nil {
			u.release()
		}
	}()
	binary.LittleEndian.PutUint64(u.blob.ID[:8], o.Runtime.Uint64())
	binary.LittleEndian.PutUint64(u.blob.ID[8:], o.Runtime.Uint64())
	for u.blob.Size < size {
		data, err := u.readChunk(pacedBody(body), min(record.ChunkSize, size-u.blob.Size))
		if err != nil {
			return nil, err
		}
		o.progressed()
		if err := u.letGo(u.share() - 1); err != nil {
			return nil, err
		}
		if u.add(data, digest); size > record.ChunkSize {
			u.begin() // a lone chunk is not sent until it has been checked
		}
		if err := u.letGo(HeldChunks - 1); err != nil {
			return nil, err
		}
	}
	if err := u.letGo(1); err != nil {
		return nil, err
	}
	u.held[0].digested.Wait(o.Runtime, env.Forever)
	return u, nil
}

// share returns how many chunks the upload may be staging at once.
func (u *upload) share() int {
	if record.Internal(u.key.Name) {
		return 1 // clients send many parts at once, and spread them over servers that cannot see each other's
	}
	return max(1, sharedChunks/(1+int(u.heldUp.Load())))
}

// tendEvery is how often an upload that is waiting for its client looks for a new window.
const tendEvery = 250 * time.Millisecond

// readChunk reads on while the held chunks are staged, but lets go of them before it waits for a slow client.
func (u *upload) readChunk(body PacedBody, size int64) ([]byte, error) {
	if len(u.held) > 0 {
		if data, err := u.tendDuring(body.TryNext, size); data != nil || err != nil {
			return data, err
		}
		u.progressed()
		if err := u.letGo(0); err != nil {
			return nil, err
		}
	}
	return u.tendDuring(body.Next, size)
}

// tendDuring calls read. However long that takes, what the client has sent so far follows the route.
func (u *upload) tendDuring(read func(size int64) ([]byte, error), size int64) (data []byte, err error) {
	if u.blob.Size == 0 {
		return read(size)
	}
	done := u.Runtime.NewSignal()
	u.Runtime.Go(func() {
		data, err = read(size)
		done.Notify()
	})
	for !done.Wait(tendEvery) {
		u.progressed()
		_ = u.run(func() error { return u.finish(u.held) }) // each chunk is finished again later, and only then does a failure count
	}
	return data, err
}

// add holds the next chunk, and has it digested once the one before has been.
func (u *upload) add(data []byte, digest hash.Hash) {
	c := &heldChunk{index: u.blob.Chunks(), data: data}
	var previous *heldChunk
	if len(u.held) > 0 {
		previous = u.held[len(u.held)-1]
	}
	u.held, u.blob.Size = append(u.held, c), u.blob.Size+int64(len(data))
	if digest == nil {
		c.digested.Open()
		return
	}
	u.Runtime.Go(func() {
		if previous != nil {
			previous.digested.Wait(u.Runtime, env.Forever)
		}
		digest.Write(data)
		c.digested.Open()
	})
}

// letGo drops the oldest chunks, each once it is durable and digested, until no more than keep are held.
func (u *upload) letGo(keep int) error {
	for len(u.held) > keep {
		u.heldUp.Add(1)
		err := u.run(func() error { return u.finish(u.held[:1]) })
		if u.heldUp.Add(-1); err != nil {
			return err
		}
		u.held[0].digested.Wait(u.Runtime, env.Forever)
		u.durableIn = u.held[0].durableIn
		u.held = slices.Delete(u.held, 0, 1)
		u.progressed()
	}
	return nil
}

// begin sends each held chunk to the window's owners, unless they have been sent it already.
func (u *upload) begin() {
	here := u.place()
	for _, c := range u.held {
		if c.durableIn == here || c.sending != nil && c.sendingTo == here {
			continue
		}
		chunk := wire.Chunk{Key: u.key, Blob: u.blob.ID, Index: c.index}
		c.sendingTo = here
		c.sending = u.broadcast(wire.Request{Stage: &wire.Stage{Chunk: chunk, Tag: here.window}, Payload: c.data})
		for _, id := range u.window.Owners {
			if !slices.Contains(u.visited, id) {
				u.visited = append(u.visited, id)
			}
		}
	}
}

// finish returns once the oldest held chunks, and all before them, are durable on two owners of the window and tagged with it.
// A long upload that crosses a boundary takes its earlier chunks along at once, before a sweep can reach them.
func (u *upload) finish(oldest []*heldChunk) error {
	u.begin()
	here := u.place()
	for _, c := range oldest {
		if c.durableIn != here {
			sending := c.sending
			c.sending = nil
			if err := sending.quorum(func(config.ServerID, *wire.Reply) bool { return true }); err != nil {
				return err
			}
			c.durableIn = here
		}
	}
	earlier := u.blob.Size
	if len(u.held) > 0 {
		earlier = int64(u.held[0].index) * record.ChunkSize
	}
	if earlier > 0 && u.durableIn != here {
		if err := u.hold([]record.Blob{{ID: u.blob.ID, Size: earlier}}, u.visited); err != nil {
			return err
		}
		u.durableIn = here
	}
	return nil
}

// seal returns once two owners of the window each have the whole blob.
func (u *upload) seal() error {
	if err := u.finish(u.held); err != nil || u.blob.Chunks() == 1 || u.wholeIn == u.place() {
		return err
	}
	if err := u.hold([]record.Blob{u.blob}, u.visited); err != nil {
		return err
	}
	u.wholeIn = u.place()
	return nil
}

// doubt makes the next seal stage the blob again.
func (u *upload) doubt() { u.durableIn, u.held[0].durableIn, u.wholeIn = place{}, place{}, place{} }
