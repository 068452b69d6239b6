package sim

import (
	"errors"
	"fmt"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/server/object"
)

// The later reservations push the file's own out of the owners' lists.
func TestWritesOfOtherKeysShareNoFilesSecond(t *testing.T) {
	s := newSlowWriter(t)
	var reserved coord.Reservation
	s.do(t, s.n, func(c *session) (err error) { reserved, err = c.Reserve("b", "k"); return err })
	for i := range 600 {
		s.do(t, s.n, func(c *session) error { _, err := c.Reserve("b", fmt.Sprint("other", i)); return err })
	}
	s.do(t, s.n, writeK(object.Write{Reserved: &reserved}))
	var broken error
	if s.metaOfK().SharedSecond {
		broken = errors.New("a file that was saved once would fail If-Unmodified-Since with its own date")
	}
	known.Bug(t, broken)
}
