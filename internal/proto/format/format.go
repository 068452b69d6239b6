// Package format numbers the revisions of all that Baton stores and sends: records, rows, the config and messages.
//
// Every encoded struct can grow. A reader leaves the fields that it does not find zero, and skips those that it does
// not know. So a new field goes at the end of its struct, and its zero value means what the data meant without it.
//
// An older process would drop a field that it skips, or act without it. So a release that adds fields raises Newest,
// and leaves them zero until the config's Format has reached that level, which it does once every process speaks it:
//
//	if cfg.Format >= format.Five {
//		rec.NewField = value
//	}
//
// A later release may remove that condition, and must then raise Oldest to the same level.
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
	// Oldest is the lowest level to which this program can confine what it writes. It still reads what format 1 stored.
	Oldest Level = 2
	// Newest is the highest level that this program understands.
	Newest Level = 5
)

// Five is the level from which no process runs 0.4.0. Whatever that release would misread or drop waits for it.
const Five Level = 5

// ErrUnsupported means that data or a peer is sound, but of a level that this program does not speak.
var ErrUnsupported = errors.New("unsupported format")

// Range is the levels that a program speaks.
type Range struct{ Oldest, Newest Level }

// Spoken returns this program's range.
func Spoken() Range { return Range{Oldest, Newest} }

// Meets reports whether two programs have a level in common.
func (r Range) Meets(other Range) bool { return r.Oldest <= other.Newest && other.Oldest <= r.Newest }

func (r Range) String() string {
	if r.Oldest == r.Newest {
		return fmt.Sprintf("format %d", r.Newest)
	}
	return fmt.Sprintf("formats %d to %d", r.Oldest, r.Newest)
}

// Check returns ErrUnsupported, with what an operator can do, unless this program speaks the level that what has.
func Check(what string, level Level) error {
	if Oldest <= level && level <= Newest {
		return nil
	}
	remedy := "run a newer Baton"
	if level < Oldest {
		remedy = "upgrade through the releases in between"
	}
	return fmt.Errorf("%w: %s has format %d, and this program speaks %v: %s", ErrUnsupported, what, level, Spoken(), remedy)
}
