package owner

import (
	"slices"

	"baton.example/baton/internal/record"
	"baton.example/baton/internal/wire"
)

// Stage syncs a chunk. Bytes are harmless until a record names them, so no fence, mark or restart stands in the way.
// A repeat waits for the write that is under way: a disk that is slow enough to cause retries must not get more to do.
func (o *Owner) Stage(s *wire.Stage, data []byte) *wire.Reply {
	c := s.Chunk
	for {
		o.stagingMu.Lock()
		ticket, repeat := o.staging[c]
		if repeat = repeat && !ticket.Done(); !repeat {
			ticket = o.Store.Stage(c.Key, c.Blob, c.Index, s.Tag, data)
			o.staging[c] = ticket
		}
		o.stagingMu.Unlock()

		err, held := ticket.Wait(), true
		if !repeat {
			o.stagingMu.Lock()
			delete(o.staging, c)
			o.stagingMu.Unlock()
		} else if err == nil {
			held, err = o.retag(s)
		}
		if err != nil {
			return Failure(err)
		}
		if held {
			return &wire.Reply{}
		}
	}
}

// retag raises the tag of a chunk that was written under another, and reports whether no sweep took it in between.
func (o *Owner) retag(s *wire.Stage) (bool, error) {
	c := s.Chunk
	ticket := o.Store.Retag(c.Key, c.Blob, s.Tag)
	if err := ticket.Wait(); err != nil || ticket.Refused() {
		return false, err
	}
	missing, err := o.Store.Missing(c.Key, record.Blob{ID: c.Blob, Size: int64(c.Index)*record.ChunkSize + 1})
	return !slices.Contains(missing, c.Index), err
}
