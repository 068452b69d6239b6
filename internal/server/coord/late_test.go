package coord

import (
	"testing"
	"time"
)

func TestSlowCommitsGiveADatedCallNoMoreTime(t *testing.T) {
	c := New(Options{})
	c.steadyCommits.Observe(0, time.Second)
	c.steadyCommits.Observe(time.Second, 2*time.Second)
	waited := Prompt + time.Millisecond
	if plain, dated := c.Late(waited), c.Dated().Guarded(nil).Late(waited); plain || !dated {
		t.Errorf("a plain call is late: %v; a dated one: %v", plain, dated)
	}
}

// A server that stutters can make any number of commits seem slow.
func TestNoSlowCommitsExcuseALongWait(t *testing.T) {
	c := New(Options{})
	c.steadyCommits.Observe(0, time.Second)
	c.steadyCommits.Observe(time.Second, 2*time.Second)
	if !c.Late(400 * time.Millisecond) {
		t.Error("a call that has waited for 400 ms is prompt")
	}
}
