package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

// configWait is how long a request waits for this member to read a config that is known to exist.
const configWait = 500 * time.Millisecond

func notLeader() *wire.Reply { return &wire.Reply{Status: wire.NotLeader} }

func notReady(problem string) *wire.Reply {
	return &wire.Reply{Status: wire.NotReady, Problem: problem}
}

// Handle is the member's wire.Handler.
func (m *Member) Handle(req *wire.Request) *wire.Reply {
	switch t := m.term.Load(); {
	case req.Watch != nil:
		return m.feed.Answer(req.Watch)
	case t == nil:
		return notLeader()
	case req.Report != nil:
		return m.report(t, req.From, req.Report)
	case req.Witness != nil:
		return m.read(func(c *config.Config) *wire.Reply {
			return &wire.Reply{Version: c.Version, Witness: m.heartbeats.witness(c.Server(req.Witness.Server))}
		})
	case req.Latest != nil:
		return m.read(func(c *config.Config) *wire.Reply {
			now := t.time.read()
			return &wire.Reply{Version: c.Version, Time: &now, Cluster: c.Cluster}
		})
	case req.Register != nil:
		return t.requests.submit(func(d *draft) *wire.Reply { return d.register(req.Register) })
	case req.Bucket != nil:
		return t.requests.submit(func(d *draft) *wire.Reply { return d.changeBucket(req.Bucket) })
	case req.Admin != nil:
		return m.command(t, req.Admin, req.Payload)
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
func (m *Member) report(t *term, from wire.Sender, report *wire.Report) *wire.Reply {
	c, ok := m.feed.Await(max(from.Config, from.Boot), configWait)
	if !ok {
		return notLeader()
	}
	if c.Server(from.Server) == nil {
		return wire.Fail(fmt.Errorf("server %d has not registered", from.Server))
	}
	m.heartbeats.hear(from, report)
	t.progress.add(c, from.Server, report.Progress)
	t.holdings.add(c, from, report.Groups, m.rt.Elapsed())
	t.loads.add(c, from.Server, report.Loads, m.rt.Elapsed())
	// If the server hears no answers, its reports may be arriving late, and its clocks would look slow.
	if report.Term != 0 {
		t.time.hear(from.Server, report)
	}
	now := t.time.read()
	return &wire.Reply{Version: c.Version, Report: new(*t.advice.Load()), Time: &now}
}

func (m *Member) command(t *term, from *wire.Admin, payload []byte) *wire.Reply {
	switch from.Command {
	case api.CommandMove:
		return order(t, from, payload, (*draft).move)
	case api.CommandSplit:
		return order(t, from, payload, (*draft).split)
	case api.CommandRedeploy:
		return order(t, from, payload, (*draft).redeploy)
	case api.CommandDrain:
		return order(t, from, payload, (*draft).drain)
	case api.CommandDrainDir:
		return order(t, from, payload, (*draft).drainDir)
	case api.CommandUndrain:
		return order(t, from, payload, (*draft).undrain)
	case api.CommandRebalance:
		return order(t, from, payload, (*draft).rebalance)
	case api.CommandSalvage:
		return order(t, from, payload, (*draft).salvage)
	case api.CommandCancel:
		return order(t, from, payload, (*draft).cancel)
	case api.CommandCreateKey:
		return order(t, from, payload, (*draft).createKey)
	case api.CommandRevokeKey:
		return order(t, from, payload, (*draft).revokeKey)
	case api.CommandQuota:
		return order(t, from, payload, (*draft).setQuota)
	case api.CommandKeys:
		return query(m, payload, listKeys)
	case api.CommandStatus:
		return m.read(func(c *config.Config) *wire.Reply { return result(m.status(t, c), nil) })
	case api.CommandRoutes:
		return query(m, payload, func(c *config.Config, query api.RoutesQuery) (*api.RoutesPage, error) {
			return listRoutes(c, t.time.now(), query)
		})
	case api.CommandOverview:
		return m.read(func(c *config.Config) *wire.Reply { return result(m.overview(t, c)) })
	case api.CommandChanges:
		return query(m, payload, listChanges)
	case api.CommandProgress:
		return query(m, payload, t.planProgress)
	}
	return wire.Fail(fmt.Errorf("the controller has no command %q", from.Command))
}

// query runs a command that only reads.
func query[Args, Result any](m *Member, payload []byte, run func(*config.Config, Args) (*Result, error)) *wire.Reply {
	var args Args
	if err := json.Unmarshal(payload, &args); err != nil {
		return wire.Fail(err)
	}
	return m.read(func(c *config.Config) *wire.Reply { return result(run(c, args)) })
}

// order runs a command that changes plans. It may touch any route, so it gets a draft in which none is claimed.
func order[Args, Result any](t *term, from *wire.Admin, payload []byte, run func(*draft, *Args) (*Result, error)) *wire.Reply {
	var args Args
	if err := json.Unmarshal(payload, &args); err != nil {
		return wire.Fail(err)
	}
	return t.requests.submit(func(d *draft) *wire.Reply {
		if !d.isFree() {
			return nil
		}
		before := d.delta.Msgsize()
		value, err := run(d, &args)
		if d.delta.Msgsize() != before {
			noteChange(d, from, &args)
		}
		if errors.Is(err, errUnmeasured) {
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
	return &wire.Reply{Payload: payload}
}
