package spool

import (
	"errors"
	"io"
	"testing"
	"time"
)

func TestOneStalledWriteHoldsUpNoOtherQueue(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	earlier, later := s.Queue(), s.Queue()
	if _, err := earlier.Write([]byte("earlier")); err != nil {
		t.Fatal(err)
	}
	unlock := earlier.file.lock() // as a write that hangs in the kernel does
	time.Sleep(2 * stalledAfter)
	if _, err := later.Write([]byte("later")); !errors.Is(err, ErrStalled) || later.Len() != 0 {
		t.Errorf("a write got %v, and left %d bytes", err, later.Len())
	}
	if got, err := io.ReadAll(&earlier); string(got) != "earlier" || err != nil {
		t.Errorf("a read got %q and %v", got, err)
	}
	unlock()
	if _, err := later.Write([]byte("later")); err != nil {
		t.Error(err)
	}
}

// These come before anybody can know that the disk has stalled.
func TestTheFirstCallsToMeetAHungDiskReturn(t *testing.T) {
	s, err := Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	q := s.Queue()
	if _, err := q.Write([]byte("earlier")); err != nil {
		t.Fatal(err)
	}
	defer q.file.lock()()
	q.file.lockedAt.Store(nil)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		if _, err := q.Write([]byte("later")); !errors.Is(err, ErrStalled) {
			t.Errorf("a write got %v", err)
		}
		if got, err := io.ReadAll(&q); string(got) != "earlier" || err != nil { // which also gives the slots back
			t.Errorf("a read got %q and %v", got, err)
		}
	}()
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Fatal("the queue waits for the disk")
	}
}
