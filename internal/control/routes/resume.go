package routes

import (
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

// A machine that has rebooted cannot prove that its disk was not put back to a snapshot. Beside an owner that is down,
// its route stops (rule 8). To resume the route is to vouch for the disk on an operator's word.

// needsResume reports whether only the doubt about rebooted owners' disks keeps the servers that are alive from serving a route.
func needsResume(c *config.Config, r *config.Route, alive func(config.ServerID) bool) bool {
	return !canServe(c, r, alive) && serves(c, r, alive)
}

// inDoubt returns the owners that are alive, and would count for a further window of those consulted if their disks were proven.
func inDoubt(c *config.Config, r *config.Route, alive func(config.ServerID) bool) (ids []config.ServerID) {
	for _, w := range r.Consulted(r.Last().Num) {
		for _, id := range w.Owners {
			if s := c.Server(id); alive(id) && w.Counts(id, s.Lost) && !w.Counts(id, s.Proven()) && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// CountStopped adds a route that the servers which are alive cannot serve, and reports whether it is one.
func CountStopped(stopped *api.Stopped, c *config.Config, r *config.Route, alive func(config.ServerID) bool) bool {
	if canServe(c, r, alive) {
		return false
	}
	if !needsResume(c, r, alive) {
		stopped.ForSalvage.Add(awaitedBySalvage(c, r, alive, alive), nil)
		return true
	}
	var down, rebooted []string
	for _, id := range config.OwnersOf(r.Consulted(r.Last().Num)) {
		if !alive(id) {
			down = append(down, c.Server(id).Name)
		}
	}
	for _, id := range inDoubt(c, r, alive) {
		rebooted = append(rebooted, c.Server(id).Name)
	}
	stopped.ForResume.Add(down, rebooted)
	return true
}

func (d *Draft) notDown(id config.ServerID) bool { return d.Health[id] != place.Down }

// Resume frees the routes that need it. The operator's word is used for no other route, and for no later boot.
func (d *Draft) Resume(order *api.Resume) (*api.Resumed, error) {
	var stopped api.Stopped
	var waiting []*config.Route
	buckets := []string{}
	for r := range d.Config.Routes() {
		if CountStopped(&stopped, d.Config, r, d.notDown) && needsResume(d.Config, r, d.notDown) {
			waiting, buckets = append(waiting, r), append(buckets, d.Config.Bucket(r.Span.Bucket).Name)
		}
	}
	if err := d.checkTrust(waiting); err != nil {
		return nil, err
	}
	if !order.DryRun {
		for _, r := range waiting {
			d.resume(r)
			d.Claimed[r.ID] = struct{}{}
		}
	}
	slices.Sort(buckets)
	return &api.Resumed{Waiting: stopped.ForResume, Buckets: slices.Compact(buckets), DryRun: order.DryRun}, nil
}

// checkTrust refuses to resume routes on a disk that is known to have gone back. It first waits for the word of every server that is up.
func (d *Draft) checkTrust(routes []*config.Route) error {
	var doubted config.Version
	for _, r := range routes {
		for _, id := range inDoubt(d.Config, r, d.notDown) {
			s := d.Config.Server(id)
			if slices.ContainsFunc(r.Consulted(r.Last().Num), func(w config.Window) bool { return s.LacksWritesOf(&w) }) {
				return fmt.Errorf("the disk of %s has gone back, and may lack writes: start the servers that are down, "+
					"or restart %[1]s so that it counts as lost, and see `baton status`", s.Name)
			}
			doubted = max(doubted, s.Doubted)
		}
	}
	if doubted != 0 && !d.KnowsRefutations(doubted) {
		return core.ErrUnmeasured
	}
	return nil
}

func (d *Draft) resume(r *config.Route) {
	for _, id := range inDoubt(d.Config, r, d.notDown) {
		d.Delta.Vouch = append(d.Delta.Vouch, config.Vouching{Route: r.ID, Server: id, Resumed: true})
	}
}

// resumeUnasked resumes a route once none of its owners has booted or gone down for resume-after.
func (d *Draft) resumeUnasked(r *config.Route) {
	wait := d.Config.Settings.ResumeAfter
	if wait == 0 || !needsResume(d.Config, r, d.notDown) {
		return
	}
	var changed time.Duration
	for _, id := range config.OwnersOf(r.Consulted(r.Last().Num)) {
		changed = max(changed, d.Term.Servers[id].Seen, d.Term.Servers[id].DownSince)
	}
	if !d.passed(r, changed+wait) {
		return
	}
	if d.checkTrust([]*config.Route{r}) != nil {
		d.passed(r, d.Elapsed+core.Silence)
		return
	}
	d.resume(r)
	if change := (config.Change{Time: d.Now, By: "resume-after", Order: api.CommandResume}); !slices.Contains(d.Delta.Changes, change) {
		d.Delta.Changes = append(d.Delta.Changes, change)
	}
}
