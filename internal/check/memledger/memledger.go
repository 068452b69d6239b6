// Package memledger is a control.Ledger in a simulated world. It is linearizable, as etcd is, and unreliable in the
// ways that the interface allows: outages, writes of unknown outcome, late reads and several leaders.
package memledger

import (
	"errors"
	"slices"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/control"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/sys/env"
)

// ErrUnavailable is the error of a call that got no answer from a quorum.
var ErrUnavailable = errors.New("the ledger has no quorum")

// patience is how long a call takes to fail.
const patience = time.Second

// Ledger is the replicated state. Its exported fields may be changed at any time.
type Ledger struct {
	// Down makes every call fail.
	Down bool
	// Unsure is the chance that an Append fails although it may take effect, before or after it returns.
	Unsure float64
	// Slow is the longest that an Append takes to reach a quorum, beyond the usual.
	Slow time.Duration
	// Leaders are the names of the members that think that they lead.
	Leaders []string
	// Format is the newest level that all members speak.
	Format format.Level
	// Appended, if set, sees each delta at the moment when it takes effect.
	Appended func(delta []byte)

	w         *world.World
	deltas    [][]byte // deltas[i] makes version i+1
	compacted config.Version
	snapshot  []byte
	grown     *env.Latch
}

// New returns an empty ledger.
func New(w *world.World, leaders ...string) *Ledger {
	return &Ledger{w: w, Leaders: leaders, Format: format.Newest, grown: &env.Latch{}}
}

// BeginAt makes an empty ledger that of an older cluster, which stays at its level until Format is raised.
func (l *Ledger) BeginAt(level format.Level) error {
	l.Format = level
	return l.Write(&config.Delta{Format: level})
}

// Write appends a change that no member has made.
func (l *Ledger) Write(d *config.Delta) error { return l.append(l.latest()+1, d.Encode()) }

// Member returns the ledger as p sees it.
func (l *Ledger) Member(p *world.Process) control.Ledger { return member{l, p} }

func (l *Ledger) latest() config.Version { return config.Version(len(l.deltas)) }

func (l *Ledger) append(v config.Version, delta []byte) error {
	if v != l.latest()+1 {
		return control.ErrConflict
	}
	l.deltas = append(l.deltas, delta)
	if l.Appended != nil {
		l.Appended(delta)
	}
	l.grown.Open()
	l.grown = &env.Latch{}
	return nil
}

type member struct {
	l *Ledger
	p *world.Process
}

// hop is one way of a call's round trip.
func (m member) hop() error {
	if m.l.Down {
		env.Sleep(m.p, m.l.w.Between(patience/10, patience))
		return ErrUnavailable
	}
	env.Sleep(m.p, m.l.w.Between(200*time.Microsecond, 2*time.Millisecond))
	return nil
}

func (m member) Leads() bool { return slices.Contains(m.l.Leaders, m.p.Name) }

func (m member) CommonFormat() format.Level { return m.l.Format }

func (member) PlainMembers() ([]string, bool) { return nil, false }

func (m member) Append(v config.Version, delta []byte) error {
	if err := m.hop(); err != nil {
		return err
	}
	if w := m.l.w; w.Chance(m.l.Unsure) {
		if w.Chance(0.7) {
			w.After(w.UpTo(2*patience), func() { _ = m.l.append(v, delta) })
		}
		env.Sleep(m.p, w.UpTo(patience))
		return ErrUnavailable
	}
	if m.l.Slow > 0 {
		env.Sleep(m.p, m.l.w.Between(0, m.l.Slow))
	}
	outcome := m.l.append(v, delta)
	if err := m.hop(); err != nil {
		return err
	}
	return outcome
}

func (m member) Read(after config.Version, wait time.Duration) (deltas [][]byte, snapshot []byte, err error) {
	l := m.l
	if after >= l.latest() && wait > 0 {
		l.grown.Wait(m.p, wait)
	}
	if err := m.hop(); err != nil {
		return nil, nil, err
	}
	switch {
	case after < l.compacted:
		return nil, l.snapshot, nil
	case after >= l.latest():
		return nil, nil, nil
	}
	rest := l.deltas[after:]
	return slices.Clone(rest[:world.Pick(l.w, len(rest), 1+l.w.IntN(len(rest)))]), nil, nil
}

func (m member) Latest() (config.Version, error) {
	if err := m.hop(); err != nil {
		return 0, err
	}
	v := m.l.latest()
	return v, m.hop()
}

func (m member) Compact(v config.Version, snapshot []byte) error {
	if err := m.hop(); err != nil {
		return err
	}
	if v > m.l.compacted {
		m.l.compacted, m.l.snapshot = v, snapshot
	}
	return nil
}
