package config

import (
	"slices"

	"baton.example/baton/internal/proto/format"
)

// ControlsFormat is the format from which the config names the control members.
const ControlsFormat format.Level = 4

// keptRemoved bounds the former members that a config remembers.
const keptRemoved = 64

// Controls are the addresses of the control members that write a config. Both lists are empty below ControlsFormat.
type Controls struct {
	Members []string // in order
	Removed []string // members of earlier lists only, oldest first
}

func (e *editor) setControls(members []string) error {
	if len(members) == 0 {
		return nil
	}
	e.Controls = e.Controls.Then(members)
	return require(slices.IsSorted(members), "the control members must be in order")
}

// Then returns the lists after a change of the members.
func (c Controls) Then(members []string) Controls {
	removed := slices.DeleteFunc(slices.Concat(c.Removed, c.Members), func(m string) bool { return slices.Contains(members, m) })
	return Controls{Members: members, Removed: removed[max(len(removed)-keptRemoved, 0):]}
}
