package pieces

import (
	"cmp"
	"time"
)

// Tuning holds sizes and times that tests shrink. A zero field takes its default.
type Tuning struct {
	// LogSize is the size of a new disk's log: 16 MiB, or 1/128 of a small device. It is written out when the disk is prepared.
	LogSize int64
	// FileSize is the most that one data file of a new disk holds: 8 TiB, which is half of what ext4 allows.
	FileSize int64
	// Ahead is the hole by which a data file is longer than its pieces need: at most 16 MiB, and at least half of that.
	Ahead int64
	// Reserve is the free space that pieces leave on a device: 1/20 of it, between 48 MiB and 3 GiB.
	// That is half as much again as the record store leaves, so records go on when pieces have stopped.
	Reserve int64
	// Ballast is the size of a file that is given up when the device refuses the log or the index: 1/64 of the device, up to 16 MiB.
	// A negative size stands for none.
	Ballast int64
	// Slack is the free space that a disk keeps for overwriting, beyond 1.1 times its pieces: 32 MiB.
	Slack int64
	// Extents is how many warm extents a disk keeps in memory, and how many cold ones: 32,768, which take 2.5 MB.
	Extents int
	// Newcomers is how many of its latest pieces a disk remembers, to spare new ones a lookup: 524,288, which take 1 MiB.
	Newcomers int
	// QueueBytes bounds the pieces that are under way to one disk: 64 MiB. Twice as much may wait for a turn.
	QueueBytes int64
	// Scrub is the least time between the starts of two passes of the scrubber: a day.
	Scrub time.Duration
}

// Small returns a tuning for a disk in memory, on which opening should cost next to nothing.
func Small() Tuning {
	return Tuning{
		LogSize: 8 * pageSize, Ahead: 8 * pageSize, Reserve: 64 << 10, Ballast: -1, Slack: 256 << 10,
		Extents: 16, Newcomers: 32,
	}
}

func (t Tuning) withDefaults(capacity int64) Tuning {
	return Tuning{
		LogSize:    cmp.Or(t.LogSize, min(max(capacity/128, 8*pageSize), 16<<20)),
		FileSize:   cmp.Or(t.FileSize, 8<<40),
		Ahead:      cmp.Or(t.Ahead, 16<<20),
		Reserve:    cmp.Or(t.Reserve, min(max(capacity/20, 48<<20), 3<<30)),
		Ballast:    cmp.Or(t.Ballast, min(capacity/64, 16<<20)),
		Slack:      cmp.Or(t.Slack, 32<<20),
		Extents:    cmp.Or(t.Extents, 1<<15),
		Newcomers:  cmp.Or(t.Newcomers, 1<<19),
		QueueBytes: cmp.Or(t.QueueBytes, 64<<20),
		Scrub:      cmp.Or(t.Scrub, 24*time.Hour),
	}
}
