package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/control/orders"
	"baton.example/baton/internal/control/place"
	"baton.example/baton/internal/control/routes"
	"baton.example/baton/internal/control/status"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// configWait is how long a request waits for this member to read a config that is known to exist.
const configWait = 500 * time.Millisecond

func notLeader() *wire.Reply { return &wire.Reply{Status: wire.NotLeader} }

// Handle is the member's wire.Handler.
func (m *Member) Handle(req *wire.Request) *wire.Reply {
	switch t := m.controller.Load(); {
	case req.Watch != nil:
		return m.feed.Answer(req.Watch)
	case req.Audit != nil:
		return m.passOnAudit(req)
	case t == nil:
		return notLeader()
	case req.Report != nil:
		return m.report(t, req.From, req.Report)
	case req.Witness != nil:
		return m.read(func(c *config.Config) *wire.Reply {
			return &wire.Reply{Version: c.Version, Witness: m.heartbeats.Witness(c.Server(req.Witness.Server))}
		})
	case req.Latest != nil:
		return m.read(func(c *config.Config) *wire.Reply {
			now := t.Time.Read()
			return &wire.Reply{Version: c.Version, Time: &now, Cluster: c.Cluster}
		})
	case req.Register != nil:
		return t.requests.submit(func(d *orders.Draft) *wire.Reply { return register(d.Draft, req.Register) })
	case req.Bucket != nil:
		return t.requests.submit(func(d *orders.Draft) *wire.Reply { return d.Routes.ChangeBucket(req.Bucket) })
	case req.Admin != nil:
		return m.command(t, req.Admin, req.Attachment)
	}
	return wire.Fail(errors.New("a control member does not answer this request"))
}

// read answers from a config that is no older than the request.
func (m *Member) read(answer func(*config.Config) *wire.Reply) *wire.Reply {
	latest, err := m.opts.Ledger.Latest()
	if err != nil {
		return notLeader()
	}
	c, ok := m.feed.Await(latest, configWait)
	if !ok {
		return notLeader()
	}
	return answer(c)
}

// report never waits for the controller's task, so a slow ledger does not make servers look dead.
func (m *Member) report(t *controller, from wire.Sender, report *wire.Report) *wire.Reply {
	c, ok := m.feed.Await(max(from.Config, from.Boot), configWait)
	if !ok {
		return notLeader()
	}
	if c.Server(from.Server) == nil {
		return wire.Fail(fmt.Errorf("server %d has not registered", from.Server))
	}
	t.Routes.Hear(c, from.Server, report)
	t.Groups.Hear(c, from, report)
	m.heartbeats.Hear(from, report) // last, so that whoever sees it sees the news that came with it
	// If the server hears no answers, its reports may be arriving late, and its clocks would look slow.
	if report.Term != 0 {
		t.Time.Hear(from.Server, report)
	}
	now, advice := t.Time.Read(), *t.advice.Load()
	advice.RollCall = t.LastRollCall(from.Server)
	return &wire.Reply{Version: c.Version, Report: &advice, Time: &now}
}

func (m *Member) command(t *controller, from *wire.Admin, payload []byte) *wire.Reply {
	switch from.Command {
	case api.CommandMove:
		return order(t, from, payload, (*orders.Draft).Move)
	case api.CommandSplit:
		return order(t, from, payload, (*orders.Draft).Split)
	case api.CommandRedeploy:
		return order(t, from, payload, (*orders.Draft).Redeploy)
	case api.CommandDrain:
		return order(t, from, payload, (*orders.Draft).Drain)
	case api.CommandDrainDir:
		return order(t, from, payload, (*orders.Draft).DrainDir)
	case api.CommandUndrain:
		return order(t, from, payload, (*orders.Draft).Undrain)
	case api.CommandRebalance:
		return order(t, from, payload, (*orders.Draft).Rebalance)
	case api.CommandResume:
		return order(t, from, payload, (*orders.Draft).Resume)
	case api.CommandSalvage:
		return order(t, from, payload, (*orders.Draft).Salvage)
	case api.CommandCancel:
		return order(t, from, payload, (*orders.Draft).Cancel)
	case api.CommandCreateKey:
		return order(t, from, payload, atPrimary((*orders.Draft).CreateKey))
	case api.CommandRevokeKey:
		return order(t, from, payload, atPrimary((*orders.Draft).RevokeKey))
	case api.CommandRevokeExpired:
		return order(t, from, payload, atPrimary((*orders.Draft).RevokeExpired))
	case api.CommandQuota:
		return order(t, from, payload, atPrimary((*orders.Draft).SetQuota))
	case api.CommandLimit:
		return order(t, from, payload, atPrimary((*orders.Draft).SetLimit))
	case api.CommandImportKey:
		return order(t, from, payload, atPrimary((*orders.Draft).ImportKey))
	case api.CommandImportBucket:
		return order(t, from, payload, atPrimary((*orders.Draft).ImportBucket))
	case api.CommandCreateCredential:
		return order(t, from, payload, (*orders.Draft).CreateCredential)
	case api.CommandRevokeCredential:
		return order(t, from, payload, (*orders.Draft).RevokeCredential)
	case api.CommandDemote:
		return order(t, from, payload, (*orders.Draft).Demote)
	case api.CommandPromote:
		return order(t, from, payload, (*orders.Draft).Promote)
	case api.CommandAcceptBreak:
		return order(t, from, payload, (*orders.Draft).AcceptBreak)
	case api.CommandCarryTeams:
		return order(t, from, payload, (*orders.Draft).CarryTeams)
	case api.CommandRenewBucket:
		return order(t, from, payload, (*orders.Draft).RenewBucket)
	case api.CommandReportStandby:
		return query(m, payload, t.HearStandby)
	case api.CommandCredentials:
		return query(m, payload, orders.ListCredentials)
	case api.CommandCheckCredential:
		return query(m, payload, orders.CheckCredential)
	case api.CommandRevoked:
		return query(m, payload, orders.ListRevoked)
	case api.CommandBuckets:
		return query(m, payload, orders.ListBuckets)
	case api.CommandKeys:
		return query(m, payload, orders.ListKeys)
	case api.CommandStatus:
		m.awaitHealth(t)
		return query(m, payload, t.QueryStatus)
	case api.CommandRoutes:
		return query(m, payload, func(c *config.Config, query api.RoutesQuery) (*api.RoutesPage, error) {
			return routes.List(c, t.Time.Now(), query)
		})
	case api.CommandOverview:
		return m.read(func(c *config.Config) *wire.Reply { return result(t.Overview(c)) })
	case api.CommandChanges:
		return query(m, payload, status.ListChanges)
	case api.CommandProgress:
		return query(m, payload, t.PlanProgress)
	}
	return wire.Fail(fmt.Errorf("the controller has no command %q", from.Command))
}

// awaitHealth waits until a new controller has heard from each server, or found it down. Until then it would count on the dead.
func (m *Member) awaitHealth(t *controller) {
	isKnown := func() bool { return !slices.Contains((*t.Health.Load())[1:], place.Unknown) }
	for !isKnown() && m.rt.Elapsed()-t.Began < core.MeasuredAfter && m.controller.Load() == t {
		env.Sleep(m.rt, core.Tick)
	}
}

// query runs a command that only reads.
func query[Args, Result any](m *Member, payload []byte, run func(*config.Config, Args) (*Result, error)) *wire.Reply {
	var args Args
	if err := json.Unmarshal(payload, &args); err != nil {
		return wire.Fail(err)
	}
	return m.read(func(c *config.Config) *wire.Reply { return result(run(c, args)) })
}

// decision carries out an order on a draft.
type decision[Args, Result any] = func(*orders.Draft, *Args) (*Result, error)

// atPrimary refuses an order at a standby, whose teams are its source's (rule S6).
func atPrimary[Args, Result any](run decision[Args, Result]) decision[Args, Result] {
	return func(d *orders.Draft, args *Args) (*Result, error) {
		if d.IsStandby() {
			return nil, core.ErrStandby
		}
		return run(d, args)
	}
}

// order runs a command that changes plans. It may touch any route, so it gets a draft in which none is claimed.
func order[Args, Result any](t *controller, from *wire.Admin, payload []byte, run func(*orders.Draft, *Args) (*Result, error)) *wire.Reply {
	var args Args
	if err := json.Unmarshal(payload, &args); err != nil {
		return wire.Fail(err)
	}
	return t.requests.submit(func(d *orders.Draft) *wire.Reply {
		if !d.IsFree() {
			return nil
		}
		before := d.Delta.Msgsize()
		value, err := run(d, &args)
		if d.Delta.Msgsize() != before {
			orders.NoteChange(d, from, &args)
		}
		if errors.Is(err, core.ErrUnmeasured) {
			return nil
		}
		return result(value, err)
	})
}

func result[T any](value *T, err error) *wire.Reply {
	if err != nil {
		return wire.Fail(err)
	}
	payload, err := json.Marshal(value)
	if err != nil {
		return wire.Fail(err)
	}
	return &wire.Reply{Attachment: payload}
}

// Status returns nil unless the member is the controller. It does not ask the ledger, so it may lag.
func (m *Member) Status() *api.Status {
	if t := m.controller.Load(); t != nil {
		return t.Status(m.Config())
	}
	return nil
}

// Busiest is like Status, for the busiest buckets.
func (m *Member) Busiest() []api.BusyBucket {
	if t := m.controller.Load(); t != nil {
		return t.BusiestBuckets(m.Config())
	}
	return nil
}
