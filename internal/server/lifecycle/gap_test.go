package lifecycle

import (
	"slices"
	"sort"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
)

// A key has been saved once a minute, for about as long as the rule keeps versions.
func TestARuleReadsLittleMoreThanWhatExpires(t *testing.T) {
	// The calendar allows for one of its steps, so the days since midnight have just been counted.
	now, kept := config.NextMidnight(1e18)+config.Time(10*time.Minute), 30*24*60+10+1
	p := &policy{calendar: &config.Calendar{Stretches: []config.Stretch{{Offset: now}}}}
	p.rules = []config.LifecycleRule{{NoncurrentDays: 30, KeepNewer: 10}}
	for _, saves := range []int{kept - 5, kept + 1, kept + 2, kept + 50} {
		versions := make([]record.Record, saves)
		for i := range versions {
			date := int64(now) - int64(i)*int64(time.Minute)
			id := record.Ballot{Window: record.WindowNum(1 + (saves-i)/60), Counter: uint64(date), Write: 1}
			versions[i] = record.Record{Live: true, Origin: id, Meta: record.Meta{Modified: date}}
		}
		read := 0
		rows := func(from record.Ballot, _ int, yield func(*record.Record) bool) error {
			i := max(sort.Search(saves, func(i int) bool { return !versions[i].Origin.Above(from) }), 1)
			read++
			for ; i < saves && yield(&versions[i]); i++ {
				read++
			}
			return nil
		}
		want, got := p.judge("file"), p.judge("file")
		_ = record.Gap{}.Walk(&versions[0], want.see, rows) // rows never fails
		read = 0
		_, _ = got.seeLocal(&versions[0], rows)
		if !slices.Equal(got.remove, want.remove) || len(got.remove) != max(saves-kept-1, 0) || got.wait > want.wait {
			t.Errorf("of %d versions, %d expire and the next in %v; want %d and %v",
				saves, len(got.remove), got.wait, len(want.remove), want.wait)
		}
		if read > len(got.remove)+400 {
			t.Errorf("%d rows were read to expire %d", read, len(got.remove))
		}
	}
}
