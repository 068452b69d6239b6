package routes

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
)

// headroom is the disk space that a route takes for each byte of its live records, once its garbage is compacted.
const headroom = 1.1

// disks returns the reports as they were when the draft first asked.
func (d *Draft) disks() core.Usages {
	if d.reported == nil {
		d.reported = d.Term.Heartbeats.Disks(d.Config.ServerCount())
	}
	return d.reported
}

// awaitSizes puts off a move until a new controller has heard the routes' sizes, unless any server could hold them all.
func (d *Draft) awaitSizes() error {
	if d.Elapsed-d.Term.Began >= core.MeasuredAfter {
		return nil
	}
	var stored int64
	for _, disk := range d.disks() {
		stored += disk.Used
	}
	if slices.Min(d.roomsNow()) < float64(stored) {
		return core.ErrUnmeasured
	}
	return nil
}

// writable counts the owners that can store a new file. A route needs two.
func (d *Draft) writable(owners config.Owners) (n int) {
	for _, id := range owners {
		if d.Health[id] != place.Down && !d.disks()[id].Full() {
			n++
		}
	}
	return n
}

// roomsNow goes by the free space alone, which is enough to place a route that has no records.
func (d *Draft) roomsNow() place.Rooms {
	room := place.UnlimitedRooms(len(d.Health))
	for id, disk := range d.disks() {
		if disk.Known() {
			room[id] = float64(disk.Room()) / headroom
		}
	}
	return room
}

// reserveIncoming takes from the placer's rooms what the servers have yet to copy for moves that are planned or
// under way. It compares all that a server must hold with its capacity, so a copy that is half done counts once.
func (d *Draft) reserveIncoming(p *place.Placer) {
	if d.reservedIn == p {
		return
	}
	d.reservedIn = p
	committed, uncopied := make([]float64, len(p.Room)), make([]float64, len(p.Room))
	for r := range d.Config.Routes() {
		bytes := d.tracker.loads.of(r).Records
		for _, id := range keepersOf(r) {
			committed[id] += bytes
		}
		if r.IsLent() && r.Keepers(r.Last()) >= r.Last().Quorum() {
			for _, id := range r.StandIns() {
				uncopied[id] += bytes
			}
		}
	}
	for id, disk := range d.disks() {
		if disk.Known() {
			p.Room[id] = min(p.Room[id]-uncopied[id], float64(disk.Used+disk.Room())/headroom-committed[id])
		}
	}
}

// keepersOf returns the servers that hold all of a route, or may come to.
func keepersOf(r *config.Route) []config.ServerID {
	keepers := config.OwnersOf(r.Windows)
	for _, p := range r.Planned {
		for _, id := range p.Owners {
			if !slices.Contains(keepers, id) {
				keepers = append(keepers, id)
			}
		}
	}
	return keepers
}

// keptFromStandIns returns the room that stand-ins must leave on each server. On one that is nearly full it is half of
// what is left, so that small routes are covered there too.
func (d *Draft) keptFromStandIns() place.Rooms {
	if d.spared == nil {
		d.spared = d.keptForWrites()
		for id, disk := range d.disks() {
			d.spared[id] = min(d.spared[id], float64(disk.Room())/2)
		}
	}
	return d.spared
}

func (d *Draft) needOf(r *config.Route) place.Need {
	return place.Need{Bytes: d.tracker.loads.of(r).Records, Keepers: keepersOf(r)}
}

// noRoom explains that a route cannot go to the server that would have been chosen, or that was named.
func (d *Draft) noRoom(r *config.Route, id config.ServerID, c place.Need) error {
	const mib = 1 << 20
	return fmt.Errorf("no room for a route of bucket %q: its records need %.1f MiB, and the first disk of %s has %.1f MiB left "+
		"after the routes that it is due to get; delete files or add servers",
		d.Config.Bucket(r.Span.Bucket).Name, c.CostTo(id)/mib, d.Config.Server(id).Name, max(d.Placement().Room[id], 0)/mib)
}

// heldForRoom keeps a planned window from taking a route that can store files to owners that have filled up since
// it was planned. A hand-back is never held, since a loan cannot complete.
func (d *Draft) heldForRoom(r *config.Route, p config.Planned) bool {
	if p.Back || d.writable(p.Owners) >= min(config.Quorum, d.writable(r.Last().Owners)) {
		return false
	}
	d.passed(r, d.Elapsed+core.MaintainEvery) // nothing else would have the route reviewed when there is room
	return true
}
