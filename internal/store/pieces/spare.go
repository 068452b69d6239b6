package pieces

import "baton.example/baton/internal/proto/record"

// spare is the part of the reserve that a Piece which FreesMore may take. What is left is still more than the record store keeps.
func (s *space) spare() int64 { return s.reserve / 4 }

// HasSpareRoom reports whether a piece of a group that FreesMore would fit, with half of the spare room left if leaveHalf is set.
// It does not block.
func (s *Store) HasSpareRoom(id record.GroupID, size int, leaveHalf bool) (fits bool) {
	need := pagesFor(size + pageSize).bytes()
	if s.Room() >= need {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	g := s.groups[id]
	if g.failure() != nil {
		return false
	}
	var home *volume
	if g == nil {
		home = s.firstHome()
	} else {
		home = g.home()
	}
	home.locked(func() {
		spare := home.space.spare()
		if leaveHalf {
			spare /= 2
		}
		fits = home.err == nil && home.space.roomWith(spare) >= need
	})
	return fits
}
