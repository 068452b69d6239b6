package pieces

import (
	"errors"
	"maps"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// Shelf is what one disk holds at some moment. A caller that keeps its Mark elsewhere can later tell whether it still has that disk.
type Shelf struct {
	// Mark is how far the disk's history has come.
	Mark record.Position
	// Groups are those of which it has a part, in order.
	Groups []record.GroupID
	// Retired says that it has been emptied, and may be destroyed.
	Retired bool
	history record.Runs
}

// Continues reports whether this is the disk that had come to mark, and is no older than it was then.
func (s Shelf) Continues(mark record.Position) bool { return s.history.Continues(mark, s.Mark.Seq) }

// Shelves describes the disks that work, and those that have been retired, since they have lost nothing. It does not block.
func (s *Store) Shelves() (shelves []Shelf) {
	for _, v := range s.volumes {
		v.mu.Lock()
		retired := errors.Is(v.err, ErrRetired)
		if v.err == nil || retired {
			shelves = append(shelves, Shelf{v.markLocked(), slices.Sorted(maps.Keys(v.groups)), retired, v.runs})
		}
		v.mu.Unlock()
	}
	return shelves
}

// markLocked returns how far the disk has come, or zero if it failed before it was loaded. The caller holds its lock.
func (v *volume) markLocked() record.Position {
	if len(v.runs) == 0 {
		return record.Position{}
	}
	return record.Position{Run: v.runs.Current(), Seq: v.state.Head}
}

// Sample returns the first pieces of the first groups that have any on the ith disk.
func (s *Store) Sample(i, groups, piecesEach int) (ids []record.BlobID, _ error) {
	v := s.volumes[i]
	for _, g := range v.groupIDs() {
		page, err := v.list(g, record.BlobID{}, piecesEach)
		if err != nil {
			return nil, err
		}
		for _, e := range page {
			ids = append(ids, e.ID)
		}
		groups -= min(len(page), 1)
		if groups == 0 {
			break
		}
	}
	return ids, nil
}
