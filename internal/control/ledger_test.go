package control

import (
	"errors"
	"sync"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/wire"
)

// fakeLog is the replicated log, and each member's fakeLedger is a view of it.
type fakeLog struct {
	mu       sync.Mutex
	deltas   [][]byte
	grown    chan struct{} // closed and replaced by each append
	snapshot []byte
	dropped  config.Version // the deltas up to here have been compacted away
	frozen   bool           // too few servers answer for a version to be shown
	unshown  []byte         // the delta that waits for them
}

func (l *fakeLog) freeze() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frozen = true
}

func (l *fakeLog) thaw() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unshown != nil {
		l.deltas = append(l.deltas, l.unshown)
	}
	l.frozen, l.unshown = false, nil
}

// holdBack returns nil unless the log is frozen. Like the real ledger, it keeps the first delta and refuses the others.
func (l *fakeLedger) holdBack(delta []byte) (err error) {
	var wait time.Duration
	l.set(func() {
		if l.unshown != nil {
			err = FrozenError(wire.ConfigFrozen)
		} else if l.frozen {
			l.unshown, wait, err = delta, 5*time.Second, errors.New("timed out")
		}
	})
	time.Sleep(wait)
	return err
}

type appendFault int

const (
	noFault   appendFault = iota
	lostWrite             // the delta is not written
	lostReply             // it is written, but Append fails
)

type fakeLedger struct {
	*fakeLog
	leads  bool
	deaf   bool // it reads nothing new, as a member that lags does
	faults []appendFault

	plain       []string
	allAnswered bool
}

const appendTime = 2 * time.Millisecond

func (l *fakeLedger) set(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func (*fakeLedger) CommonFormat() format.Level { return format.Newest }

func (l *fakeLedger) PlainMembers() (plain []string, allAnswered bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.plain, l.allAnswered
}

func (l *fakeLedger) Leads() (leads bool) {
	l.set(func() { leads = l.leads })
	return leads
}

func (l *fakeLedger) Append(v config.Version, delta []byte) error {
	time.Sleep(appendTime)
	if err := l.holdBack(delta); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if int(v) != len(l.deltas)+1 {
		return ErrConflict
	}
	fault := noFault
	if len(l.faults) > 0 {
		fault, l.faults = l.faults[0], l.faults[1:]
	}
	if fault != lostWrite {
		l.deltas = append(l.deltas, delta)
		close(l.grown)
		l.grown = make(chan struct{})
	}
	if fault != noFault {
		return errors.New("timed out")
	}
	return nil
}

func (l *fakeLedger) Read(after config.Version, wait time.Duration) (deltas [][]byte, snapshot []byte, err error) {
	var grown chan struct{}
	read := func() {
		switch {
		case l.deaf:
		case after < l.dropped:
			snapshot = l.snapshot
		default:
			deltas, grown = l.deltas[after:], l.grown
		}
	}
	l.set(read)
	if len(deltas) == 0 && snapshot == nil && wait > 0 { // see env's Wait for why no timer may be due when it is made
		select {
		case <-grown:
			l.set(read)
		case <-time.After(wait):
		}
	}
	return deltas, snapshot, nil
}

func (l *fakeLedger) Latest() (v config.Version, err error) {
	l.set(func() { v = config.Version(len(l.deltas)) })
	return v, nil
}

func (l *fakeLedger) Compact(v config.Version, snapshot []byte) error {
	l.set(func() {
		if v > l.dropped {
			l.dropped, l.snapshot = v, snapshot
		}
	})
	return nil
}
