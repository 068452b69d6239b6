package peers

import (
	"time"

	"baton.example/baton/internal/proto/config"
)

// maxLead bounds how far another server's clock can carry this one's ahead.
const maxLead = 10 * time.Second

// Now is the time by which windows are picked: this server's clock, or the start of a window that is known to have
// opened. So a boundary costs each server one redirect, and not one for each request until its own clock gets there.
func (p *Peers) Now() config.Time {
	return max(config.TimeOf(p.Runtime.Now()), config.Time(p.opened.Load()))
}

// Opened notes that a window is open. A race between two calls only loses a hint.
func (p *Peers) Opened(w *config.Window) {
	if now := config.TimeOf(p.Runtime.Now()); w.Start > max(now, config.Time(p.opened.Load())) && w.Start < now+config.Time(maxLead) {
		p.opened.Store(int64(w.Start))
	}
}
