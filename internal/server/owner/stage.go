package owner

import (
	"baton.example/baton/internal/proto/wire"
)

// Stage syncs a chunk. Bytes are harmless until a record names them, so no fence, mark or restart stands in the way.
// A chunk that is here or on its way is only retagged: a disk that is slow enough to cause retries must not get more to do.
func (o *Owner) Stage(s *wire.Stage, data []byte) *wire.Reply {
	for {
		done, err := o.retag(s)
		if err == nil && !done {
			done, err = o.write(s, data)
		}
		if err != nil {
			return Failure(err)
		}
		if done {
			return &wire.Reply{}
		}
	}
}

// Staging reports whether a chunk is waiting for the disk.
func (o *Owner) Staging(c wire.Chunk) bool {
	o.stagingMu.Lock()
	defer o.stagingMu.Unlock()
	return o.staging[c] != nil
}

// retag raises the tag of a chunk that is here. It reports false if it is not, or if a sweep took it in between.
func (o *Owner) retag(s *wire.Stage) (bool, error) {
	c := s.Chunk
	if has, err := o.Store.Has(c.Key, c.Blob, c.Index); !has {
		return false, err
	}
	ticket := o.Store.Retag(c.Key, c.Blob, s.Tag)
	if err := ticket.Wait(); err != nil || ticket.Refused() {
		return false, err
	}
	return o.Store.Has(c.Key, c.Blob, c.Index)
}

// write syncs a chunk. It reports false if it only waited for another request's write, which may have had a lower tag.
func (o *Owner) write(s *wire.Stage, data []byte) (bool, error) {
	c := s.Chunk
	o.stagingMu.Lock()
	if other := o.staging[c]; other != nil && !other.Done() {
		o.stagingMu.Unlock()
		return false, other.Wait()
	}
	ticket := o.Store.Stage(c.Key, c.Blob, c.Index, s.Tag, data)
	o.staging[c] = ticket
	o.stagingMu.Unlock()

	err := ticket.Wait()
	o.stagingMu.Lock()
	delete(o.staging, c)
	o.stagingMu.Unlock()
	if err != nil {
		return true, err
	}
	return true, o.discardIfReleased(c.Key, c.Blob)
}
