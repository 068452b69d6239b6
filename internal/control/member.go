package control

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"baton.example/baton/internal/control/core"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

const (
	followWait = 100 * time.Millisecond // also how soon a member notices that it leads

	compactDeltas = 4096
	compactBytes  = 16 << 20
	// compactDelay lets the other members read the deltas first, which spares them and their watchers a snapshot.
	compactDelay = 5 * time.Second
)

// Options configure a Member.
type Options struct {
	Runtime env.Runtime
	Ledger  Ledger
	// Members are the addresses of those that keep the ledger, for the config to name.
	Members []string
	// Settings are those of a new cluster. Zero means the defaults.
	Settings config.Settings
	// Overrides are applied to the cluster's settings whenever this member becomes the controller.
	Overrides config.Overrides
	// CompactEvery is the number of changes between snapshots. Zero means the default.
	CompactEvery int
	Log          *slog.Logger
	// Unsupported ends the process. It is called if the cluster has a format that this program does not speak.
	Unsupported func(error)
	// Audit, if set, checks every file. The controller calls it when a server asks for an audit.
	Audit func(abandoned func() bool) (*api.Audited, error)
	// Servers, if set, is the way by which this member passes on the calls of an audit whose controller reaches no server.
	Servers wire.Network
}

// Member is one member of the control plane.
type Member struct {
	opts       Options
	rt         env.Runtime
	tasks      *env.Group
	feed       *feed.Feed
	heartbeats *core.Heartbeats
	wake       env.Signal
	controller atomic.Pointer[controller] // nil unless it is the controller

	audited    atomic.Int64 // the config.Time at which the last audit began that it has seen through
	compacting atomic.Bool
	// Only the task that follows the ledger touches these.
	uncompacted struct{ deltas, bytes int }
	lastProblem string
}

// Start begins to follow the ledger.
func Start(opts Options) *Member {
	opts.Settings = cmp.Or(opts.Settings, config.DefaultSettings())
	opts.CompactEvery = cmp.Or(opts.CompactEvery, compactDeltas)
	m := &Member{
		opts: opts, rt: opts.Runtime, tasks: env.NewGroup(opts.Runtime),
		feed: feed.New(opts.Runtime, &config.Config{}), heartbeats: core.NewHeartbeats(opts.Runtime),
	}
	m.wake = m.tasks.NewSignal()
	m.tasks.Go(m.run)
	if opts.Audit != nil {
		m.rt.Go(m.auditWhenWanted) // Stop does not wait for its calls
	}
	return m
}

// Stop ends the member's tasks.
func (m *Member) Stop() { m.tasks.Stop() }

// Config returns the newest config that this member has read.
func (m *Member) Config() *config.Config { return m.feed.Current() }

func (m *Member) run() {
	for !m.tasks.Stopped() {
		var err error
		if m.opts.Ledger.Leads() {
			err = m.lead()
		} else {
			_, err = m.follow(followWait)
			m.compact()
		}
		if errors.Is(err, format.ErrUnsupported) {
			m.opts.Unsupported(err)
		}
		m.note(err)
		if err != nil {
			m.tasks.Sleep(followWait)
		}
	}
}

// note logs a problem once, however long it lasts.
func (m *Member) note(err error) {
	if err == nil {
		m.lastProblem = ""
	} else if err.Error() != m.lastProblem {
		m.lastProblem = err.Error()
		m.opts.Log.Warn("the ledger failed", "error", err)
	}
}

// follow reads what comes next in the ledger, and reports whether there was anything.
func (m *Member) follow(wait time.Duration) (bool, error) {
	deltas, snapshot, err := m.opts.Ledger.Read(m.Config().Version, wait)
	if err != nil {
		return false, fmt.Errorf("reading: %w", err)
	}
	if snapshot != nil {
		next, err := config.Decode(snapshot)
		if err != nil {
			return false, err
		}
		m.uncompacted.deltas, m.uncompacted.bytes = 0, 0
		m.feed.Publish(next, nil)
		return true, nil
	}
	for _, delta := range deltas {
		next, changed, err := m.Config().Apply(delta)
		if err != nil {
			return false, err
		}
		m.publish(next, delta, changed)
	}
	return len(deltas) > 0, nil
}

func (m *Member) publish(next *config.Config, delta []byte, changed []config.RouteID) {
	if t := m.controller.Load(); t != nil {
		t.follow(next, changed)
	}
	m.uncompacted.deltas++
	m.uncompacted.bytes += len(delta)
	m.feed.Publish(next, delta)
}

// write appends a delta to the current config. Nothing that Apply refuses reaches the ledger.
func (m *Member) write(delta []byte) error {
	next, changed, err := m.Config().Apply(delta)
	if err != nil {
		m.opts.Log.Error("the controller drafted an invalid change", "error", err)
		return err
	}
	if err := m.opts.Ledger.Append(next.Version, delta); err != nil {
		return fmt.Errorf("appending: %w", err)
	}
	m.publish(next, delta, changed)
	m.logChanges(next)
	return nil
}

// catchUp reads all that was committed before it was called.
func (m *Member) catchUp() error {
	latest, err := m.opts.Ledger.Latest()
	for err == nil && m.Config().Version < latest {
		var more bool
		more, err = m.follow(time.Second)
		if err == nil && !more {
			err = fmt.Errorf("version %d has not arrived", m.Config().Version+1)
		}
	}
	return err
}

// lead acts as the controller for one term.
func (m *Member) lead() error {
	if err := m.catchUp(); err != nil {
		return err
	}
	if err := m.adoptConfig(); err != nil {
		return err
	}
	t := newController(m)
	m.controller.Store(t)
	m.opts.Log.Info("became the controller", "version", t.Config.Version)
	for !m.tasks.Stopped() && m.opts.Ledger.Leads() && t.current() {
		t.round()
		t.raiseFormat()
		t.declareEncrypted()
		m.compact()
		m.wake.Wait(core.Tick)
	}
	m.controller.Store(nil)
	t.requests.close()
	m.opts.Log.Info("no longer the controller", "version", t.Config.Version)
	return nil
}

// adoptConfig writes what a new controller finds missing: its settings, the list of members, and a format level.
func (m *Member) adoptConfig() error {
	delta := new(config.Delta)
	switch c := m.Config(); {
	case c.Version == 0:
		delta = m.riseTo(format.Newest)
	case c.Format < format.OldestPeer:
		// No program that speaks less can connect to this one, so none is waited for.
		delta = m.riseTo(format.OldestPeer)
	}
	m.addSettings(delta)
	members := slices.Sorted(slices.Values(m.opts.Members))
	if !slices.Equal(members, m.Config().Controls.Members) {
		delta.Controls = members
	}
	if delta.Format == 0 && delta.Settings == nil && delta.Controls == nil {
		return nil
	}
	return m.write(delta.Encode())
}

// addSettings adds this member's settings to a change.
func (m *Member) addSettings(delta *config.Delta) {
	stored := m.Config().Settings
	if wanted := m.opts.Overrides.On(cmp.Or(stored, m.opts.Settings)); wanted != stored {
		delta.Settings, delta.Changes = &wanted, settingChanges(config.TimeOf(m.rt.Now()), stored, wanted)
	}
}

// compact has this member snapshot the config when enough has been written. It takes a task of its own, as it costs in
// proportion to the whole config.
func (m *Member) compact() {
	if m.uncompacted.deltas < m.opts.CompactEvery && m.uncompacted.bytes < compactBytes || m.compacting.Swap(true) {
		return
	}
	m.uncompacted.deltas, m.uncompacted.bytes = 0, 0
	c := m.Config()
	m.tasks.Go(func() {
		defer m.compacting.Store(false)
		if !m.tasks.Sleep(compactDelay) {
			return
		}
		if err := m.opts.Ledger.Compact(c.Version, c.Encode()); err != nil {
			m.opts.Log.Warn("compacting the ledger failed", "version", c.Version, "error", err)
		}
	})
}

// settingChanges records the settings that a member's command line changes.
func settingChanges(now config.Time, stored, wanted config.Settings) (changes []config.Change) {
	if stored == (config.Settings{}) {
		return nil
	}
	old, named := stored.Named(), wanted.Named()
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if named[name] != old[name] {
			changes = append(changes, config.Change{Time: now, By: "baton control", Order: "--set " + name + "=" + named[name]})
		}
	}
	return changes
}

// logChanges keeps in the controller's log what the config will forget.
func (m *Member) logChanges(c *config.Config) {
	for _, a := range c.Changes[sort.Search(len(c.Changes), func(i int) bool { return c.Changes[i].Version >= c.Version }):] {
		m.opts.Log.Info("the config was changed", "version", a.Version, "by", a.By, "order", a.Order)
	}
}
