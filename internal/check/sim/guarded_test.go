package sim

import (
	"errors"
	"fmt"
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/server/coord"
)

// The guard says so of a write that has turned late while its bucket was being made. It has no route yet.
func TestALateWriteIntoANewBucketIsRefusedWithoutAPanic(t *testing.T) {
	s := newVersionScene(t)
	s.do(t, s.n, func(c *session) error {
		late := func(*config.Config, *config.Bucket) error { return coord.ErrLate }
		place := coord.NewPlace("k", s.Elapsed)
		if _, err := c.Records.Guarded(late, true).Put(coord.ByID(s.key()), coord.Write{Place: place}); !errors.Is(err, coord.ErrLate) {
			return fmt.Errorf("the write got %w", err)
		}
		return nil
	})
}
