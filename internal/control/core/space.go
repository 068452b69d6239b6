package core

import (
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// Space sums up a server's disks for pieces, since any group can use any of them. A disk that has failed counts for nothing.
type Space struct {
	Known          bool // the server has reported its disks
	Capacity, Room int64
	used           int64
	largestRoom    int64 // on one disk, which is where a piece must fit
}

// SpaceOf sums up a server's report of its disks.
func SpaceOf(disks []wire.DiskState) Space {
	s := Space{Known: len(disks) > 0}
	for _, disk := range disks {
		if disk.Problem != "" {
			continue
		}
		s.used += disk.Used
		if disk.Retiring {
			s.Room -= disk.Used // which the others are about to take
			continue
		}
		s.Capacity, s.largestRoom = s.Capacity+disk.Capacity, max(s.largestRoom, disk.Room)
		if disk.Room > 0 && disk.Room >= min(record.MaxBlobSize, disk.Capacity/100) { // or the next blob may not fit
			s.Room += disk.Room
		}
	}
	s.Room = max(s.Room, 0)
	return s
}

// MayRefuse reports whether some piece would not fit. A server with small disks is not yet full then.
func (s Space) MayRefuse() bool { return s.Full() || s.Known && s.largestRoom < record.MaxBlobSize }

// Full reports whether the server takes no more pieces.
func (s Space) Full() bool { return s.Known && s.Room == 0 }

// Crowded reports whether pieces take four fifths of what they could. Garbage must not fill the rest, which repair and moves need.
func (s Space) Crowded() bool { return s.Known && s.Room < max(s.used/4, record.MaxBlobSize) }

// KeptForWrites is the part of its space that the controller never fills by its own repairs.
func KeptForWrites(used, room int64) int64 { return (used + max(room, 0)) / 10 }

// KeptForWrites is that part of the space for pieces.
func (s Space) KeptForWrites() int64 { return KeptForWrites(s.used, s.Room) }

// ShortOfRoom returns the servers of the zones that have no more than that left. Writers can avoid a full server, but not its zone.
// space is indexed by server id.
func ShortOfRoom(c *config.Config, health place.Healths, space []Space) (short []config.ServerID) {
	counts := func(s *config.Server) bool { return s.Leaves == 0 && health[s.ID] != place.Down && space[s.ID].Known }
	surplus := map[string]int64{}
	for s := range c.Servers() {
		if counts(s) {
			surplus[s.ZoneKey()] += space[s.ID].Room - space[s.ID].KeptForWrites()
		}
	}
	for s := range c.Servers() {
		if counts(s) && surplus[s.ZoneKey()] <= 0 {
			short = append(short, s.ID)
		}
	}
	return short
}

// Spaces returns each server's space for pieces, by server id.
func (r *Heartbeats) Spaces(servers int) []Space {
	return byServer(r, servers, func(b Heartbeat) Space { return SpaceOf(b.Disks) })
}

// Usages is indexed by server id.
type Usages []wire.Usage

// Disks returns the use of each server's first disk, which has the records, by server id. One that has not reported has room.
func (r *Heartbeats) Disks(servers int) Usages {
	return byServer(r, servers, func(b Heartbeat) wire.Usage { return b.Usage })
}

// byServer goes by every server's last report, even from before a restart, which frees no space.
func byServer[T any](r *Heartbeats, servers int, of func(Heartbeat) T) []T {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make([]T, servers+1)
	for id := range all {
		all[id] = of(r.latest[config.ServerID(id)])
	}
	return all
}
