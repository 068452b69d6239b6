package record

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

//msgp:ignore Lock Retention Moment Bypass LegalHold LockMode

// This file has every decision of object lock (rules K1 to K3). It sends nothing, and reads no clock.

// ErrLocked refuses the removal of a version, or the weakening of its lock. The request has changed nothing.
var ErrLocked = errors.New("the version is locked")

// LockMode says whom a retention binds. The zero mode is that of no retention.
type LockMode uint8

// The modes, from the weaker to the stronger.
const (
	Governance LockMode = iota + 1
	Compliance
)

// String is S3's word for the mode.
func (m LockMode) String() string {
	return [...]string{Governance: "GOVERNANCE", Compliance: "COMPLIANCE"}[m]
}

// MarshalText is String.
func (m LockMode) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText takes GOVERNANCE and COMPLIANCE.
func (m *LockMode) UnmarshalText(text []byte) error {
	for _, *m = range []LockMode{Governance, Compliance} {
		if m.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("a retention's mode is GOVERNANCE or COMPLIANCE, not %.40q", text)
}

// LegalHold is a version's. The zero LegalHold has never been set, which S3 tells from HoldOff.
type LegalHold uint8

// The states of a LegalHold.
const (
	HoldOff LegalHold = iota + 1
	HoldOn
)

// String is S3's word for the state.
func (h LegalHold) String() string { return [...]string{HoldOff: "OFF", HoldOn: "ON"}[h] }

// MarshalText is String.
func (h LegalHold) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText takes ON and OFF.
func (h *LegalHold) UnmarshalText(text []byte) error {
	for _, *h = range []LegalHold{HoldOff, HoldOn} {
		if h.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("a legal hold is ON or OFF, not %.40q", text)
}

// Moment is the present as a retention sees it, in milliseconds.
type Moment struct {
	// Now is the cluster's time since 1970, which can jump.
	Now int64
	// Counted is the calendar's count, which cannot. Offset is what the calendar adds to it to get the cluster's time.
	Counted, Offset int64
}

// Retention keeps a version until a date. The zero Retention is none.
type Retention struct {
	Mode LockMode `json:"mode,omitempty" xml:"mode,attr,omitempty"`
	// Until is the client's date, in milliseconds since 1970. S3 allows years that nanoseconds do not reach.
	Until int64 `json:"until,omitempty" xml:"until,attr,omitempty"`
	// Due is the calendar's count at which Until comes if no clock jumps. It means nothing to another cluster.
	Due int64 `json:"due,omitempty" xml:"-"`
}

// Date is Until as S3 writes it.
func (r Retention) Date() string {
	return time.UnixMilli(r.Until).UTC().Format("2006-01-02T15:04:05.000Z")
}

// SetAt gives a retention that a client has asked for its Due.
func (r Retention) SetAt(m Moment) Retention {
	if r.Mode != 0 {
		r.Due = r.Until - m.Offset
	}
	return r
}

// Left returns how many milliseconds a retention has yet to last. It is not positive once that has ended (rule K3).
func (r Retention) Left(m Moment) int64 {
	if r.Mode == 0 {
		return 0
	}
	return max(r.Until-m.Now, r.Due-m.Counted)
}

// Lock is all that protects one version.
type Lock struct {
	Retention
	Hold LegalHold `json:"hold,omitempty" xml:"hold,attr,omitempty"`
}

// Bypass says which locks yield to a request.
type Bypass uint8

// The zero Bypass is that of an ordinary request.
const (
	// BypassGovernance is for an admin who has asked for it.
	BypassGovernance Bypass = iota + 1
	// BypassAll is for a standby's removal of a version that its source has judged.
	BypassAll
)

// CheckRemoval says why a version with this lock may not be removed (rule K1).
func (l Lock) CheckRemoval(m Moment, b Bypass) error {
	if l.Hold == HoldOn && b != BypassAll {
		return fmt.Errorf("%w by a legal hold", ErrLocked)
	}
	return l.checkEnd(m, b)
}

func (r Retention) checkEnd(m Moment, b Bypass) error {
	if r.Left(m) <= 0 || b == BypassAll || b == BypassGovernance && r.Mode == Governance {
		return nil
	}
	if r.Until <= m.Now {
		return fmt.Errorf("%w in %v mode for about %d s more, since the cluster has not counted all the time until %s",
			ErrLocked, r.Mode, r.Left(m)/1000+1, r.Date())
	}
	return fmt.Errorf("%w in %v mode until %s", ErrLocked, r.Mode, r.Date())
}

// Retaining returns the lock with another retention, unless that cuts short one which binds the caller (rule K2).
func (l Lock) Retaining(next Retention, m Moment, b Bypass) (Lock, error) {
	next = next.SetAt(m)
	if next.Mode == l.Mode && next.Until >= l.Until {
		next.Due = max(next.Due, l.Due) // or a clock that is ahead could end a retention by extending it
	} else if err := l.checkEnd(m, b); err != nil {
		return l, err
	}
	l.Retention = next
	return l, nil
}

// Join returns the lock, strengthened by whatever of another is in force.
func (l Lock) Join(other Lock, m Moment) Lock {
	if other.Hold == HoldOn {
		l.Hold = HoldOn
	}
	switch {
	case other.Left(m) <= 0:
	case l.Left(m) <= 0: // its mode binds nobody any more
		l.Retention = other.Retention
	case other.Mode > l.Mode || other.Until > l.Until:
		l.Retention = Retention{max(l.Mode, other.Mode), max(l.Until, other.Until), max(l.Due, other.Due)}
	}
	return l
}

// A version's lock is among its Headers, as its tags are, and is changed in the same way. No response shows it as it is.
const (
	lockHeader = "x-amz-object-lock"
	lockLayout = "%d %d %d %d"
)

// IsLock reports whether a stored header has a version's lock.
func (h Header) IsLock() bool { return h.Name == lockHeader }

// WithLock returns headers that have this lock in place of any other.
func WithLock(headers []Header, l Lock) []Header {
	if slices.ContainsFunc(headers, Header.IsLock) {
		headers = slices.DeleteFunc(slices.Clone(headers), Header.IsLock)
	}
	if l == (Lock{}) {
		return headers
	}
	return append(slices.Clip(headers), Header{lockHeader, fmt.Sprintf(lockLayout, l.Mode, l.Until, l.Due, l.Hold)})
}

// Lock returns the version's.
func (m *Meta) Lock() (l Lock) {
	if text := m.header(lockHeader); text != "" {
		_, _ = fmt.Sscanf(text, lockLayout, &l.Mode, &l.Until, &l.Due, &l.Hold) // no user can write it
	}
	return l
}

// lockMark ends the note of a change that was of the lock, and has left the tags as they were.
const lockMark = "L"

// Relock is Retag for a change of the lock.
func (m *Meta) Relock(tags Tags, l Lock, by Ballot) {
	m.Headers = WithLock(m.Headers, l)
	m.Retag(tags, by)
	m.Headers[len(m.Headers)-1].Value += lockMark
}

// WasRelocked reports whether the version's last change is from Relock.
func (m *Meta) WasRelocked() bool { return strings.HasSuffix(m.header(retaggedHeader), lockMark) }
