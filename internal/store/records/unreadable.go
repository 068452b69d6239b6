package records

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
)

// A read that the device fails says nothing of the bytes: a bad sector and a path that flaps look the same.
// So the body stays, and its key is only remembered, for the server to replace it with a copy that another supplies.

// ErrUnreadable means that the device failed to read a body. The store keeps it, and a later read may succeed.
var ErrUnreadable = errors.New("the device cannot read the bytes")

// maxUnreadable bounds the keys that are remembered. The next read, or the scrubber, finds the others again.
const maxUnreadable = 4096

// unreadableKeys are those whose bodies have failed with ErrUnreadable.
type unreadableKeys struct {
	mu sync.Mutex
	// fresh have failed since the last take. taken are those that it returned, which have been logged.
	fresh, taken map[record.Key]bool
}

func (u *unreadableKeys) add(k record.Key) (news bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.fresh[k] || len(u.fresh) >= maxUnreadable {
		return false
	}
	if u.fresh == nil {
		u.fresh = map[record.Key]bool{}
	}
	u.fresh[k] = true
	return !u.taken[k]
}

// TakeUnreadable returns, in order, the keys whose bodies have failed with ErrUnreadable since the last call. It does not block.
func (s *Store) TakeUnreadable() []record.Key {
	u := &s.files.unreadable
	u.mu.Lock()
	defer u.mu.Unlock()
	u.taken, u.fresh = u.fresh, nil
	return slices.SortedFunc(maps.Keys(u.taken), record.Key.Compare)
}

// noteUnreadable returns the error for a body that the device has failed to read.
func (s *Store) noteUnreadable(p body, cause error) error {
	err := fmt.Errorf("%w: %s at offset %d: %w", ErrUnreadable, p.place.segment().fileName(), p.place.Pos.Offset(), cause)
	if s.files.unreadable.add(p.key) {
		s.log.Error("a file's bytes cannot be read, and are kept until a peer supplies them", "bucket", p.key.Bucket, "key", p.key.Name, "error", err)
	}
	return err
}

// IsBodyFault reports whether an error of Get may be about the body alone.
func IsBodyFault(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnreadable) }

// isBadSegment reports whether a segment's frames cannot be gone through, so that only the index can tell what it holds.
func isBadSegment(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, disk.ErrIO) }
