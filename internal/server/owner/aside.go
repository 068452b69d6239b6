package owner

import (
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

// A disk that was rolled back has records from before its routes' floors. Rule 7 would drop them, on the word of the
// config that others hold all that they do. But the others may have been restored from backups too. So such records are
// set aside (rule D4): they stay where they are, and the server takes no part in their route, until
//
//   - owners that hold the route have shown up, and the records are dropped; or
//   - a salvage finds no owner that holds it, and the records are taken up again.

// predatesLoss reports whether a route's records came with a disk that was lost or in doubt, and no floor has passed them since.
func (o *Owner) predatesLoss(v view, h *holding) bool {
	return h.loaded && v.route != nil && v.route.Windows[0].FixedAt <= v.config.Server(o.Self).Proven()
}

// isAside reports whether records that rule 7 would drop must stay as they are. It takes them up if a salvage calls for that.
func (o *Owner) isAside(v view, h *holding) bool {
	if !o.predatesLoss(v, h) {
		return false
	}
	switch r := v.route; {
	case r.Floor() == h.Floor, r.Floor() == h.Finished:
		return false
	case r.Window(r.AllPulled).Quorum() == 0:
		h.raiseFloor(r.Floor())
		h.Cursors, h.floorSince = nil, o.Runtime.Elapsed()
		o.save(h)
		return false
	}
	return !o.othersHold(v)
}

// othersHold reports whether other servers have shown that they hold all that was acknowledged on a route up to its settled window.
func (o *Owner) othersHold(v view) bool {
	settled := v.route.Window(v.route.Settled)
	if settled.FixedAt > v.config.Server(o.Self).Proven() {
		return true // two owners have pulled since the loss
	}
	// If this server owns the window and has not lost its disk, it has had no part in it, and one other owner has all that is left.
	voters := []config.Voter{{Server: o.Self, Since: v.config.Server(o.Self).Lost}}
	for _, id := range settled.Owners {
		if o.HasShownUp(v.config, id) {
			voters = append(voters, config.Voter{Server: id, Since: v.config.Server(id).Lost})
		}
	}
	return settled.Votes(voters) >= settled.Quorum()
}

// keepsTombstones reports whether a route's floor says nothing of what its owners have in common. Backups of different ages
// are then being merged, or may yet be, and a tombstone in one must reach the owners that have its file from another.
func (o *Owner) keepsTombstones(v view) bool {
	return v.aside || v.route != nil && v.route.IsRestoring()
}

func (o *Owner) keepsTombstoneOf(k record.Key) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.Feed.Current()
	r := c.RouteOf(k)
	return r != nil && o.keepsTombstones(o.apply(c, r.ID))
}

// Backups returns the routes of which this server has records from before it failed the disk check, for a salvage to choose from.
// It is called often, and so also ends the wait of the records that are aside.
func (o *Owner) Backups() (backups []wire.Backup) {
	version := uint64(o.Feed.Current().Version)
	if !o.mayHaveBackups.Load() || o.noBackupsIn.Load() == version {
		return nil
	}
	for _, id := range o.Held() {
		o.ApplyConfig(id) // so that the first report has the halves of routes that have been split
	}
	left, watched := false, false
	for _, id := range o.Held() {
		o.mu.Lock()
		v := o.applyConfig(id)
		if h := o.held.Get(id); h != nil && o.predatesLoss(v, h) {
			left = true
			// What a disk in doubt still uses is no backup: its server is one of the route's survivors.
			isBackup := v.aside || v.route.Windows[0].FixedAt <= v.config.Server(o.Self).Lost
			watched = watched || isBackup
			if files, _ := o.Store.Size(h.Span.Bucket); files > 0 && isBackup {
				backups = append(backups, wire.Backup{Route: id, Finished: h.Finished, Files: files})
			}
		} else if v.route == nil {
			left, watched = true, true // it may have been split, and the next call finds its halves
		}
		o.mu.Unlock()
	}
	o.mayHaveBackups.Store(left)
	if !watched {
		o.noBackupsIn.Store(version)
	}
	return backups
}
