package disk

import "github.com/cockroachdb/pebble/v2"

// quietScheduler is Pebble's own scheduler of compactions without its timer, which wakes the process ten times a second
// for each index. It looks for a compaction to start whenever one ends, and after each flush.
type quietScheduler struct{ pebble.CompactionScheduler }

func newQuietScheduler() quietScheduler {
	return quietScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// UpdateGetAllowedWithoutPermission follows a flush. Giving a permit back passes it to a compaction that waits.
// That takes a lock which the caller holds.
func (s quietScheduler) UpdateGetAllowedWithoutPermission() {
	if granted, permit := s.TrySchedule(); granted {
		go permit.Done()
	}
}
