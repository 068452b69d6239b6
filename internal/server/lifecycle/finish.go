package lifecycle

import (
	"slices"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
)

const (
	// A head is left to its writer for ownerPasses, and to the owner in charge for anyPasses.
	ownerPasses, anyPasses = 2, 10
	mostUnfinished         = 16384
)

// finisher finishes the heads that stay unfinished (rule V7).
type finisher struct {
	Options
	// passes counts those in a row that have found each.
	passes map[record.Key]int
}

// isBusy reports whether a key's head has just invited riders. Its next head is on its way, and a round would only hold that up.
func (f *finisher) isBusy(k record.Key) bool {
	head, err := f.Owner.Store.Get(k, false)
	return err == nil && len(head.Record.Riders()) > 0 && f.Files.Records.Within(coord.Patience/4, config.Time(head.Record.Origin.Date()))
}

func (f *finisher) pass() error {
	cfg, passes := f.Feed.Current(), map[record.Key]int{}
	var due []record.Key
	err := f.Owner.Unfinished(record.Key{}, func(k record.Key) bool {
		if r := cfg.RouteOf(k); r == nil || !r.Last().Owners.Has(f.Owner.Self) {
			return true
		}
		passes[k] = f.passes[k] + 1
		if passes[k] >= anyPasses || passes[k] >= ownerPasses && cfg.InCharge(k) == f.Owner.Self {
			due, passes[k] = append(due, k), 0
		}
		return len(passes) < mostUnfinished
	})
	f.passes = passes
	writeEach(f.Options, slices.DeleteFunc(due, f.isBusy), func(k record.Key) {
		_ = f.Files.Finish(k) // a later pass tries again
		_ = f.Files.CountOnce(k)
	})
	return err
}
