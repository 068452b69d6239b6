package control

import (
	"fmt"
	"math"
	"slices"

	"baton.example/baton/internal/config"
	"baton.example/baton/internal/wire"
)

// headroom is the disk space that a route takes for each of its live bytes, once its garbage is compacted.
const headroom = 1.1

// disks holds what each server last reported of its disk, by server id. One that has not reported is taken to have room.
type disks []wire.Usage

// disks returns every server's last report, even from before a restart, which frees no space.
func (r *roster) disks(servers int) disks {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := make(disks, servers+1)
	for id, b := range r.beats {
		if int(id) <= servers {
			all[id] = b.usage
		}
	}
	return all
}

// disks returns the reports as they were when the draft first asked.
func (d *draft) disks() disks {
	if d.reported == nil {
		d.reported = d.term.member.roster.disks(d.config.ServerCount())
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
		if d.health[id] != down && !d.disks()[id].Full() {
			n++
		}
	}
	return n
}

// rooms holds, by server id, how many more live bytes each server can take.
type rooms []float64

func unlimitedRooms(places int) rooms { return slices.Repeat(rooms{math.Inf(1)}, places) }

// roomsNow goes by the free space alone, which is enough to place a route that has no bytes.
func (d *draft) roomsNow() rooms {
	room := unlimitedRooms(len(d.health))
	for id, disk := range d.disks() {
		if disk.Known() {
			room[id] = float64(disk.Room()) / headroom
		}
	}
	return room
}

// reserveIncoming takes from the placer's rooms what the servers have yet to copy for moves that are planned or
// under way. It compares all that a server must hold with its capacity, so a copy that is half done counts once.
func (d *draft) reserveIncoming(p *placer) {
	if p.reserved {
		return
	}
	p.reserved = true
	committed := make([]float64, len(p.room))
	for r := range d.config.Routes() {
		bytes := d.term.loads.of(r).bytes
		for _, id := range keepersOf(r) {
			committed[id] += bytes
		}
	}
	for id, disk := range d.disks() {
		if disk.Known() {
			p.room[id] = min(p.room[id], float64(disk.Used+disk.Room())/headroom-committed[id])
		}
	}
}

// keepersOf returns the servers that hold all of a route, or will. Borrowers copy no old bytes.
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

// cargo is what a route's new owners must find room for. Its zero value is a route that brings no bytes.
type cargo struct {
	bytes   float64
	keepers []config.ServerID // their rooms allow for it already
}

func (d *draft) cargoOf(r *config.Route) cargo { return cargo{d.term.loads.of(r).bytes, keepersOf(r)} }

func (c cargo) costTo(id config.ServerID) float64 {
	if slices.Contains(c.keepers, id) {
		return 0
	}
	return c.bytes
}

// fits reports whether a server could take the cargo, and new files after it.
func (r rooms) fits(id config.ServerID, c cargo) bool { return r[id] > c.costTo(id) }

// lacking returns a server of next, but not of old, that cannot take the cargo, or 0.
func (r rooms) lacking(old, next config.Owners, c cargo) config.ServerID {
	for _, id := range next {
		if !old.Has(id) && !r.fits(id, c) {
			return id
		}
	}
	return 0
}

// take counts the cargo against the servers that are in next and not in old. The old owners get nothing back,
// since they keep their copies until the new window is complete.
func (r rooms) take(old, next config.Owners, c cargo) {
	for _, id := range next {
		if !old.Has(id) {
			r[id] -= c.costTo(id)
		}
	}
}

// noRoom explains that a route cannot go to the server that would have been chosen, or that was named.
func (d *draft) noRoom(r *config.Route, id config.ServerID, c cargo) error {
	const mib = 1 << 20
	return fmt.Errorf("no room for a route of bucket %q: it needs %.1f MiB, and %s has %.1f MiB left after the routes that it is due to get; "+
		"delete files or add servers", d.config.Bucket(r.Span.Bucket).Name, c.costTo(id)/mib, d.config.Server(id).Name, max(d.placement().room[id], 0)/mib)
}

// heldForRoom keeps a planned window from taking a route that can store files to owners that have filled up since
// it was planned. A hand-back is never held, since a loan cannot complete.
func (d *draft) heldForRoom(r *config.Route, p config.Planned) bool {
	if p.Back || d.writable(p.Owners) >= min(config.Quorum, d.writable(r.Last().Owners)) {
		return false
	}
	d.passed(r, d.elapsed+choreEvery) // nothing else would have the route reviewed when there is room
	return true
}
