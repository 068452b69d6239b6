package server

import (
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/wire"
)

func TestReportsGiveASlowControllerMoreTimeAndFewerCalls(t *testing.T) {
	var c cadence
	for _, step := range []struct{ took, timeout, rest time.Duration }{
		{time.Millisecond, reportTimeout, 0},
		{100 * time.Millisecond, 1600 * time.Millisecond, 200 * time.Millisecond},
		{time.Second, slowestResponse, longestRest},
		{20 * time.Millisecond, reportTimeout, 0},
	} {
		for range 60 {
			c.observe(step.took)
		}
		timeout, rest := c.timeout().Round(time.Millisecond), c.rest().Round(time.Millisecond)
		if timeout != step.timeout || rest != step.rest {
			t.Errorf("answers in %v give a timeout of %v and a rest of %v", step.took, timeout, rest)
		}
	}
}

func TestNewsOnManyRoutesGoesInSmallReportsAndInOrder(t *testing.T) {
	news := make([]wire.RouteProgress, 5*reportRoutes/2)
	for i := range news {
		news[i].Route = config.RouteID(i)
	}
	b := backlog{loads: make([]wire.RouteLoad, 4*reportRoutes)}
	b.addProgress(news[:7], false)
	b.addProgress(news[:100], true)
	b.addProgress(news[100:], false)
	var sent wire.Report
	for more := true; more; {
		var r wire.Report
		more = b.fill(&r)
		if max(len(r.Progress), len(r.Loads)) > reportRoutes {
			t.Fatalf("a report tells the progress of %d routes and the loads of %d", len(r.Progress), len(r.Loads))
		}
		sent.Progress, sent.Loads = append(sent.Progress, r.Progress...), append(sent.Loads, r.Loads...)
	}
	if !slices.Equal(sent.Progress, news) || len(sent.Loads) != 4*reportRoutes {
		t.Errorf("the progress of %d routes and %d loads were sent", len(sent.Progress), len(sent.Loads))
	}
}
