package control

import (
	"errors"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

const (
	// auditPoll is how often the controller looks whether an audit is wanted.
	auditPoll = time.Second
	// lossesReported is the time in which owners count and report the files that an audit has marked as lost.
	lossesReported = 2 * time.Second
	// auditRetry is the least pause after an audit that failed, or could not decide on every file.
	auditRetry = 30 * time.Second
	// auditPassedOnFor is how long a server may take to answer a call that is passed on. It is what the caller allows.
	auditPassedOnFor = 3 * time.Second
)

// auditWhenWanted runs an audit whenever a holder has lost a piece that no other member has. The holder cannot tell
// whether a file needs that piece: only the records can. Audits take at most half of the time, however often they are wanted.
func (m *Member) auditWhenWanted() {
	for pause := auditPoll; m.tasks.Sleep(pause); {
		pause = auditPoll
		t := m.controller.Load()
		if t == nil || t.wantsAudit(m.Config()) <= config.Time(m.audited.Load()) {
			continue
		}
		began, since := t.Time.Now(), m.rt.Elapsed()
		m.opts.Log.Warn("starting an audit, since a damaged piece has no other copy")
		found, err := m.opts.Audit(func() bool { return m.tasks.Stopped() || m.controller.Load() != t })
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
func (t *controller) wantsAudit(c *config.Config) (latest config.Time) {
	for s := range c.Servers() {
		b, _ := t.Heartbeats.Last(s)
		if core.DescribeHealth(*t.Health.Load(), s.ID) == api.Up {
			latest = max(latest, b.Files.WantsAudit)
		}
	}
	return latest
}

// passOnAudit takes one call of an audit to its server. The address is the config's, so a call can go nowhere else.
func (m *Member) passOnAudit(req *wire.Request) *wire.Reply {
	s := m.Config().Server(req.To)
	if s == nil || m.opts.Servers == nil {
		return wire.Fail(errors.New("this member has no way to that server"))
	}
	reply, err := wire.Call(m.rt, m.opts.Servers, s.Address, &wire.Request{To: s.ID, Audit: req.Audit}, auditPassedOnFor)
	if err != nil {
		return wire.Fail(err)
	}
	return reply
}
