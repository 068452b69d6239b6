package blob

import (
	"fmt"
	"hash"
	"slices"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/assert"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// sharedBlobs is how many blobs may be on their way from all of a server's uploads that wait for holders, though each gets one.
// If many wait, the disks are busy as it is, and more blobs would only lengthen the queues in which smaller files wait.
const sharedBlobs = 8

// Upload is the bytes of one write. It is not safe for concurrent use, and its user must call End.
type Upload struct {
	*Client
	key     record.Key
	digest  hash.Hash
	pushes  *Pushes // or nil
	several bool    // it has more than one blob
	// durable are the first blobs, whose data has been let go. held are the rest.
	durable  []record.Blob
	held     []*heldBlob
	closeEra func()
	// failure is that of an Await, which may have left some blobs under an old key or era. No later one names them.
	failure error
	ended   bool
}

type heldBlob struct {
	staging
	digested env.Latch
}

// Upload reads a body and cuts it into blobs. Each is stored and digested while later ones are read, so the slowest of the three
// sets the pace. It returns with the last blob still held, and a lone one not yet sent. digest and pushes may be nil.
func (c *Client) Upload(k record.Key, body Body, size int64, digest hash.Hash, pushes *Pushes) (*Upload, error) {
	u := &Upload{Client: c, key: k, digest: digest, pushes: pushes, several: size > record.MaxBlobSize, closeEra: func() {}}
	if u.several {
		u.closeEra = c.keepEraOpen()
	}
	if err := u.read(body, size); err != nil {
		u.End(false)
		return nil, err
	}
	return u, nil
}

func (u *Upload) read(body Body, size int64) error {
	for left := size; left > 0; left -= record.MaxBlobSize {
		data, err := u.next(body, min(record.MaxBlobSize, left))
		if err != nil {
			return err
		}
		if err := u.letGo(u.share() - 1); err != nil {
			data.Release()
			return err
		}
		u.add(data)
		if err := u.letGo(HeldBlobs - 1); err != nil {
			return err
		}
	}
	if err := u.letGo(1); err != nil {
		return err
	}
	u.held[0].digested.Wait(u.Runtime, env.Forever)
	return nil
}

// next reads on while the held blobs are stored, but lets go of them before it waits for a slow client.
func (u *Upload) next(body Body, size int64) (buffer.Buffer, error) {
	if len(u.held) > 0 {
		if data, err := body.TryNext(u.Runtime.Buffers(), size); data.Len() > 0 || err != nil {
			return data, err
		}
		if err := u.letGo(0); err != nil {
			return buffer.Buffer{}, err
		}
	}
	return body.Next(u.Runtime.Buffers(), size)
}

// share returns how many blobs the upload may have on their way at once.
func (u *Upload) share() int {
	return max(1, sharedBlobs/(1+int(u.heldUp.Load())))
}

// stage leaves a large file's blobs to any group, so that the file spreads over many disks.
func (u *Upload) stage(data buffer.Buffer) staging {
	return staging{Client: u.Client, key: u.key, data: data, preferOwn: !u.several, follows: len(u.durable)+len(u.held) > 0}
}

// add takes over the next blob, and has it digested once the one before has been.
func (u *Upload) add(data buffer.Buffer) {
	b := &heldBlob{staging: u.stage(data)}
	b.pushes, b.index = u.pushes, len(u.durable)+len(u.held)
	var previous *heldBlob
	if len(u.held) > 0 {
		previous = u.held[len(u.held)-1]
	}
	u.held = append(u.held, b)
	hashed := data.Share() // an upload that fails does not wait for the digest
	digest := func() {
		if previous != nil {
			previous.digested.Wait(u.Runtime, env.Forever)
		}
		if u.digest != nil {
			u.digest.Write(hashed.Bytes())
		}
		hashed.Release()
		b.digested.Open()
	}
	if !u.several {
		digest() // a lone blob is not sent until its body has been checked
		return
	}
	b.send()
	u.Runtime.Go(digest)
}

// letGo drops the data of the oldest blobs, each once it is durable and digested, until no more than keep are held.
func (u *Upload) letGo(keep int) error {
	for len(u.held) > keep {
		oldest := u.held[0]
		u.heldUp.Add(1)
		err := oldest.await()
		u.heldUp.Add(-1)
		if err != nil {
			return err
		}
		oldest.digested.Wait(u.Runtime, env.Forever)
		u.durable = append(u.durable, oldest.blob())
		oldest.data.Release()
		u.held = slices.Delete(u.held, 0, 1)
	}
	return nil
}

// Send starts the last blob on its way, once it has its turn.
func (u *Upload) Send() { u.held[0].send() }

// OnWaitForRoom has Await call f whenever the last blob begins to wait for room.
func (u *Upload) OnWaitForRoom(f func()) { u.held[0].onWait = f }

// Await returns the blobs once they are durable, belong to the key, and are of no era below open.
// A blob that fails either test may be swept, so it is stored again under a new id. Once Await has failed, it always does.
func (u *Upload) Await(k record.Key, open record.Era) (blobs []record.Blob, _ error) {
	assert.True(!u.ended, "no record names the blobs of an upload that has ended")
	if u.failure == nil {
		blobs, u.failure = u.secure(k, open)
	}
	return blobs, u.failure
}

func (u *Upload) secure(k record.Key, open record.Era) ([]record.Blob, error) {
	otherKey := k != u.key // the bucket has been deleted and created again
	u.key = k
	for i, b := range u.durable {
		if otherKey || b.ID.Era() < open {
			if err := u.storeAgain(i); err != nil {
				return nil, err
			}
		}
	}
	last := &u.held[0].staging
	if last.group != nil && (otherKey || last.id.Era() < open) {
		u.release([]record.Blob{last.blob()})
		last.group = nil
	}
	last.key = k
	if err := last.await(); err != nil {
		return nil, err
	}
	return append(slices.Clip(u.durable), last.blob()), nil
}

func (u *Upload) storeAgain(i int) error {
	old := u.durable[i]
	parts, err := u.fetch(Extent{Blob: old, To: old.Size}).Wait()
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	again := u.stage(parts.Join(u.Runtime.Buffers()))
	parts.Release()
	defer again.data.Release()
	if err := again.await(); err != nil {
		if again.group != nil {
			u.release([]record.Blob{again.blob()})
		}
		return err
	}
	u.durable[i] = again.blob()
	u.release([]record.Blob{old})
	return nil
}

// End gives the blobs up, unless a record that names them has been sent.
func (u *Upload) End(named bool) {
	assert.True(!u.ended, "an upload ends once")
	u.ended = true
	u.closeEra()
	for _, b := range u.held {
		b.data.Release()
	}
	if named {
		return
	}
	unnamed := slices.Clip(u.durable)
	for _, b := range u.held {
		if b.group != nil {
			unnamed = append(unnamed, b.blob())
		}
	}
	u.release(unnamed)
}
