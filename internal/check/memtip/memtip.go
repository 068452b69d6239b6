// Package memtip stands in for the memory of a simulated machine, in which its disks of pieces have their tips.
package memtip

import (
	"baton.example/baton/internal/store/pieces"
	"baton.example/baton/internal/sys/tip"
)

// Tips outlasts a process. The zero value is that of a machine that has just been switched on.
type Tips struct{ marks map[string]tip.Mark }

// Of is a pieces.Options.TipOf.
func (t *Tips) Of(disk string) pieces.Tip {
	if t.marks == nil {
		t.marks = map[string]tip.Mark{}
	}
	return diskTip{t.marks, disk, t.marks[disk]}
}

type diskTip struct {
	marks map[string]tip.Mark
	disk  string
	last  tip.Mark
}

func (d diskTip) Last() tip.Mark { return d.last }
func (d diskTip) Set(m tip.Mark) { d.marks[d.disk] = m }
