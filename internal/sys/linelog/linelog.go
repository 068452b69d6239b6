// Package linelog appends JSON lines to a file in batches, so that no caller makes a system call.
package linelog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// batchEvery is how long a line waits for others. It bounds what a crash of the process loses.
	batchEvery = 100 * time.Millisecond
	// mostWaiting is how many bytes are kept while the file takes none. Later lines are only counted.
	mostWaiting = 8 << 20
	// A batch that has reached fullBatch is written at once.
	fullBatch = mostWaiting / 16
	// lastWait is how long the file has to catch up at Close.
	lastWait = time.Second
)

// Log is safe for concurrent use.
type Log struct {
	open     func() (io.WriteCloser, error)
	trouble  *slog.Logger
	encoders sync.Pool
	wake     chan struct{}
	full     chan struct{} // has an element once a fullBatch waits
	done     chan struct{}

	reopen, closing atomic.Bool
	lost, unwritten atomic.Int64 // lines

	mu      sync.Mutex
	waiting []byte
	gap     int64 // how many lines were dropped after those that wait
}

// Gap is the line that stands for lines which were dropped.
type Gap struct {
	Time time.Time `json:"time"`
	Lost int64     `json:"lost_lines"`
}

type encoder struct {
	*json.Encoder
	text bytes.Buffer
}

// Open appends to the file at path, which only its owner may read if it is new. Failures go to trouble.
func Open(path string, trouble *slog.Logger) (*Log, error) {
	return start(func() (io.WriteCloser, error) { return openAtNewLine(path) }, trouble)
}

// openAtNewLine ends a line that a crash or a full disk has torn, so that the next line can be read.
func openAtNewLine(path string) (io.WriteCloser, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	last := []byte("\n")
	info, err := file.Stat()
	if err == nil && info.Size() > 0 {
		_, err = file.ReadAt(last, info.Size()-1)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &appender{File: file, torn: last[0] != '\n'}, nil
}

// appender ends a torn line with its first write, and not before: a full disk must not keep the process from starting.
type appender struct {
	*os.File
	torn bool
}

func (a *appender) Write(p []byte) (int, error) {
	if a.torn {
		if _, err := a.WriteString("\n"); err != nil {
			return 0, err
		}
		a.torn = false
	}
	return a.File.Write(p)
}

func start(open func() (io.WriteCloser, error), trouble *slog.Logger) (*Log, error) {
	file, err := open()
	if err != nil {
		return nil, err
	}
	l := &Log{open: open, trouble: trouble, done: make(chan struct{})}
	l.wake, l.full = make(chan struct{}, 1), make(chan struct{}, 1)
	l.encoders.New = func() any {
		e := new(encoder)
		e.Encoder = json.NewEncoder(&e.text)
		e.SetEscapeHTML(false)
		return e
	}
	go l.run(file)
	return l, nil
}

// Abridger is a value whose line may be very long. Such lines get only half of the room, so that they push out no others.
type Abridger interface {
	// Abridged returns the value that stands in for it beyond that.
	Abridged() any
}

// Add queues a value that encoding/json can marshal, as one line.
func (l *Log) Add(value any) {
	long, mayAbridge := value.(Abridger)
	if !l.add(value, mayAbridge) {
		l.add(long.Abridged(), false)
	}
}

// add reports false if the value must be abridged.
func (l *Log) add(value any, mayAbridge bool) bool {
	e := l.encoders.Get().(*encoder)
	defer l.encoders.Put(e)
	e.text.Reset()
	err := e.Encode(value)
	l.mu.Lock()
	defer l.mu.Unlock()
	if mayAbridge && len(l.waiting) > 0 && len(l.waiting)+e.text.Len() > mostWaiting/2 {
		return false
	}
	if len(l.waiting) == 0 {
		l.nudge()
	}
	if err != nil || l.gap > 0 || len(l.waiting) > mostWaiting {
		l.gap++
		l.lost.Add(1)
		return true
	}
	l.waiting = append(l.waiting, e.text.Bytes()...)
	l.unwritten.Add(1)
	if len(l.waiting) >= fullBatch {
		signal(l.full)
	}
	return true
}

func (l *Log) nudge() { signal(l.wake) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Lost counts the lines that have been dropped.
func (l *Log) Lost() int64 { return l.lost.Load() }

// Reopen has later lines go to the file that now has the path. If that cannot be opened, they go to the old one.
func (l *Log) Reopen() {
	l.reopen.Store(true)
	l.nudge()
}

// Close writes the lines that wait. It does not wait long for a file that is stuck.
func (l *Log) Close() error {
	l.closing.Store(true)
	l.nudge()
	select {
	case <-l.done:
		return nil
	case <-time.After(lastWait):
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return fmt.Errorf("the file is stuck, and up to %d lines are lost", l.unwritten.Load()+l.gap)
}

func (l *Log) run(file io.WriteCloser) {
	defer close(l.done)
	var batch []byte
	for last := false; !last; {
		<-l.wake
		select {
		case <-l.full:
		case <-time.After(batchEvery):
		}
		last = l.closing.Load()
		var lines int64
		batch, lines = l.take(batch[:0])
		file = l.write(file, batch)
		l.unwritten.Add(-lines)
	}
	l.report("cannot close the file", file.Close())
}

// take swaps the lines that wait for an empty buffer, and ends them with their Gap if they have one.
func (l *Log) take(empty []byte) (batch []byte, lines int64) {
	l.mu.Lock()
	batch, lines, gap := l.waiting, l.unwritten.Load(), l.gap
	l.waiting, l.gap = empty, 0
	l.mu.Unlock()
	if gap > 0 {
		l.trouble.Error("the file fell behind, and lines were lost", "lines", gap)
		text, _ := json.Marshal(Gap{time.Now().UTC(), gap}) // a time and a number always marshal
		batch = append(append(batch, text...), '\n')
	}
	return batch, lines
}

// write tries until all of a batch is written, and returns the file that is then in use.
func (l *Log) write(file io.WriteCloser, batch []byte) io.WriteCloser {
	for written, failed := 0, false; ; failed = true {
		if l.reopen.Swap(false) {
			next, err := l.open()
			l.report("cannot reopen the file", err)
			if err == nil {
				l.report("cannot close the file", file.Close())
				file, written = next, bytes.LastIndexByte(batch[:written], '\n')+1 // a torn line is repeated whole
			}
		}
		n, err := file.Write(batch[written:])
		if err == nil {
			return file
		}
		if !failed {
			l.report("cannot write the file", err)
		}
		written += n
		time.Sleep(batchEvery)
	}
}

func (l *Log) report(what string, err error) {
	if err != nil {
		l.trouble.Error(what, "error", err)
	}
}
