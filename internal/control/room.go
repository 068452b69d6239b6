package control

import (
	"fmt"
	"slices"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// headroom is the disk space that a route takes for each byte of its live records, once its garbage is compacted.
const headroom = 1.1

// disks holds what each server last reported of its first disk, which has the records, by server id. One that has not reported is taken to have room.
type disks []wire.Usage

// disks returns every server's last report, even from before a restart, which frees no space.
func (r *heartbeats) disks(servers int) disks {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make(disks, servers+1)
	for id, b := range r.latest {
		if int(id) <= servers {
			all[id] = b.usage
		}
	}
	return all
}

// disks returns the reports as they were when the draft first asked.
func (d *draft) disks() disks {
	if d.reported == nil {
		d.reported = d.term.member.heartbeats.disks(d.config.ServerCount())
	}
	return d.reported
}

// awaitSizes puts off a move until a new controller has heard the routes' sizes, unless any server could hold them all.
func (d *draft) awaitSizes() error {
	if d.elapsed-d.term.began >= measuredAfter {
		return nil
	}
	var stored int64
	for _, disk := range d.disks() {
		stored += disk.Used
	}
	if slices.Min(d.roomsNow()) < float64(stored) {
		return errUnmeasured
	}
	return nil
}

// writable counts the owners that can store a new file. A route needs two.
func (d *draft) writable(owners config.Owners) (n int) {
	for _, id := range owners {
		if d.health[id] != place.Down && !d.disks()[id].Full() {
			n++
		}
	}
	return n
}

// roomsNow goes by the free space alone, which is enough to place a route that has no records.
func (d *draft) roomsNow() place.Rooms {
	room := place.UnlimitedRooms(len(d.health))
	for id, disk := range d.disks() {
		if disk.Known() {
			room[id] = float64(disk.Room()) / headroom
		}
	}
	return room
}

// reserveIncoming takes from the placer's rooms what the servers have yet to copy for moves that are planned or
// under way. It compares all that a server must hold with its capacity, so a copy that is half done counts once.
func (d *draft) reserveIncoming(p *place.Placer) {
	if d.reservedIn == p {
		return
	}
	d.reservedIn = p
	committed := make([]float64, len(p.Room))
	for r := range d.config.Routes() {
		bytes := d.term.loads.of(r).Records
		for _, id := range keepersOf(r) {
			committed[id] += bytes
		}
	}
	for id, disk := range d.disks() {
		if disk.Known() {
			p.Room[id] = min(p.Room[id], float64(disk.Used+disk.Room())/headroom-committed[id])
		}
	}
}

// keepersOf returns the servers that hold all of a route, or will. Borrowers copy no old records.
func keepersOf(r *config.Route) []config.ServerID {
	keepers := slices.Clone(r.Windows[0].Owners[:])
	add := func(owners config.Owners, loan bool) {
		for _, id := range owners {
			if !loan && !slices.Contains(keepers, id) {
				keepers = append(keepers, id)
			}
		}
	}
	for _, w := range r.Windows[1:] {
		add(w.Owners, w.Loan)
	}
	for _, p := range r.Planned {
		add(p.Owners, p.Loan)
	}
	return keepers
}

func (d *draft) needOf(r *config.Route) place.Need {
	return place.Need{Bytes: d.term.loads.of(r).Records, Keepers: keepersOf(r)}
}

// noRoom explains that a route cannot go to the server that would have been chosen, or that was named.
func (d *draft) noRoom(r *config.Route, id config.ServerID, c place.Need) error {
	const mib = 1 << 20
	return fmt.Errorf("no room for a route of bucket %q: its records need %.1f MiB, and the first disk of %s has %.1f MiB left "+
		"after the routes that it is due to get; delete files or add servers",
		d.config.Bucket(r.Span.Bucket).Name, c.CostTo(id)/mib, d.config.Server(id).Name, max(d.placement().Room[id], 0)/mib)
}

// heldForRoom keeps a planned window from taking a route that can store files to owners that have filled up since
// it was planned. A hand-back is never held, since a loan cannot complete.
func (d *draft) heldForRoom(r *config.Route, p config.Planned) bool {
	if p.Back || d.writable(p.Owners) >= min(config.Quorum, d.writable(r.Last().Owners)) {
		return false
	}
	d.passed(r, d.elapsed+maintainEvery) // nothing else would have the route reviewed when there is room
	return true
}
