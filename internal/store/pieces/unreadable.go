package pieces

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// A read that the device fails says nothing of the bytes: a bad sector and a path that flaps look the same.
// So the piece stays, and is only remembered, for its holder to replace with one that others supply.

// maxUnreadable bounds the pieces that one disk remembers. The next read, or the scrubber, finds the others again.
const maxUnreadable = 4096

// Unreadable returns, in order, the pieces that last failed with ErrUnreadable. One leaves the list when a Get of it
// has any other outcome that tells of its bytes. It does not block.
func (s *Store) Unreadable() (ids []record.BlobID) {
	for _, v := range s.volumes {
		v.locked(func() {
			if v.err == nil {
				ids = slices.AppendSeq(ids, maps.Keys(v.unreadable))
			}
		})
	}
	slices.SortFunc(ids, record.BlobID.Compare)
	return slices.Compact(ids)
}

// noteRead takes the outcome of a read of some of a piece.
func (v *volume) noteRead(id record.BlobID, err error) {
	if !errors.Is(err, ErrUnreadable) {
		return
	}
	v.mu.Lock()
	_, known := v.unreadable[id]
	news := !known && len(v.unreadable) < maxUnreadable
	if news {
		v.unreadable[id] = struct{}{}
	}
	v.mu.Unlock()
	if news {
		v.log.Error("a piece cannot be read, and is kept until another server supplies it", "blob", fmt.Sprintf("%x", id[:]), "error", err)
	}
}

// noteGet takes the outcome of a read of a whole piece, on whichever disk it is.
func (s *Store) noteGet(id record.BlobID, err error) {
	if err == nil || isGone(err) {
		for _, v := range s.volumes {
			v.locked(func() { delete(v.unreadable, id) })
		}
	}
}
