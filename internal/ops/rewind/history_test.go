package rewind

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/ops/remote"
)

func TestWhatIsCertainOfVersionsFromBeforeFormatSix(t *testing.T) {
	const to, null = 10, 13
	for name, c := range map[string]struct {
		dates []int64
		cut   int64
		want  bool
	}{
		"nothing has gone":           {[]int64{12, 8, 4}, 4, true},
		"nothing has gone since":     {[]int64{12, 8, 4}, 9, true},
		"a rule has pruned":          {[]int64{12, 8}, 14, true},
		"an older version is left":   {[]int64{12, 8, 4}, 14, false},
		"a null version is replaced": {[]int64{null, 8}, null, false},
		"a new key":                  {[]int64{14, 12}, 12, true},
		"only later ones are left":   {[]int64{14, 12}, 15, false},
		"only a later null is left":  {[]int64{null}, null, false},
	} {
		h := history{now: remote.Version{BatonTenure: remote.Tenure{Cut: c.cut}}}
		for i, date := range c.dates {
			v := remote.Version{ID: "id", BatonWritten: date, IsLatest: i == 0}
			if date == null {
				v.ID = remote.NullVersion
			}
			h.add(&v, time.Unix(0, to))
		}
		if got := h.isCertain(time.Unix(0, to)); got != c.want {
			t.Errorf("%s: certain is %t", name, got)
		}
	}
}

// In both listings the version of date 9 is missing.
func TestARewindSeesAHoleFromBeforeFormatSixOrBeforeAStandbysCopy(t *testing.T) {
	to := time.Unix(0, 10)
	for name, until := range map[string]int64{"it was replaced before format 6": 0, "a standby has dated it by the next copy": 12} {
		t.Run(name, func(t *testing.T) {
			h := history{now: remote.Version{ID: "damage", BatonWritten: 12, IsLatest: true, BatonTenure: remote.Tenure{Cut: 14}}}
			h.add(&h.now, to)
			h.add(&remote.Version{ID: "draft", BatonWritten: 8, BatonTenure: remote.Tenure{Until: until}}, to)
			var broken error
			if h.isCertain(to) {
				broken = errors.New("it would put back the " + h.then.ID)
			}
			known.Bug(t, broken)
		})
	}
}
