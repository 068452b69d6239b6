package lifecycle

import (
	"cmp"
	"math"
	"sort"

	"baton.example/baton/internal/proto/record"
)

// worthSearching is about how many rows take as long to read as a search does.
const worthSearching = 256

// findGap returns the middle of a long history: the versions that no rule has to count, and that are too young to have
// made another expire. Dates rise with ids, so it bisects. Any gap is safe, since a verdict then takes the next
// version for younger than it is, and for nearer to the head.
func (v *verdict) findGap(head *record.Record, rows record.RowReader) (gap record.Gap, err error) {
	days := int32(math.MaxInt32)
	for _, rule := range v.on {
		if rule.NoncurrentDays+rule.KeepNewer > 0 {
			days, gap.After = min(days, rule.NoncurrentDays), max(gap.After, int(rule.KeepNewer))
		}
	}
	if days == 0 || days == math.MaxInt32 {
		return record.Gap{}, nil
	}
	isYoung := func(row *record.Record) bool { return v.untilOld(row.Meta.Modified, days) > 0 }
	young := 0
	err = rows(head.VersionID(), worthSearching, func(row *record.Record) bool {
		young++
		return young < gap.After+worthSearching && isYoung(row)
	})
	if young < gap.After+worthSearching {
		return record.Gap{}, err
	}
	youngFrom := func(id record.Ballot) (found bool) {
		id.Write, id.Attempt = math.MaxUint64, math.MaxUint32
		err = cmp.Or(err, rows(id, 1, func(row *record.Record) bool {
			found = isYoung(row)
			if found {
				gap.Until = row.Origin
				v.wait = min(v.wait, v.untilOld(row.Meta.Modified, days))
			}
			return false
		}))
		return found
	}
	sort.Search(int(head.VersionID().Window)+1, func(window int) bool {
		return youngFrom(record.Ballot{Window: record.WindowNum(window), Counter: math.MaxUint64})
	})
	newest := gap.Until // of the earliest window that has a young version
	sort.Search(int(newest.Counter), func(counter int) bool {
		return youngFrom(record.Ballot{Window: newest.Window, Counter: uint64(counter)})
	})
	return gap, err
}
