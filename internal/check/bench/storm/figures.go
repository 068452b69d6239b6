package storm

import (
	"fmt"
	"strings"
	"time"

	"baton.example/baton/internal/check/bench"
	"baton.example/baton/internal/check/history"
)

// Figures are what a storm measured.
type Figures struct {
	Capacity *bench.Result `json:"capacity,omitempty"` // of the closed loop that came first, if one did
	Offered  float64       `json:"offered_ops_per_second"`
	Load     *bench.Result `json:"load"`

	// Boundary is when the fastest clock reached the start of the new windows, which opens them.
	Boundary time.Time `json:"boundary"`
	// Moved counts the routes that replaced as many owners as was asked, all at the boundary.
	Moved                  int `json:"routes_moved"`
	IncompleteAtSecondMove int `json:"incomplete_at_second_move"`
	// Span sums up the GETs and PUTs from 5 s before the boundary to 25 s after.
	Span bench.Waits `json:"span"`
	// Explanation is for people. It says why the span's slowest calls were slow, if that was asked for.
	Explanation string `json:"explanation,omitempty"`
	// The times from the boundary until no route had a window that was not settled, and until none had one that was not
	// complete. The second includes the outage and the second move.
	Settled  float64 `json:"settled_seconds"`
	Complete float64 `json:"complete_seconds"`

	History history.Report `json:"history"`
}

func (f *Figures) String() string {
	lines := []string{f.Load.String(), f.Span.Row(bench.SpanLabel), ""}
	if f.Explanation != "" {
		lines = append(lines, f.Explanation, "")
	}
	if c := f.Capacity; c != nil {
		lines = append(lines, fmt.Sprintf("Capacity: %.0f operations a second, or %.0f for each server core. The load was %.0f%% of that.",
			c.Rate, 1e6/c.ServerCPU, 100*f.Offered/c.Rate))
	}
	if f.Moved > 0 && f.Complete > 0 {
		lines = append(lines, fmt.Sprintf("Handover of %d routes: settled after %.1f s, complete after %.1f s.", f.Moved, f.Settled, f.Complete))
	}
	return strings.Join(lines, "\n")
}
