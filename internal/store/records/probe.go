package records

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"baton.example/baton/internal/store/disk"
)

// probeEvery is how often the store looks whether it could still be brought through a restart.
// The open segments are also checked around every write.
const probeEvery = 2 * time.Second

// runProbe stops a store whose files have been removed or cut short, so that it does not pass for a copy.
// It does not condemn the store: one that was only unmounted is whole, and Open can tell.
func (s *Store) runProbe() {
	for s.background.Tick(probeEvery) {
		if err := errors.Join(s.checkSegments(), s.index.CheckFiles()); errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrCutShort) {
			_ = s.fail(err) // it returns err
			return
		}
		s.punchWhile(s.space.crowdsCompaction) // the compactor may itself be waiting for room
	}
}

// checkSegments checks what Open would: that every segment is there, and that those which it replays are whole.
func (s *Store) checkSegments() error {
	s.applyMu.Lock()
	ids, rows := s.segments.KeyValues()
	flushed := s.flushed
	s.applyMu.Unlock()
	names, err := s.disk.List()
	if err != nil {
		return err
	}
	for i, id := range ids {
		if _, found := slices.BinarySearch(names, id.fileName()); !found {
			err = fs.ErrNotExist
		} else if id.number() >= flushed[id.lane()].Segment() {
			err = s.files.use(id, func(f disk.File) error { return disk.CheckFile(f, rows[i].Size) })
		}
		// A checkpoint gives a segment up before it unlinks it.
		if err != nil && s.hasSegment(id) {
			return fmt.Errorf("%s: %w", id.fileName(), err)
		}
		err = nil
	}
	return nil
}

func (s *Store) hasSegment(id segmentID) bool {
	s.applyMu.Lock()
	defer s.applyMu.Unlock()
	_, has := s.segments.Get(id)
	return has
}
