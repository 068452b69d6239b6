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
	// reportRoutes bounds the routes whose progress one report tells, and those whose load it tells.
	reportRoutes = 8192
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

// backlog is the news on routes that has yet to be reported. The news on all of a large server's routes would take the
// controller longer than a report may, and after each timeout it would be sent again.
type backlog struct {
	progress []wire.RouteProgress
	loads    []wire.RouteLoad
}

// addProgress takes news, or the state of all routes, which outdates the earlier news.
func (b *backlog) addProgress(news []wire.RouteProgress, all bool) {
	if all {
		b.progress = nil
	}
	b.progress = append(b.progress, news...)
}

// fill moves the oldest news into a report, and reports whether any is left.
func (b *backlog) fill(report *wire.Report) (more bool) {
	report.Progress, b.progress = cutReport(b.progress)
	report.Loads, b.loads = cutReport(b.loads)
	return len(b.progress)+len(b.loads) > 0
}

func cutReport[T any](news []T) (first, rest []T) {
	if len(news) <= reportRoutes {
		return news, nil
	}
	return news[:reportRoutes], news[reportRoutes:]
}

func (s *Server) sendReport(req *wire.Request) (*wire.Reply, error) {
	asked := s.Runtime.Elapsed()
	reply, doubt, err := s.control.Order(req, s.cadence.timeout(), reportTimeout)
	if err == nil && !doubt {
		s.cadence.observe(s.Runtime.Elapsed() - asked)
	}
	return reply, err
}
