package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"baton.example/baton/internal/proto/api"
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

// newsTo returns a function that writes a line unless it is the last one again, once a second at most.
// It writes nothing in its first second, so a short wait is silent.
func newsTo(w io.Writer) func(line string) {
	said, saidAt := "", time.Now()
	return func(line string) {
		if line != said && time.Since(saidAt) >= time.Second {
			said, saidAt = line, time.Now()
			fmt.Fprintln(w, line)
		}
	}
}

// planProgress draws a bar on a terminal. Elsewhere it writes a line when there is news.
func planProgress() func(*api.Progress) {
	bar, say := percentBar(), newsTo(os.Stderr)
	var most int64
	return func(p *api.Progress) {
		left := p.BytesLeft + int64(p.RoutesLeft+p.GroupsLeft) // each counts as a byte, so that empty ones move the bar too
		most = max(most, left, 1)
		percent := int(100 * float64(most-left) / float64(most))
		if !p.IsOver() {
			percent = min(percent, 99)
		}
		line := fmt.Sprintf("%s and %s left, %s", routeCount(p.RoutesLeft), plural(p.GroupsLeft, "group"), byteCount(p.BytesLeft))
		if len(p.Causes) > 0 {
			line += " (" + strings.Join(p.Causes, "; ") + ")"
		}
		if bar == nil {
			say(fmt.Sprintf("%3d%% done; %s", percent, line))
			return
		}
		bar.Describe(line)
		_ = bar.Set(percent) // a terminal that cannot be written to is no reason to stop
	}
}

// redeployProgress draws a bar on a terminal. Elsewhere it writes a line when there is news, and for each restart.
func redeployProgress() func(*api.RedeployState) {
	bar, say := percentBar(), newsTo(os.Stderr)
	var restart string
	return func(s *api.RedeployState) {
		done := s.Count(config.Restarted, config.Skipped)
		line := fmt.Sprintf("%d of %d servers done", done, len(s.Turns))
		if s.Waiting != "" && !s.Ended {
			line += "; waiting for " + s.Waiting
		}
		switch {
		case bar != nil:
			bar.Describe(line)
			_ = bar.Set(100 * done / len(s.Turns)) // a terminal that cannot be written to is no reason to stop
		case s.Count(config.Stopping) == 0:
			say(line)
		case line != restart:
			restart = line
			fmt.Fprintln(os.Stderr, line)
		}
	}
}
