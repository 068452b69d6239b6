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
		config *Config
		want   bool
	}{
		"there":              {marked, true},
		"later":              {after(marked, 3), true},
		"much later":         {after(marked, KeptHashes+1), true},
		"back":               {snapshot, false},
		"back, and marked":   {after(snapshot, 0, 3), false},
		"back, and far past": {after(snapshot, KeptHashes+2), false},
	} {
		if got := test.config.HasMarksOf(point); got != test.want {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
	if unmarked := sample(t); !after(unmarked, KeptHashes+1).HasMarksOf(unmarked.Point()) {
		t.Error("an old point with no mark counts as a rollback")
	}
}
