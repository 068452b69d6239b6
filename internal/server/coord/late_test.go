package coord

import (
	"testing"
	"time"
)

func TestSlowCommitsGiveADatedCallNoMoreTime(t *testing.T) {
	c := New(Options{})
	c.commits.Observe(200 * time.Millisecond)
	waited := Prompt + time.Millisecond
	if plain, dated := c.Late(waited), c.Dated().Guarded(nil).Late(waited); plain || !dated {
		t.Errorf("a plain call is late: %v; a dated one: %v", plain, dated)
	}
}
