package pieces

import (
	"maps"
	"slices"

	"baton.example/baton/internal/proto/record"
)

// DiskStatus describes one disk.
type DiskStatus struct {
	Name string
	// Capacity and Free are the file system's, as measured within the last second.
	Capacity, Free int64
	// Used is what the pieces take, with their headers. Room is how much more they may take.
	Used, Room int64
	// Stalled is true while a read, a write or a sync has been under way for over 5 s.
	Stalled bool
	// Damaged counts the pieces that have been found damaged or cut off since Open, and Scrubbed the bytes that the scrubber has read.
	Damaged, Scrubbed int64
	// Err is why the disk is out of use, or nil.
	Err error
}

// Disks describes the disks, in the order of Options.Disks. It does not block.
// Those on one file system have equal shares of what is free there, so that a sum counts it once.
func (s *Store) Disks() []DiskStatus {
	all := make([]DiskStatus, len(s.volumes))
	sharers := map[fileSystem][]*DiskStatus{}
	for i, v := range s.volumes {
		all[i] = v.status()
		if all[i].Err == nil && v.dir.Device() != 0 {
			on := fileSystem{v.dir.Device(), all[i].Capacity}
			sharers[on] = append(sharers[on], &all[i])
		}
	}
	for on, disks := range sharers {
		n, rest := int64(len(disks)), on.capacity
		for _, d := range disks {
			rest -= d.Used
		}
		for _, d := range disks {
			d.Capacity, d.Free, d.Room = d.Used+rest/n, d.Free/n, d.Room/n
		}
	}
	return all
}

// fileSystem has the capacity too, since directories with quotas of their own have the same device.
type fileSystem struct {
	device   uint64
	capacity int64
}

// ScrubProgress says, for each of the Disks, how far the scrubber's pass has got, from 0 to 1. It does not block.
func (s *Store) ScrubProgress() []float64 {
	all := make([]float64, len(s.volumes))
	for i, v := range s.volumes {
		all[i] = v.scrubProgress()
	}
	return all
}

// DiskOf describes the disk on which a group lives, or would be placed now. It does not block.
func (s *Store) DiskOf(g record.GroupID) DiskStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.homes[g]; v != nil {
		return v.status()
	}
	return s.roomiest().status()
}

// LostGroups returns the groups whose disk has failed, in order. Every call for one of them fails with ErrDiskFailed
// until Rehome. It does not block.
func (s *Store) LostGroups() []record.GroupID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.groupsOn(func(v *volume) bool { return v.failure() != nil })
}

// Rehome lets a lost group start again, empty, on a disk that works. The caller must first have a new epoch for the
// group, or the empty disk would answer for what the failed one acknowledged. It does not block.
func (s *Store) Rehome(g record.GroupID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.homes[g]; v != nil && v.failure() != nil {
		delete(s.homes, g)
	}
}

func (s *Store) groupsOn(match func(*volume) bool) []record.GroupID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.homes)), func(g record.GroupID) bool { return !match(s.homes[g]) })
}

func (s *Store) reportLoss(failed *volume) {
	s.mu.Lock()
	groups, open := s.groupsOn(func(v *volume) bool { return v == failed }), s.open
	s.mu.Unlock()
	if open && s.options.OnLoss != nil {
		s.options.OnLoss(groups)
	}
}

// forgetDropped lets a group that was dropped choose its disk afresh, and keeps it from weighing on that choice for others.
func (s *Store) forgetDropped() {
	maps.DeleteFunc(s.homes, func(g record.GroupID, v *volume) bool { return v.hasForgotten(g) })
}

// roomiest returns the disk with the most room for each group, counting a new one. New groups are empty and come many
// at a time, so room alone would put them all on one disk.
func (s *Store) roomiest() *volume {
	s.forgetDropped()
	groups := map[*volume]int64{}
	for _, v := range s.homes {
		groups[v]++
	}
	best, most := s.volumes[0], int64(-1)
	for _, v := range s.volumes {
		status := v.status()
		share := status.Room / (groups[v] + 1)
		if status.Stalled {
			share = 0
		}
		if status.Err == nil && share > most {
			best, most = v, share
		}
	}
	return best
}

// findHomes learns where the groups are. One is on two disks if the first failed and has come back.
// Either may have the last copy of a piece, so the smaller part is merged into the larger.
func (s *Store) findHomes() {
	homes := map[record.GroupID]*volume{}
	for _, v := range s.volumes {
		for _, g := range v.groupIDs() {
			to, from := v, homes[g]
			if from != nil && from.bytesOf(g) > to.bytesOf(g) {
				to, from = from, to
			}
			homes[g] = to
			if from == nil {
				continue
			}
			if err := merge(g, from, to); err != nil {
				from.log.Error("cannot move a group's pieces to its other disk: the next start tries again", "group", g, "error", err)
			}
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// Nothing has been answered yet, so a disk that has failed meanwhile is like one that never opened.
	maps.DeleteFunc(homes, func(_ record.GroupID, v *volume) bool { return v.failure() != nil })
	s.homes, s.open = homes, true
}

func merge(g record.GroupID, from, to *volume) error {
	for after := (record.BlobID{}); ; {
		page, err := from.list(g, after, pageRows)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return from.submit(&change{op: op{Kind: opDropGroup, ID: firstID(g)}}).Wait()
		}
		for _, e := range page {
			p, err := from.get(e.ID)
			if err == nil {
				err = to.submit(&change{op: op{Kind: opPut, ID: p.ID}, piece: p}).Wait()
			}
			if err != nil && !isGone(err) {
				return err
			}
			after = e.ID
		}
	}
}
