package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

// The source's record is a copy, with an origin and a lineage of its own, from long before the resolved time.
func TestADoubtLongAfterASwitchTakesConditionalWrites(t *testing.T) {
	scriptTwoSites(t, false, func(s twoSites) {
		s.put()
		s.must(s.copyNow())
		s.turnRound()
		env.Sleep(s.outside, 2*time.Minute)
		s.resolved = s.from.clock()
		s.doubtTheSource(nil)
		s.expire()
		s.expire()
		s.must(s.copyNow())
		s.mustAgree()
	})
}
