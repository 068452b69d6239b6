package record

import (
	"testing"
	"time"
)

func TestOnlyACopyFromWithinASeamIsLost(t *testing.T) {
	at := func(d time.Duration) uint64 { return uint64(time.Hour + d) }
	source := Record{Seams: []Seam{{Doubt: 2, Found: at(-time.Minute), Next: int64(at(0)), Window: 5}}}
	for name, c := range map[string]struct {
		window       WindowNum
		date, tagged uint64
		lost         bool
	}{
		"what the write found":                 {4, at(-time.Minute), 0, false},
		"a lost save":                          {4, at(-2 * time.Second), 0, true},
		"a lost save, by a clock that is fast": {4, at(time.Second), 0, true},
		"a lost save in a lost window":         {5, at(-2 * time.Second), 0, true},
		"lost tags of the other site's file":   {9, at(-time.Minute), at(-2 * time.Second), true},
		"a concurrent save":                    {5, at(-time.Millisecond), 0, false},
		"a later save":                         {6, at(time.Second), 0, false},
	} {
		copied := Record{Live: true, From: &Source{Origin: Ballot{Window: c.window, Counter: c.date}, Tagged: c.tagged}}
		if got := source.MayHaveLost(&copied, 1); got != c.lost || source.MayHaveLost(&copied, 2) {
			t.Errorf("%s counts as lost: %v", name, got)
		}
	}
}
