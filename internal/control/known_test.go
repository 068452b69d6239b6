package control

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// The reading calls for eighths. But the first upper half moves whole, and cannot split until that move has completed.
func TestARouteThatSwampsItsOwnersSwampsNoOthersAsItSpreads(t *testing.T) {
	var largest float64
	withCluster(t, 24, Options{}, func(c *cluster) {
		c.create(1)
		r := c.routes()[0]
		id := r.Last().Owners[0]
		loads := []wire.RouteLoad{{Route: r.ID, Ops: 2000, Strain: 1}}
		from := wire.Sender{Server: id, Boot: c.config().Server(id).Boot}
		c.call(&wire.Request{From: from, Report: &wire.Report{Loads: loads}})
		time.Sleep(4 * time.Second)
		shares := map[config.ServerID]float64{}
		for _, part := range c.routes() {
			for _, owner := range part.Last().Owners {
				shares[owner] += part.Span.Share()
				largest = max(largest, shares[owner])
			}
		}
	})
	if largest == 0 || largest == 1 {
		t.Fatal("the bucket has not begun to spread")
	}
	var broken error
	if largest > 0.25 {
		broken = fmt.Errorf("after the first step, one server has %.0f%% of the bucket", 100*largest)
	}
	known.Bug(t, broken)
}

// auditedServers is a member's way to servers that find nothing in an audit, if it reaches them.
type auditedServers struct {
	*cluster
	reached bool
	pages   *atomic.Int64
}

func (n auditedServers) Send(address string, req *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	switch {
	case address == "0" || address == "1":
		n.cluster.Send(address, req, timeout, done)
	case n.reached:
		n.pages.Add(1)
		go done(&wire.Reply{Audit: &wire.AuditPage{Last: true}}, nil)
	default:
		time.AfterFunc(timeout, func() { done(nil, wire.ErrTimeout) })
	}
}

// The servers' reports arrive, as they do when another member passes them on. The audit's calls have no such way.
func TestAWantedAuditRunsThoughTheControllerReachesNoServer(t *testing.T) {
	var pages atomic.Int64
	var controllers atomic.Pointer[admin.Client]
	var broken error
	opts := Options{Audit: func(abandoned func() bool) (*api.Audited, error) { return controllers.Load().AuditAll(abandoned) }}
	withCluster(t, 3, opts, func(c *cluster) {
		client := func(reaches bool) *admin.Client {
			return admin.NewClient(c.rt, auditedServers{c, reaches, &pages}, []string{"0", "1"})
		}
		c.start(&fakeLedger{fakeLog: c.log}, Options{Audit: client(true).AuditAll})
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
		if !audits(false) {
			broken = errors.New("no file has been checked in two minutes, though another member reaches every server")
		}
		equal(c, "whether a controller that reaches the servers audits", audits(true), true)
	})
	known.Bug(t, broken)
}

// Each route then depends on its owner in the third zone.
func TestACutBetweenTwoZonesShowsRoutesAsExposed(t *testing.T) {
	var broken error
	withFleet(t, 6, 12, func(f *fleet) {
		near, far := []config.ServerID{1, 4}, []config.ServerID{2, 5}
		f.miss(near, far)
		f.miss(far, near)
		time.Sleep(30 * time.Second)
		if f.routeCounts().Exposed == 0 {
			broken = errors.New("no route shows as exposed, though two of each one's owners do not reach each other")
		}
	})
	known.Bug(t, broken)
}
