package coord

import (
	"slices"

	"baton.example/baton/internal/proto/config"
)

// roomVotes holds what each of a window's owners last said about its disk, by its place among the owners.
type roomVotes [len(config.Owners{})]struct{ heard, hasRoom bool }

func (t *roomVotes) add(w *config.Window, id config.ServerID, hasRoom bool) {
	if place := slices.Index(w.Owners[:], id); place >= 0 {
		t[place].heard, t[place].hasRoom = true, hasRoom
	}
}

func (t *roomVotes) count(hasRoom bool) (n int) {
	for _, owner := range t {
		if owner.heard && owner.hasRoom == hasRoom {
			n++
		}
	}
	return n
}

// lacking reports whether too many owners are full for a new file to be stored.
func (t *roomVotes) lacking() bool { return t.count(false) >= config.Quorum }

// inDoubt reports whether one owner is full, and one of the other two has yet to say that it is not.
func (t *roomVotes) inDoubt() bool { return t.count(false) == 1 && t.count(true) < config.Quorum }
