package pieces

import (
	"baton.example/baton/internal/proto/record"
)

// Peek is Has in the caller's own task, with no guard against a disk that hangs. It is for the simulator's checks, which cannot wait.
func (s *Store) Peek(id record.BlobID) (bool, error) {
	return s.has(id.Group(), func(v *volume) (pieceRow, error) { return v.find(id) })
}
