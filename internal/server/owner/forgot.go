package owner

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/records"
)

// ForgotAFloor reports whether the config proves that a server's disk has gone back. A window completes only once each of its
// owners has synced that it finished it, so a disk without that is older than the floor. Rule 7 would drop its records.
func ForgotAFloor(store *records.Store, cfg *config.Config, self *config.Server) (bool, error) {
	states, err := loadStates(store)
	byBucket := map[record.BucketID][]state{}
	for _, s := range states {
		byBucket[s.Span.Bucket] = append(byBucket[s.Span.Bucket], s)
	}
	for r := range cfg.Routes() {
		// A bucket's first window is complete from the start.
		if r.Floor() == 1 || !r.Windows[0].Counts(self.ID, self.Lost) {
			continue
		}
		// The state may be that of a route which has been split since, or of a part that an interim owner has split off.
		finished := func(s state) bool {
			return s.Span.From <= r.Span.To && r.Span.From <= s.Span.To && s.Finished >= r.Floor()
		}
		if !slices.ContainsFunc(byBucket[r.Span.Bucket], finished) {
			return true, err
		}
	}
	return false, err
}
