package ext

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// A key is busy if it has had busyWrites within busySpan and busyCommits commits, and the last of them less than
// busyLately ago. A write is dated before its wait in line. A reserved Complete needs a gap of about four commits
// between two writes, so busyCommits has twice that for each gap.
const (
	busyWrites  = 4
	busySpan    = 500 * time.Millisecond
	busyCommits = 8 * (busyWrites - 1)
	busyLately  = 5 * time.Second
)

// IsBusy reports whether the key's next write would probably end a reservation. commit is how long one takes.
func IsBusy(head *record.Record, now time.Time, commit time.Duration) bool {
	if len(head.Lineage) < busyWrites-1 {
		return false
	}
	first, last := time.Unix(0, head.Lineage[busyWrites-2].Date()), time.Unix(0, head.Origin.Date())
	return last.Sub(first) < min(busySpan+busyCommits*commit, busyLately) && now.Sub(last) < busyLately
}
