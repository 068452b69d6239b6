package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/config"
)

// percentBar returns a bar on stderr, or nil if that is no terminal.
func percentBar() *progressbar.ProgressBar {
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return nil
	}
	return progressbar.NewOptions(100, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionSetPredictTime(false),
		progressbar.OptionShowDescriptionAtLineEnd(), progressbar.OptionSetWidth(20), progressbar.OptionClearOnFinish())
}

// planProgress draws a bar on a terminal. Elsewhere it writes a line when there is news, once a second at most.
func planProgress() func(*admin.Progress) {
	bar := percentBar()
	var most int64
	var said admin.Progress
	var saidAt time.Time
	return func(p *admin.Progress) {
		left := p.BytesLeft + int64(p.RoutesLeft+p.GroupsLeft) // each counts as a byte, so that empty ones move the bar too
		most = max(most, left, 1)
		percent := int(100 * float64(most-left) / float64(most))
		line := fmt.Sprintf("%s and %s left, %s", routeCount(p.RoutesLeft), plural(p.GroupsLeft, "group"), byteCount(p.BytesLeft))
		if len(p.Down) > 0 {
			line += fmt.Sprintf(" (down: %s)", strings.Join(p.Down, " "))
		}
		if len(p.Full) > 0 {
			line += fmt.Sprintf(" (full: %s)", strings.Join(p.Full, " "))
		}
		for _, reason := range p.Reasons() {
			line += " (" + reason + ")"
		}
		news := p.RoutesLeft != said.RoutesLeft || p.GroupsLeft != said.GroupsLeft || p.StuckGroups != said.StuckGroups ||
			len(p.Down)+len(p.Full) != len(said.Down)+len(said.Full)
		switch {
		case bar != nil:
			bar.Describe(line)
			_ = bar.Set(percent) // a terminal that cannot be written to is no reason to stop
		case news && time.Since(saidAt) >= time.Second:
			said, saidAt = *p, time.Now()
			fmt.Fprintf(os.Stderr, "%3d%% done; %s\n", percent, line)
		}
	}
}

// redeployProgress draws a bar on a terminal. Elsewhere it writes a line for each wait that lasts, and each restart.
func redeployProgress() func(*admin.RedeployState) {
	bar := percentBar()
	var said, latest string
	var since time.Time
	return func(s *admin.RedeployState) {
		done := s.Count(config.Restarted, config.Skipped)
		line := fmt.Sprintf("%d of %d servers done", done, len(s.Turns))
		if s.Waiting != "" && !s.Ended {
			line += "; waiting for " + s.Waiting
		}
		if line != latest {
			latest, since = line, time.Now()
		}
		switch {
		case bar != nil:
			bar.Describe(line)
			_ = bar.Set(100 * done / len(s.Turns)) // a terminal that cannot be written to is no reason to stop
		case line != said && (s.Count(config.Stopping) > 0 || time.Since(since) >= time.Second):
			said = line
			fmt.Fprintln(os.Stderr, line)
		}
	}
}
