package prompt

import (
	"bytes"
	"encoding/base64"
	"errors"
	"os"
	"time"

	"baton.example/baton/internal/sys/durable"
)

const (
	// spillSuffix ends the name of a spill's file, beside that of Carry.
	spillSuffix = ".waiting"
	// leastStale is how many bytes of lines that have since been written a spill may always hold.
	leastStale = 64 << 10
)

// spill copies the lines that wait into a file, since a process that dies cannot carry them over. Each of the file's
// lines is a sealed batch in base64. Appends are not synced, as the log itself is not.
type spill struct {
	path   string
	cipher Cipher

	// These are under the Writer's lock.
	running bool
	next    chan struct{} // if a pass is wanted, it closes this as it ends
	slow    bool          // a pass has taken too long, and nobody waits until they have all ended
	exists  bool          // the file may
	// from is what the Writer had passed on when the file began, and through the first line that the file lacks.
	from    progress
	through int64
}

// progress counts what a Writer has passed on.
type progress struct{ lines, bytes int64 }

// awaitSpill returns once the lines that wait are in the spill, unless its disk is stuck too.
func (w *Writer) awaitSpill() {
	w.mu.Lock()
	s := w.spill
	if s == nil {
		w.mu.Unlock()
		return
	}
	done, slow := w.wantPass(s), s.slow
	w.mu.Unlock()
	if slow {
		return
	}
	select {
	case <-done:
	case <-time.After(patience):
		w.mu.Lock()
		s.slow = s.running
		w.mu.Unlock()
	}
}

// wantPass needs the lock.
func (w *Writer) wantPass(s *spill) <-chan struct{} {
	if s.next == nil {
		s.next = make(chan struct{})
	}
	if !s.running {
		s.running = true
		go w.runSpill(s)
	}
	return s.next
}

func (w *Writer) runSpill(s *spill) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for s.next != nil {
		done := s.next
		s.next = nil
		if w.spill == s {
			w.pass(s)
		}
		close(done)
	}
	s.running, s.slow = false, false
}

// pass brings the file up to date. It needs the lock, and gives it up while it uses the disk.
// Lines that the disk refuses are not tried again: each line would then cost as much as all that wait.
func (w *Writer) pass(s *spill) {
	existed, stale := s.exists, w.passed.bytes-s.from.bytes
	afresh := !existed || stale > max(w.bytes.Load(), leastStale)
	fresh := w.waiting
	if afresh {
		s.from = w.passed
	} else {
		fresh = fresh[max(s.through-w.passed.lines, 0):]
	}
	var text []byte
	for _, l := range fresh {
		if !l.carried {
			text = append(text, l.text...)
		}
	}
	needed := len(w.waiting) > 0
	s.through, s.exists = w.passed.lines+int64(len(w.waiting)), needed
	w.mu.Unlock()
	defer w.mu.Lock()
	switch { // after a failure the lines still wait in memory
	case !needed && existed:
		_ = os.Remove(s.path)
	case len(text) == 0:
	case afresh && existed:
		_ = durable.WriteFile(s.path, s.encode(text))
	default:
		_ = appendToFile(s.path, s.encode(text))
	}
}

// encode begins with a newline, which ends a batch that a full disk has torn.
func (s *spill) encode(text []byte) []byte {
	return base64.StdEncoding.AppendEncode([]byte("\n"), s.cipher.Seal(text))
}

// read returns the lines that the last process left. It counts a batch that is damaged as one lost line.
func (s *spill) read() (text []byte, lost int64) {
	content, _ := os.ReadFile(s.path) // there is seldom one
	for batch := range bytes.FieldsSeq(content) {
		lines, err := base64.StdEncoding.AppendDecode(nil, batch)
		if err == nil {
			lines, err = s.cipher.Open(lines)
		}
		if err != nil || !bytes.HasSuffix(lines, []byte("\n")) {
			lost++
			continue
		}
		text = append(text, lines...)
	}
	return text, lost
}

func appendToFile(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}
