package owner

import (
	"time"

	"baton.example/baton/internal/proto/record"
)

// maxSpilled bounds the keys of a spilledFiles. A route would have to spill so many within one second.
const maxSpilled = 1 << 14

// spilledFiles keeps the dates of the files' proposals that did not fit into a route's list. Every new ballot counts
// past the start of their latest second, so only those of that second can share its date. Those are kept by key.
type spilledFiles struct {
	highest    uint64                    // counter
	lastSecond map[uint64]record.WriteID // by subject, and 0 if a key has had several.
}

func secondOf(counter uint64) uint64 { return counter / uint64(time.Second) }

func (s *spilledFiles) add(subject uint64, b record.Ballot) {
	if s.lastSecond == nil || secondOf(b.Counter) > secondOf(s.highest) {
		s.lastSecond = map[uint64]record.WriteID{}
	}
	s.highest = max(s.highest, b.Counter)
	if secondOf(b.Counter) < secondOf(s.highest) || len(s.lastSecond) == maxSpilled {
		return
	}
	if other, found := s.lastSecond[subject]; found && other != b.Write {
		b.Write = 0
	}
	s.lastSecond[subject] = b.Write
}

// bound returns a counter that is no lower than any of a subject's. Unless that has one in the latest second, a new
// ballot from the clock passes it, however many other keys are being written.
func (s *spilledFiles) bound(subject uint64) uint64 {
	if _, found := s.lastSecond[subject]; found || len(s.lastSecond) == maxSpilled {
		return s.highest
	}
	return secondOf(s.highest) * uint64(time.Second)
}

// rival returns a counter in the latest second if another write to the subject may have been spilled in it, or 0.
func (s *spilledFiles) rival(subject uint64, asker record.WriteID) uint64 {
	if write, found := s.lastSecond[subject]; found && write != asker || len(s.lastSecond) == maxSpilled {
		return s.highest
	}
	return 0
}
