package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"baton.example/baton/internal/admin"
)

const barWidth = 24

// progressBar redraws one line on a terminal. Anywhere else it writes a line when there is news, once a second at most.
type progressBar struct {
	w        io.Writer
	terminal bool
	routes   int   // the most that were ever left
	bytes    int64 // likewise
	shown    string
	shownAt  time.Time
}

func newProgressBar(w io.Writer) *progressBar {
	b := &progressBar{w: w}
	if f, ok := w.(*os.File); ok {
		info, err := f.Stat()
		b.terminal = err == nil && info.Mode()&os.ModeCharDevice != 0
	}
	return b
}

func (b *progressBar) show(p *admin.Progress) {
	b.routes, b.bytes = max(b.routes, p.RoutesLeft), max(b.bytes, p.BytesLeft)
	if b.routes == 0 {
		return
	}
	// Each route counts as a byte, so that empty ones move the bar too.
	done := 1 - float64(p.BytesLeft+int64(p.RoutesLeft))/float64(b.bytes+int64(b.routes))
	line := fmt.Sprintf("[%-*s] %3d%%  %s left, %s", barWidth, strings.Repeat("#", int(done*barWidth)), int(done*100),
		routeCount(p.RoutesLeft), byteCount(p.BytesLeft))
	if len(p.Down) > 0 && p.RoutesLeft > 0 {
		line += fmt.Sprintf(" (down: %s)", strings.Join(p.Down, " "))
	}
	switch {
	case line == b.shown:
		return
	case b.terminal:
		fmt.Fprintf(b.w, "\r%s\x1b[K", line)
	case time.Since(b.shownAt) < time.Second && p.RoutesLeft > 0:
		return
	default:
		fmt.Fprintln(b.w, line)
	}
	b.shown, b.shownAt = line, time.Now()
}

func (b *progressBar) end() {
	if b.terminal && b.shown != "" {
		fmt.Fprintln(b.w)
	}
}
