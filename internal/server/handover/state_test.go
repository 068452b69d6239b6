package handover

import (
	"testing"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/owner"
)

func TestEveryEventInEveryState(t *testing.T) {
	const impossible = state(255)
	for from, row := range map[state][3]state{
		// After heardEnough, gotBytes and replaced.
		following: {impossible, impossible, ended},
		pulling:   {ended, impossible, ended},
		merging:   {fetching, impossible, ended},
		fetching:  {impossible, finished, ended},
		finished:  {impossible, impossible, ended},
		ended:     {ended, ended, ended},
	} {
		for e, want := range row {
			got, possible := from.after(event(e))
			if !possible {
				got = impossible
			}
			if got != want {
				t.Errorf("state %d after event %d is %d, want %d", from, e, got, want)
			}
		}
	}
}

func TestFirstState(t *testing.T) {
	const boot = 10
	for _, c := range []struct {
		name                   string
		floor, open, allPulled record.WindowNum
		fixedAt                config.Version
		milestones             owner.Milestones
		counts                 bool
		want                   state
	}{
		{"a new route has nothing to pull", 1, 1, 1, boot + 1, owner.Milestones{}, true, following},
		{"unless the server has restarted", 1, 1, 1, boot - 1, owner.Milestones{}, true, pulling},
		{"a server that does not count only follows", 1, 2, 1, boot + 1, owner.Milestones{}, false, following},
		{"a window opens", 1, 2, 1, boot + 1, owner.Milestones{}, true, pulling},
		{"the others have yet to pull", 1, 2, 1, boot + 1, owner.Milestones{Pulled: 2}, true, following},
		{"all have pulled", 1, 2, 2, boot + 1, owner.Milestones{Pulled: 2}, true, merging},
		{"it has finished", 1, 2, 2, boot + 1, owner.Milestones{Pulled: 2, Finished: 2}, true, following},
		{"the window is the floor", 2, 2, 2, boot + 1, owner.Milestones{Pulled: 2}, true, following},
	} {
		r := &config.Route{Windows: []config.Window{{Num: c.floor}}, AllPulled: c.allPulled}
		if got := firstState(r, &config.Window{Num: c.open, FixedAt: c.fixedAt}, c.milestones, c.counts, boot); got != c.want {
			t.Errorf("%s: state %d, want %d", c.name, got, c.want)
		}
	}
}
