// Package format numbers the revisions of all that Baton stores and sends: records, rows, the config and messages.
//
// Every encoded struct can grow. A reader leaves the fields that it does not find zero, and skips those that it does
// not know. So a new field goes at the end of its struct, and its zero value means what the data meant without it.
//
// An older process would drop a field that it skips, or act without it. So a release that adds fields raises Newest,
// and leaves them zero until the config's Format has reached that level, which it does once every process speaks it:
//
//	if cfg.Format >= format.Seven {
//		rec.NewField = value
//	}
//
// A later release may remove that condition, and must then raise OldestPeer to the same level.
package format

import (
	"errors"
	"fmt"
)

//go:generate go tool codecgen -file .
//msgp:vartuple Range

// Level is one revision.
type Level uint32

const (
	// OldestData is the lowest level of stored data that this program opens.
	OldestData Level = 1
	// OldestPeer is the lowest level to which this program can confine what it sends and writes. A controller raises
	// a cluster to it with its first write, and no server boots before that. So no other code meets a lower level,
	// except that which replays stored changes of the config.
	OldestPeer Level = 6
	// Newest is the highest level that this program understands.
	Newest Level = 7
)

// The levels of 0.5.0 and 0.6.0, for the code that reads what they stored.
const (
	Five Level = 5
	Six  Level = 6
)

// Seven is the level from which no process runs 0.6.0. Whatever that release would misread or drop waits for it.
const Seven Level = 7

// ErrUnsupported means that data or a cluster is sound, but of a level that this program does not speak.
var ErrUnsupported = errors.New("unsupported format")

// Range is the levels that a program speaks.
type Range struct{ Oldest, Newest Level }

// Spoken returns this program's range.
func Spoken() Range { return Range{OldestPeer, Newest} }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprintf("format %d", r.Newest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// The remedies that refusals name.
const (
	runNewer = "run a newer Baton"
	bridge   = "either stop every process and start them all with this program, " +
		"or first roll out the releases up to 0.6.0 (commit a6fdd5b9), until baton status shows format 6"
)

// Check returns ErrUnsupported, with what an operator can do, unless this program opens stored data of that level.
func Check(what string, level Level) error {
	switch {
	case level > Newest:
		return refusal(fmt.Sprint(what, " has format ", level), runNewer)
	case level < OldestData:
		return refusal(fmt.Sprint(what, " has format ", level), "upgrade through the releases in between")
	}
	return nil
}

// CheckCluster is Check for the level at which a running controller keeps its cluster.
func CheckCluster(level Level) error {
	if level < OldestPeer {
		return refusal(fmt.Sprint("the cluster has format ", level), bridge)
	}
	return Check("the cluster", level)
}

// CheckPeer refuses a program that has no level in common with this one. Its error is not ErrUnsupported, which ends
// a process: one stray peer must not do that.
func CheckPeer(theirs Range) error {
	switch {
	case theirs.Oldest > Newest:
		return fmt.Errorf("it speaks %v, and this program %v: %s", theirs, Spoken(), runNewer)
	case theirs.Newest < OldestPeer:
		return fmt.Errorf("it speaks %v, and this program %v: %s", theirs, Spoken(), bridge)
	}
	return nil
}

func refusal(problem, remedy string) error {
	return fmt.Errorf("%w: %s, and this program speaks %v: %s", ErrUnsupported, problem, Spoken(), remedy)
}
