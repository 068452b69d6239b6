package wire

import (
	"path/filepath"

	"baton.example/baton/internal/proto/config"
)

//msgp:vartuple RollCall

// RollCall asks a server to show that it runs, and to compare what it holds with its peers.
// A controller numbers its calls from 1, and an answer to one is an answer to all its earlier ones.
type RollCall struct{ Term, Number uint64 }

// Covers reports whether an answer to c is one to other.
func (c RollCall) Covers(other RollCall) bool {
	return other.Number == 0 || c.Term == other.Term && c.Number >= other.Number
}

// Standing is what a server reports of its catching up.
type Standing struct {
	// Heard is the last roll call that reached it before it began the report.
	Heard RollCall
	// Compared is the last one for which it has every record and piece that its peers had when it came.
	Compared RollCall
	// Lags says that one of its routes has not been level with a fellow owner for some time, or has had entries turned away.
	Lags bool `msg:",omitempty"`
	// Copying are the routes that no stand-in should hand back to it yet, since it has still to copy what it missed.
	Copying []config.RouteID `msg:",omitempty"`
	// Emptied are the plans whose disks it has no more use for.
	Emptied []config.PlanID `msg:",omitempty"`
}

// IsAt reports whether the disk is the one in a directory.
func (d DiskState) IsAt(dir string) bool { return filepath.Clean(d.Dir) == filepath.Clean(dir) }
