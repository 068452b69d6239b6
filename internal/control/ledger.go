package control

import (
	"errors"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
)

// ErrConflict means that the version has already been written.
var ErrConflict = errors.New("the config has changed")

// FrozenError says why an earlier write of the version cannot be shown. The present one has had no effect.
type FrozenError string

func (e FrozenError) Error() string { return string(e) }

// Ledger is the replicated log of config changes, as one control member sees it. Its methods block, for a bounded time.
type Ledger interface {
	// Leads reports whether this member should act as the controller. It is a hint: two members may both think so.
	Leads() bool
	// CommonFormat returns the newest level that every member has lately said it speaks, or 0 if one is silent.
	CommonFormat() format.Level
	// PlainMembers returns those that have lately said that their directory is not encrypted, and whether all answered.
	PlainMembers() (plain []string, allAnswered bool)
	// Append writes a delta as the given version, if and only if the version before it is the latest.
	// After any error but ErrConflict or a FrozenError, it may or may not have been written.
	Append(v config.Version, delta []byte) error
	// Read returns some of the deltas that follow a version, waiting up to wait if there are none.
	// If the next delta has been compacted away, it returns a snapshot instead.
	Read(after config.Version, wait time.Duration) (deltas [][]byte, snapshot []byte, err error)
	// Latest returns a version that is no older than any that a member had read when it was called.
	Latest() (config.Version, error)
	// Compact stores a snapshot of a version, and may then discard the deltas up to it.
	Compact(v config.Version, snapshot []byte) error
}
