package pieces

import "baton.example/baton/internal/proto/record"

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
	// EraseLate is true while something that was dropped longer ago than Options.EraseWithin may still be in a file.
	EraseLate bool
	// Retiring is true from Retire on. The disk has no Room then, and its Err becomes ErrRetired once it is empty.
	Retiring bool
	// Plain is true if the disk is in use, and not encrypted.
	Plain bool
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

// Room returns how many more bytes of pieces the disks take together, for any group. It does not block.
// The last scraps of several disks do not add up, since a piece lies on one.
func (s *Store) Room() int64 {
	var sum, most int64
	for _, d := range s.Disks() {
		most = max(most, d.Room)
		if d.Room >= record.MaxBlobSize {
			sum += d.Room
		}
	}
	return max(sum, most)
}
