package prompt

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"baton.example/baton/internal/sys/durable"
)

// lastWait is how long the destination has to catch up when the process ends.
const lastWait = time.Second

// Cipher protects the file of carried lines, which name deleted files.
type Cipher interface {
	Seal(plain []byte) []byte
	Open(stored []byte) ([]byte, error)
}

// tornSuffix ends the name of an empty file beside that of Carry. It says that the last process has left half a line.
// A process logs before it can read the carried lines.
const tornSuffix = ".torn"

// EndTornLine has the next write begin a new line, if the last process that carried lines in path has left half of one.
func (w *Writer) EndTornLine(path string) {
	if os.Remove(path+tornSuffix) == nil {
		w.torn.Store(true)
	}
}

// Carry takes the lines that wait from one process to the next, in a file that no other process may use meanwhile.
// It queues what the last process left, and removes the file once that is written. The caller calls keep as it ends,
// even after an error. A line may be written twice. The file holds the number of lines dropped, a newline, and the lines that waited.
// In case the process dies instead, the lines also go to a spill as they begin to wait.
func (w *Writer) Carry(path string, cipher Cipher) (keep func() error, err error) {
	w.EndTornLine(path)
	var removal sync.Once
	remove := func() { _ = os.Remove(path) } // if it stays, its lines are only repeated
	content, err := os.ReadFile(path)
	if err == nil {
		content, err = cipher.Open(content)
	}
	resumed := err == nil
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	count, text, _ := bytes.Cut(content, []byte("\n"))
	dropped, _ := strconv.ParseInt(string(count), 10, 64) // the lines matter more than a damaged count
	store := func(text []byte, dropped int64) error {
		return durable.WriteFile(path, cipher.Seal(append(fmt.Appendln(nil, dropped), text...)))
	}
	s := &spill{path: path + spillSuffix, cipher: cipher}
	if spilled, lost := s.read(); err == nil && (len(spilled) > 0 || lost > 0) {
		text, dropped, resumed = append(text, spilled...), dropped+lost, true
		s.exists = store(text, dropped) != nil || os.Remove(s.path) != nil
	}
	w.setSpill(s)
	if resumed {
		w.dropped.Add(dropped)
		l := line{text: text, written: make(chan struct{}), carried: true}
		if resumed = w.queue(l, mostWaitingBytes+int64(len(text))); resumed {
			go func() {
				<-l.written
				if w.refused == nil { // it is set only before written is closed
					removal.Do(remove)
				}
			}()
		}
	}
	return func() error {
		for began := time.Now(); w.bytes.Load() > 0 && time.Since(began) < lastWait; {
			time.Sleep(patience)
		}
		removal.Do(func() {}) // no later removal may take the new file
		if w.torn.Load() {
			_ = durable.WriteFile(path+tornSuffix, nil) // without it, only that line's successor is harder to read
		}
		w.setSpill(nil)
		text, dropped := w.unwritten(), w.dropped.Load()
		if len(text) > 0 || dropped > 0 {
			if err := store(text, dropped); err != nil {
				return fmt.Errorf("the log is stuck, and %d of its lines are lost: %w", dropped+linesIn(text), err)
			}
		} else if resumed {
			remove()
		}
		_ = os.Remove(s.path) // if it stays, its lines are only repeated
		return nil
	}, err
}

func (w *Writer) unwritten() []byte {
	w.mu.Lock()
	defer w.mu.Unlock()
	text := slices.Clone(w.refused)
	for _, l := range w.waiting {
		text = append(text, l.text...)
	}
	return text
}

func (w *Writer) setSpill(s *spill) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spill = s
}

func linesIn(text []byte) int64 { return int64(bytes.Count(text, []byte("\n"))) }
