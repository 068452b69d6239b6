package pieces

import "baton.example/baton/internal/proto/record"

// Spare is how much of the reserve a piece may take, because it will let a larger one be dropped.
type Spare uint8

// A shard whose copy is on other servers gives this one nothing back. If such shards could take all the spare room,
// the server could never again take one that does.
const (
	NoSpare Spare = iota
	HalfSpare
	AllSpare
)

// spare is at most a quarter of the reserve. What is left is still more than the record store keeps.
func (s *space) spare(may Spare) int64 { return s.reserve / 8 * int64(may) }

// HasSpareRoom reports whether a piece of a group would fit. It does not block.
func (s *Store) HasSpareRoom(id record.GroupID, size int, may Spare) (fits bool) {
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
	home.locked(func() { fits = home.err == nil && home.space.roomWith(home.space.spare(may)) >= need })
	return fits
}
