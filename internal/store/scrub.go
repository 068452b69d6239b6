package store

import (
	"errors"
	"time"

	"baton.example/baton/internal/env"
)

const (
	// scrubRate, in bytes a second, reads 30 TB in about three weeks.
	scrubRate = 16 << 20
	// scrubReadCost is what a read counts for beyond its bytes, which limits small ones to 1,000 a second.
	scrubReadCost = 16 << 10
	scrubPause    = 100 * time.Millisecond
)

// runScrubber reads every piece, slowly, so that rot turns into wants while peers still have good copies.
func (s *Store) runScrubber() {
	for pause := env.Jitter(s.rt, s.tuning.Scrub); s.background.Sleep(pause); {
		began, owed := s.rt.Elapsed(), time.Duration(0)
		err := s.walkPieces(func(p piece) bool {
			if _, err := s.readPiece(p); err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, errMoved) {
				s.log.Warn("the scrubber cannot read", "error", err)
			}
			if owed += time.Duration(p.place.Len+scrubReadCost) * time.Second / scrubRate; owed < scrubPause {
				return true
			}
			owed = 0
			return s.background.Sleep(scrubPause)
		})
		if err != nil {
			return
		}
		pause = max(s.tuning.Scrub-(s.rt.Elapsed()-began), scrubPause)
	}
}
