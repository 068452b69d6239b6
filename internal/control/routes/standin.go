package routes

import (
	"maps"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// A route is served by its home, with a stand-in for each owner that is away.
// A silence and a redeploy only make a server absent. Moves, drains and replacements only change a route's home.
// staff joins the two, whenever either changes. Each outcome is an ordinary window, so a wrong guess is safe.

// vacancyPoll is how often a route is reviewed while no server has room to stand in.
const vacancyPoll = 2 * time.Second

// presences returns each server's presence, by id.
func (d *Draft) presences() []core.Presence {
	if d.presence == nil {
		d.presence = d.Presences()
	}
	return d.presence
}

// noticePresences has every route with a vacancy or a stand-in reviewed, if a presence has changed or a stand-in has filled up.
func (d *Draft) noticePresences() {
	var full []int
	for id := range d.presences() {
		if d.Term.Servers[id].Borrowed > 0 && d.disks()[id].Full() {
			full = append(full, id)
		}
	}
	t := d.tracker
	if slices.Equal(d.presences(), t.presence) && slices.Equal(full, t.fullStandIns) && d.Term.ServersChanged == t.serversChanged {
		return
	}
	t.presence, t.fullStandIns, t.serversChanged = d.presences(), full, d.Term.ServersChanged
	for id, presence := range d.presences() {
		if s := &d.Term.Servers[id]; presence.Absent() || s.Lent > 0 {
			maps.Copy(d.Term.Dirty, s.Routes)
		}
	}
}

// restaff fixes and opens a window if the route's stand-ins are to change, and reports whether it has.
// The window needs no notice and no pre-copy, since the owners that stay can settle it.
func (d *Draft) restaff(r *config.Route, settled record.WindowNum) bool {
	last, back := r.Last(), r.HandBack()
	if !r.IsLent() && !slices.ContainsFunc(last.Owners[:], d.isAbsent) {
		return false
	}
	// A window that cannot settle would only add to those that requests must consult.
	if last.Num-settled >= MaxUnsettled || !canServe(d.Config, r, d.isUp) {
		return false
	}
	fix := config.Fix{Route: r.ID, Start: d.Now, Owners: d.staff(r, back.Owners)}
	switch {
	case r.IsLent() && fix.Owners == back.Owners:
		fix.Back, fix.Plan = true, config.StandInPlan
	case fix.Owners == last.Owners:
		return false
	}
	d.fixFor(r, back, fix)
	d.Open(r, last.Num+1)
	return true
}

// fixFor fixes a window that serves a home, and plans the hand-back to that home if the window has stand-ins.
func (d *Draft) fixFor(r *config.Route, back config.Planned, fix config.Fix) {
	lent := fix.Owners != back.Owners
	fix.Loan = lent || back.Loan
	d.Delta.Fix = append(d.Delta.Fix, fix)
	if r.IsLent() {
		d.unplan(r, r.Planned[:1])
	}
	if lent {
		d.Delta.Plan = append(d.Delta.Plan, config.Planning{Route: r.ID, Planned: back})
	}
}

// staff returns the owners of the route's next window, given its home from then on.
// An owner for which nobody can stand in keeps its place.
func (d *Draft) staff(r *config.Route, home config.Owners) config.Owners {
	owners, staying := home, len(home)
	for slot, id := range home {
		if d.isAway(r, id) {
			owners[slot] = 0
			staying--
		}
	}
	if owners == home {
		return home
	}
	v := place.Vacancy{Home: home}
	for _, id := range config.OwnersOf(r.Windows) {
		if r.OwnedBefore(id, d.Config.Server(id).Boot) {
			v.Restarted = append(v.Restarted, id)
		}
	}
	// After a second fault a stand-in gets the whole route, by its pull or by reads. A redeploy's one borrower is brief.
	if staying < r.Last().Quorum() || !slices.ContainsFunc(home[:], d.Resting) {
		v.Need = d.needOf(r)
		v.Need.Leave = d.keptFromStandIns()
	}
	// No stand-in changes its slot, so each is kept out of the others' vacancies from the start.
	for slot, id := range r.Last().Owners {
		if owners[slot] == 0 && !home.Has(id) {
			owners[slot] = id
		}
	}
	for slot, holder := range owners {
		if holder == home[slot] {
			continue
		}
		v.Owners, v.Slot = owners, slot
		v.Owners[slot] = 0
		owners[slot] = d.standIn(r, v, holder)
	}
	return owners
}

// standIn returns who is to have a vacant place. holder has it now, or is 0.
func (d *Draft) standIn(r *config.Route, v place.Vacancy, holder config.ServerID) config.ServerID {
	fit := holder != 0 && !d.isAbsent(holder) && !d.Leaving(holder) && !d.disks()[holder].Full()
	// A long chain gets no window that is only an improvement. A new controller does not know yet what would be one.
	if fit && (len(r.Windows) >= MaxChain || !d.Informed()) {
		return holder
	}
	// A holder that has restarted needs a new window anyway, and another server could serve that without copying.
	if fit && !BootedSince(d.Config, holder, r.Last()) {
		v.Holder = holder
	}
	if id := d.reserves().Fill(v); id != 0 {
		return id
	}
	d.passed(r, d.Elapsed+vacancyPoll)
	if holder != 0 {
		return holder
	}
	return v.Home[v.Slot]
}

// CanLend reports whether every absent server that serves the route could have a stand-in now.
func (d *Draft) CanLend(r *config.Route) bool {
	owners := d.staff(r, r.Home())
	return !slices.ContainsFunc(owners[:], d.isAbsent)
}

// reserves returns the chooser of stand-ins that all of the draft's decisions share.
func (d *Draft) reserves() *place.Reserves {
	if d.standIns != nil {
		return d.standIns
	}
	p := d.Placement()
	d.reserveIncoming(p)
	d.standIns = &place.Reserves{
		Placer: p, Borrowed: make([]int, len(d.Health)), Limit: max(1, slices.Max(p.Count)),
		Triples: d.Term.Triples, TriplePenalty: core.FullerForTriple,
	}
	for _, id := range p.Servers {
		d.standIns.Borrowed[id] = d.Term.Servers[id].Borrowed
		if d.presences()[id] == core.Present {
			d.standIns.Able = append(d.standIns.Able, id)
		}
	}
	return d.standIns
}

func (d *Draft) isUp(id config.ServerID) bool { return d.Health[id] == place.Up }

func (d *Draft) isAbsent(id config.ServerID) bool { return d.presences()[id].Absent() }

// isAway reports whether an owner of the route's home needs a stand-in. A lender needs one until it is present and has
// copied what it missed: it would serve nothing until it had pulled all that, and the stand-in serves meanwhile.
func (d *Draft) isAway(r *config.Route, id config.ServerID) bool {
	if r.Last().Owners.Has(id) || !r.Home().Has(id) {
		return d.isAbsent(id)
	}
	return d.presences()[id] != core.Present || d.isCopying(r, id) && !d.passed(r, d.Elapsed+2*core.Tick)
}

// isCopying reports whether a lender has yet to say that it has caught up on a route.
func (d *Draft) isCopying(r *config.Route, id config.ServerID) bool {
	b, reported := d.Term.Heartbeats.Last(d.Config.Server(id))
	if !reported {
		return true
	}
	if d.copying[id] == nil {
		d.copying[id] = core.RouteSet{}
		for _, route := range b.Standing.Copying {
			d.copying[id][route] = struct{}{}
		}
	}
	_, copying := d.copying[id][r.ID]
	return copying
}

// enlistStandIn renews a loan as no loan, which has its stand-in or borrower pull it, and reports whether it has.
// That is for a window that one owner has long since pulled, while another reports and gets no further.
// A window that is slow for everybody, as in a storm, would only be slower if its stand-in copied the route too.
func (d *Draft) enlistStandIn(r *config.Route, settled record.WindowNum, windows []windowProgress) bool {
	last := r.Last()
	if settled == last.Num || !last.Loan {
		return false
	}
	if keepers := r.Keepers(last); keepers == len(last.Owners) || keepers < last.Quorum() {
		return false // every owner is pulling already
	}
	i := slices.IndexFunc(windows, func(t windowProgress) bool { return t.window == last.Num })
	if i < 0 || d.Health.CountUp(last.Owners) < last.Quorum() || !d.passed(r, windows[i].firstPull+StalledAfter) {
		return false
	}
	if !canServe(d.Config, r, d.isUp) {
		return false
	}
	d.Delta.Fix = append(d.Delta.Fix, config.Fix{Route: r.ID, Start: d.Now, Owners: last.Owners})
	d.Open(r, last.Num+1)
	return true
}

// staffNewBucket returns the first owners for the draft's next new bucket, given its home. Placement picks an absent
// server if its zone has no other. It reports false if a redeploy is resting that server, and nobody can stand in.
func (d *Draft) staffNewBucket(home config.Owners) (config.Owners, bool) {
	if r := d.Config.Redeploy; (r == nil || r.Ended) && !slices.ContainsFunc(home[:], d.isAbsent) {
		return home, true
	}
	// Nothing else in this draft may use the new route's id, as a split would, or overlook the route, as a redeploy's
	// step would. Both wait for a draft in which no route is claimed.
	id := d.Config.LastRoute + config.RouteID(len(d.Delta.CreateBuckets)) + 1
	d.Claimed[id] = struct{}{}
	first := config.Window{Num: 1, Owners: home, FixedAt: d.Config.Version + 1}
	owners := d.staff(&config.Route{ID: id, Windows: []config.Window{first}}, home)
	// With one more fault in a small cluster, only a server that is down is left to stand in. The other two serve.
	if slot := slices.IndexFunc(owners[:], d.Resting); slot >= 0 {
		for _, id := range d.Placement().Servers {
			spare := owners
			spare[slot] = id
			if d.Health[id] == place.Down && !d.Resting(id) && !home.Has(id) && !owners.Has(id) && d.writable(spare) >= config.Quorum {
				owners = spare
				break
			}
		}
	}
	if slices.ContainsFunc(owners[:], d.Resting) {
		return home, false
	}
	if owners != home {
		d.Delta.Plan = append(d.Delta.Plan, config.Planning{Route: id, Planned: config.HandBackTo(home, false)})
	}
	return owners, true
}
