package disk

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
)

const (
	// probeName exists only from its creation to its unlinking, a moment later.
	probeName  = "probe"
	probeEvery = time.Second
	// stalledAfter is far beyond a sync on a busy disk, or overload would take every server out of service at once.
	stalledAfter = 5 * time.Second
)

// Watchdog finds a disk that has stopped taking writes, even if nothing else writes to it: it syncs a byte each second.
type Watchdog struct {
	stalled atomic.Bool
	done    chan struct{}
}

// Watch watches the disk of a directory that the caller has locked, until Close. synced is told how long each sync took.
func Watch(dir string, synced func(took time.Duration), log *slog.Logger) *Watchdog {
	w := &Watchdog{done: make(chan struct{})}
	go w.run(&probe{path: filepath.Join(dir, probeName), synced: synced}, log)
	return w
}

// Stalled reports whether the last write failed, or has been under way for too long. A full disk is not stalled.
func (w *Watchdog) Stalled() bool { return w.stalled.Load() }

// Close does not wait for a write that is under way.
func (w *Watchdog) Close() { close(w.done) }

func (w *Watchdog) run(p *probe, log *slog.Logger) {
	defer p.close()
	for {
		result := make(chan error, 1)
		go func() { result <- p.write() }()
		var err error
		select {
		case err = <-result:
		case <-time.After(stalledAfter):
			w.note(errors.New("a sync has not ended"), log)
			err = <-result
		}
		if isShortage(err) {
			err = nil
		}
		w.note(err, log)
		select {
		case <-w.done:
			return
		case <-time.After(probeEvery):
		}
	}
}

// note logs last, since the log may be on the same disk.
func (w *Watchdog) note(problem error, log *slog.Logger) {
	switch was := w.stalled.Swap(problem != nil); {
	case problem != nil && !was:
		log.Error("not ready, since the disk does not take writes", "error", problem)
	case problem == nil && was:
		log.Info("the disk takes writes again")
	}
}

// probe is a file with no name. It is kept open, so that a full disk still has its block.
type probe struct {
	path   string
	file   *os.File
	synced func(took time.Duration)
}

func (p *probe) write() error {
	if p.file == nil {
		file, err := os.OpenFile(p.path, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		p.file = file
		if err := os.Remove(p.path); err != nil {
			return err
		}
	}
	file := osFile{File: p.file, synced: p.synced}
	if err := file.WriteAt(0, []byte{1}); err != nil {
		return err
	}
	return file.Sync()
}

func (p *probe) close() {
	if p.file != nil {
		_ = p.file.Close() // it holds nothing
	}
}
