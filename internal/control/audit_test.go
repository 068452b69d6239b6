package control

import (
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// auditedServers is a member's way to servers that find nothing in an audit, if it reaches them.
type auditedServers struct {
	*cluster
	reached bool
	pages   *atomic.Int64
}

func (n auditedServers) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	switch {
	case address == "0" && req.Audit != nil && !n.reached: // the controller, which can pass nothing on
		go done(wire.Fail(wire.ErrTimeout), nil)
	case address == "0" || address == "1":
		n.cluster.Send(address, req, timeout, done)
	case n.reached:
		n.pages.Add(1)
		go done(&wire.Reply{Audit: &wire.AuditPage{Last: true}}, nil)
	default:
		time.AfterFunc(timeout, func() { done(nil, wire.ErrTimeout) })
	}
}

// The servers' reports arrive, as they do when another member passes them on.
func TestAWantedAuditRunsThoughTheControllerReachesNoServer(t *testing.T) {
	var pages atomic.Int64
	var controllers atomic.Pointer[admin.Client]
	opts := Options{Audit: func(abandoned func() bool) (*api.Audited, error) { return controllers.Load().AuditAll(abandoned) }}
	opts.Servers = auditedServers{reached: true, pages: &pages}
	withCluster(t, 3, opts, func(c *cluster) {
		client := func(reaches bool) *admin.Client {
			return admin.NewClient(c.rt, auditedServers{c, reaches, &pages}, []string{"0", "1"})
		}
		c.create(1)
		c.silence(true, 1)
		audits := func(controllerReaches bool) bool {
			controllers.Store(client(controllerReaches))
			files := wire.FileReport{WantsAudit: config.TimeOf(time.Now())}
			for range 2 * time.Minute / reportEvery {
				time.Sleep(reportEvery)
				from := wire.Sender{Server: 1, Boot: c.config().Server(1).Boot}
				c.call(&wire.Request{From: from, Report: &wire.Report{Term: 1, Clock: config.TimeOf(time.Now()), Files: files}})
			}
			return pages.Load() > 0
		}
		equal(c, "whether a controller that reaches no server audits", audits(false), true)
		pages.Store(0)
		equal(c, "whether a controller that reaches the servers audits", audits(true), true)
	})
}
