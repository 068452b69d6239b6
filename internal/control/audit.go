package control

import (
	"slices"
	"time"

	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

const (
	// auditPoll is how often the controller looks whether an audit is wanted.
	auditPoll = time.Second
	// lossesReported is the time in which owners count and report the files that an audit has marked as lost.
	lossesReported = 2 * time.Second
	// auditRetry is the least pause after an audit that failed, or could not decide on every file.
	auditRetry = 30 * time.Second
)

// auditWhenWanted runs an audit whenever a holder has lost a piece that no other member has. The holder cannot tell
// whether a file needs that piece: only the records can. Audits take at most half of the time, however often they are wanted.
func (m *Member) auditWhenWanted() {
	for pause := auditPoll; m.tasks.Sleep(pause); {
		pause = auditPoll
		t := m.term.Load()
		if t == nil || m.heartbeats.wantsAudit(m.Config(), *t.health.Load()) <= config.Time(m.audited.Load()) {
			continue
		}
		began, since := t.time.now(), m.rt.Elapsed()
		m.opts.Log.Warn("starting an audit, since a damaged piece has no other copy")
		found, err := m.opts.Audit(func() bool { return m.tasks.Stopped() || m.term.Load() != t })
		pause = max(pause, m.rt.Elapsed()-since)
		if err == nil && found.Unreachable > 0 {
			err = found.Err()
		}
		if err != nil {
			m.opts.Log.Warn("the audit will be repeated", "error", err)
			pause = max(pause, auditRetry)
			continue
		}
		m.opts.Log.Info("the audit has ended", "checked", found.Checked, "short", found.Short, "lost", len(found.Lost))
		// Status must count the lost files before it stops saying that some may be.
		m.tasks.Sleep(lossesReported)
		m.audited.Store(int64(began))
	}
}

// wantsAudit returns the latest time from which a server that is up wants an audit to begin, or zero.
func (r *heartbeats) wantsAudit(c *config.Config, health place.Healths) (latest config.Time) {
	for s := range c.Servers() {
		b, _ := r.last(s)
		if describeHealth(health, s.ID) == api.Up {
			latest = max(latest, b.files.WantsAudit)
		}
	}
	return latest
}

// countFiles adds the lost files and the garbage to a status whose servers are in order of id.
//
// A route counts by the owner that shows the most: one that has just joined it, or has only borrowed it, may lack the marks.
// One that is down may have missed a deletion, so it counts only while no owner is up.
func (m *Member) countFiles(s *api.Status, c *config.Config) {
	lost := map[config.RouteID]int64{}
	isUp := func(id config.ServerID) bool { return s.Servers[id-1].Health != api.Down }
	for server := range c.Servers() {
		b, _ := m.heartbeats.last(server)
		if isUp(server.ID) {
			s.Garbage += b.files.Garbage
			s.Auditing = s.Auditing || m.opts.Audit != nil && b.files.WantsAudit > config.Time(m.audited.Load())
		}
		for _, loss := range b.files.Lost {
			r := c.Route(loss.Route)
			if r == nil {
				continue
			}
			owners := config.OwnersOf(r.Windows)
			if slices.Contains(owners, server.ID) && (isUp(server.ID) || !slices.ContainsFunc(owners, isUp)) {
				lost[r.ID] = max(lost[r.ID], loss.Files)
			}
		}
	}
	for _, files := range lost {
		s.Lost += files
	}
}
