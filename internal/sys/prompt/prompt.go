// Package prompt keeps a log from holding up the program, when its disk hangs or nobody reads its pipe.
package prompt

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	patience  = 20 * time.Millisecond
	fullPause = 100 * time.Millisecond
	// So many lines and bytes are kept while the destination is stuck. Later lines are only counted.
	mostWaiting      = 1 << 16
	mostWaitingBytes = 16 << 20
)

// ErrDropped means that too many lines are waiting.
var ErrDropped = errors.New("the log is stuck, and the line was dropped")

// Writer passes lines on in order. While its destination keeps up, a line is there when Write returns, so an exit loses none.
type Writer struct {
	lines chan line
	// behind is set from when a line has taken too long until none is left.
	behind  atomic.Bool
	dropped atomic.Int64
	bytes   atomic.Int64 // of the lines that wait
	// torn is set while the destination ends within a line.
	torn atomic.Bool

	mu      sync.Mutex
	waiting []line // those in lines, after the one that is being written
	passed  progress
	spill   *spill // nil unless lines are carried
	refused []byte // the carried lines, if their write has failed
}

type line struct {
	text    []byte
	written chan struct{}
	carried bool // from the last process
}

// NewWriter returns a Writer that lasts as long as the process. Once it has caught up, it writes the line that gap
// makes of the number that it has dropped.
func NewWriter(to io.Writer, gap func(lines int64) []byte) *Writer {
	w := &Writer{lines: make(chan line, mostWaiting)}
	go func() {
		for l := range w.lines {
			err := w.writeLines(to, l.text)
			if err != nil && l.carried {
				w.mu.Lock()
				w.refused = l.text
				w.mu.Unlock()
			} else if err != nil {
				w.dropped.Add(linesIn(l.text))
			}
			w.dequeue()
			if len(w.lines) == 0 {
				if n := w.dropped.Load(); err == nil && n > 0 && w.writeLines(to, gap(n)) == nil {
					w.dropped.Add(-n)
				}
				w.behind.Store(false)
			}
			close(l.written)
		}
	}()
	return w
}

// writeLines first ends a line that an earlier write has torn.
func (w *Writer) writeLines(to io.Writer, text []byte) error {
	if w.torn.Load() {
		text = slices.Concat([]byte("\n"), text)
	}
	return w.writeOnceThereIsRoom(to, text)
}

// writeOnceThereIsRoom takes a full disk for a stuck one.
func (w *Writer) writeOnceThereIsRoom(to io.Writer, text []byte) error {
	for {
		n, err := to.Write(text)
		if n > 0 {
			w.torn.Store(n < len(text) && text[n-1] != '\n')
		}
		if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
			return err
		}
		text = text[n:]
		time.Sleep(fullPause)
	}
}

func (w *Writer) Write(p []byte) (int, error) {
	l, behind := line{text: slices.Clone(p), written: make(chan struct{})}, w.behind.Load()
	if !w.queue(l, mostWaitingBytes) {
		w.dropped.Add(1)
		return 0, ErrDropped
	}
	if !behind {
		select {
		case <-l.written:
			return len(p), nil
		case <-time.After(patience):
			w.behind.Store(true)
		}
	}
	w.awaitSpill()
	return len(p), nil
}

// Crowded reports whether half of the room for waiting lines is taken. Work that must be logged should not begin then,
// and the other half is for what has begun.
func (w *Writer) Crowded() bool {
	return len(w.lines) > mostWaiting/2 || w.bytes.Load() > mostWaitingBytes/2
}

func (w *Writer) queue(l line, mostBytes int64) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.bytes.Load()+int64(len(l.text)) > mostBytes {
		return false
	}
	select {
	case w.lines <- l:
		w.waiting = append(w.waiting, l)
		w.bytes.Add(int64(len(l.text)))
		return true
	default:
		return false
	}
}

func (w *Writer) dequeue() {
	w.mu.Lock()
	defer w.mu.Unlock()
	size := int64(len(w.waiting[0].text))
	w.bytes.Add(-size)
	w.passed = progress{w.passed.lines + 1, w.passed.bytes + size}
	w.waiting[0] = line{}
	w.waiting = w.waiting[1:]
	if w.spill != nil && w.spill.exists {
		w.wantPass(w.spill)
	}
}
