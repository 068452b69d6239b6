package core

import (
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
)

func (b Heartbeat) showsStrays() bool { return b.HasStrays || len(b.Backups) > 0 }

// hasStrays reports whether a server has pieces or records outside its groups and routes that may be the only ones.
// Every server has some for a while after a move, and may die then. So one that is down is waited for only after a salvage.
func (t *Term) hasStrays(c *config.Config, s *config.Server) bool {
	b, _ := t.Heartbeats.Last(s)
	return s.HasStrays || b.showsStrays() && (DescribeHealth(*t.Health.Load(), s.ID) != api.Down || c.LeavesAfterSalvage(s))
}

// HasLastStrays is the part of hasStrays that no move explains: what a server has brought back from before a salvage or a restore.
// No proof about its routes and groups covers that, so it holds up a redeploy and `baton wait` as it does a drain. Any task may call it.
func (t *Term) HasLastStrays(c *config.Config, s *config.Server) bool {
	b, _ := t.Heartbeats.Last(s)
	return t.hasStrays(c, s) && (len(b.Backups) > 0 || c.MayBeSalvaged(s))
}

// NoteStrays keeps in the config what salvaged servers report of theirs, since only the config outlasts a crash and this controller.
func (d *Draft) NoteStrays() {
	for s := range d.Config.Servers() {
		if b, reported := d.Term.Heartbeats.Last(s); reported {
			if has := b.showsStrays() && d.Config.LeavesAfterSalvage(s); has != s.HasStrays {
				d.Delta.Strays = append(d.Delta.Strays, config.Strays{Server: s.ID, Has: has})
			}
		}
	}
}
