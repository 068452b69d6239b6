package core

import (
	"time"

	"baton.example/baton/internal/proto/config"
)

const (
	// steadyAfter is how long a boot must stay up to end a crash loop.
	steadyAfter = 10 * time.Second
	// A crash loop is at least loopBoots boots that did not, over at least shortestLoop.
	loopBoots    = 5
	shortestLoop = time.Minute
)

// crashLoop follows a server's boots since it was last steady. Each makes it look up for a moment,
// so without this a supervisor that keeps starting it would keep it from ever being replaced.
type crashLoop struct {
	boots       int
	first, last time.Duration
}

func (l *crashLoop) noteBoot(now time.Duration) {
	if l.boots == 0 {
		l.first = now
	}
	l.boots, l.last = l.boots+1, now
}

// noteUp is for a server that has just reported.
func (l *crashLoop) noteUp(now time.Duration) {
	if now-l.last >= steadyAfter {
		l.boots = 0
	}
}

// isHopeless reports whether the server has been in a loop for as long as one that is down would be waited for.
func (l *crashLoop) isHopeless(c *config.Config, s *config.Server) bool {
	wait := shortestLoop
	if s.Leaves == 0 {
		wait = max(wait, c.Settings.ReplaceAfter)
	}
	return l.boots >= loopBoots && l.last-l.first >= wait
}
