package pieces

import (
	"errors"

	"baton.example/baton/internal/proto/record"
)

// Peek is Has in the caller's own task, with no guard against a disk that hangs. It is for the simulator's checks, which cannot wait.
func (s *Store) Peek(id record.BlobID) (bool, error) {
	v := s.home(id.Group())
	if v == nil {
		return false, nil
	}
	if err := v.failure(); err != nil {
		return false, err
	}
	_, err := v.find(id)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}
