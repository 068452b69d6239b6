package server

import (
	"time"

	"baton.example/baton/internal/proto/wire"
)

const (
	reportEvery   = 250 * time.Millisecond
	reportTimeout = 400 * time.Millisecond
	// promptAnswer is how long the controller may usually take before reports are spaced out.
	promptAnswer = 50 * time.Millisecond
	// longestRest keeps a server whose own link is slow well within the controller's core.Silence.
	longestRest     = 500 * time.Millisecond
	slowestResponse = 5 * time.Second
)

// cadence fits the reports to a controller that is short of CPU. A report that is given up is sent again, whole and
// through another member, so a fixed timeout would multiply the work of a controller that is already late.
type cadence struct {
	usual time.Duration // a moving average of how long answers took
}

func (c *cadence) observe(took time.Duration) { c.usual += (took - c.usual) / 4 }

// timeout goes only by answers that came, so a controller that dies is left as soon as its past allows.
func (c *cadence) timeout() time.Duration {
	return min(max(16*c.usual, reportTimeout), slowestResponse)
}

// rest is added to the wait for the next report.
func (c *cadence) rest() time.Duration { return min(max(4*(c.usual-promptAnswer), 0), longestRest) }

func (s *Server) sendReport(req *wire.Request) (*wire.Reply, error) {
	asked := s.Runtime.Elapsed()
	reply, doubt, err := s.control.Order(req, s.cadence.timeout(), reportTimeout)
	if err == nil && !doubt {
		s.cadence.observe(s.Runtime.Elapsed() - asked)
	}
	return reply, err
}
