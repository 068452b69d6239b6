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
		"a rule may have pruned":     {[]int64{12, 8}, 14, false},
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
		if got := h.isCertain(time.Unix(0, to), past{}); got != c.want {
			t.Errorf("%s: certain is %t", name, got)
		}
	}
}

// The version of date 9 is missing from each listing, or the one of date 12 is a restored copy of it.
func TestARewindSeesAHoleFromBeforeFormatSixOrBeforeAStandbysCopy(t *testing.T) {
	to := time.Unix(0, 10)
	for name, c := range map[string]struct {
		cut, draft, until int64
		bucket            past
	}{
		"it was replaced before format 6":  {cut: 14, draft: 8},
		"a standby has its source's dates": {cut: 8, draft: 8, until: 9, bucket: past{copied: true}},
		"a standby of 0.5.0 has missed it": {cut: 8, draft: 8, bucket: past{copied: true}},
		"0.5.0 has restored it":            {cut: 12, bucket: past{restored: true}},
	} {
		h := history{now: remote.Version{ID: "later", BatonWritten: 12, IsLatest: true, BatonTenure: remote.Tenure{Cut: c.cut}}}
		h.add(&h.now, to)
		if c.draft != 0 {
			h.add(&remote.Version{ID: "draft", BatonWritten: c.draft, BatonTenure: remote.Tenure{Until: c.until}}, to)
		}
		if h.isCertain(to, c.bucket) {
			t.Errorf("%s, and a rewind would put back %q", name, h.then.ID)
		}
	}
}

// The version of date 9 came and went between two copies of 0.5.0, so the standby has dated the draft by the next copy.
func TestARewindSeesAHoleThatAStandbyOfFormat5HasMissed(t *testing.T) {
	to := time.Unix(0, 10)
	h := history{now: remote.Version{ID: "damage", BatonWritten: 12, IsLatest: true, BatonTenure: remote.Tenure{Cut: 14}}}
	h.add(&h.now, to)
	h.add(&remote.Version{ID: "draft", BatonWritten: 8, BatonTenure: remote.Tenure{Until: 12}}, to)
	var broken error
	if h.isCertain(to, past{copied: true}) {
		broken = errors.New("it would put back the " + h.then.ID)
	}
	known.Bug(t, broken)
}
