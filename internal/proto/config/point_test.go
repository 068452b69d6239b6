package config

import "testing"

func TestAPointTellsARollbackHoweverLongAgoItWas(t *testing.T) {
	// after returns what follows c once it has spent these tokens, one in each version, and then made more versions.
	after := func(c *Config, more int, tokens ...Token) *Config {
		for _, token := range append(tokens, make([]Token, more)...) {
			c = apply(t, c, Delta{Spend: []Token{token}})
		}
		return c
	}
	snapshot := after(sample(t), 0, 1)
	marked := after(snapshot, 0, 2)
	point, ok := ParsePoint(marked.Point().String())
	if !ok || point != marked.Point() {
		t.Fatalf("read %v as %v", marked.Point(), point)
	}
	for name, test := range map[string]struct {
		config         *Config
		been, hasMarks bool
	}{
		"there":              {marked, true, true},
		"later":              {after(marked, 3), true, true},
		"much later":         {after(marked, KeptHashes+1), false, true},
		"back":               {snapshot, false, false},
		"back, and marked":   {after(snapshot, 0, 3), false, false},
		"back, and far past": {after(snapshot, KeptHashes+2), false, false},
	} {
		if been, hasMarks := test.config.HasBeenAt(point), test.config.HasMarksOf(point); been != test.been || hasMarks != test.hasMarks {
			t.Errorf("%s: got %v and %v, want %v and %v", name, been, hasMarks, test.been, test.hasMarks)
		}
	}
}
