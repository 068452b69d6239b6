package spool

import (
	"slices"
	"time"
)

// This file keeps a disk that hangs from holding up a request. Each call to it runs in a goroutine that the request can leave.

const (
	// stalledAfter is far longer than a write to the page cache takes.
	stalledAfter = 100 * time.Millisecond
	// writePatience is how long a request waits for a write that has begun. It can keep the bytes in memory instead.
	writePatience = time.Second
	// readPatience is longer, since the request fails without the bytes.
	readPatience = 20 * time.Second
)

// leaveAfter returns ErrStalled if the call has not ended in time. The call goes on, so it must use no buffer of its caller's.
func leaveAfter(patience time.Duration, call func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- call() }()
	select {
	case err := <-ended:
		return err
	case <-time.After(patience):
		return ErrStalled
	}
}

func (f *file) lock() (unlock func()) {
	f.turn <- struct{}{}
	return f.locked()
}

// tryLock gives up with ErrStalled.
func (f *file) tryLock() (unlock func(), _ error) {
	select {
	case f.turn <- struct{}{}:
		return f.locked(), nil
	case <-time.After(writePatience):
		return nil, ErrStalled
	}
}

func (f *file) locked() (unlock func()) {
	f.lockedAt.Store(new(time.Now()))
	return func() {
		f.lockedAt.Store(nil)
		<-f.turn
	}
}

// stalled reports whether a call has been waiting for the disk too long. Those who come later then keep their bytes in memory.
func (s *Spool) stalled() bool {
	return slices.ContainsFunc(s.files, func(f *file) bool {
		since := f.lockedAt.Load()
		return since != nil && time.Since(*since) > stalledAfter
	})
}

// write keeps the file locked until the disk has answered, so a write that was left cannot land on a later one.
// The caller must not use the bytes again.
func (f *file) write(own []byte, offset int64) error {
	unlock, err := f.tryLock()
	if err != nil {
		return err
	}
	return leaveAfter(writePatience, func() error {
		defer unlock()
		_, err := f.WriteAt(own, offset)
		return err
	})
}

func (f *file) read(p []byte, offset int64) error {
	own := make([]byte, len(p))
	err := leaveAfter(readPatience, func() error {
		_, err := f.ReadAt(own, offset)
		return err
	})
	if err == nil {
		copy(p, own)
	}
	return err
}
