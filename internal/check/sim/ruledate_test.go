package sim

import (
	"testing"

	"baton.example/baton/internal/proto/config"
)

func TestADateIsReachedByCountingWhileClocksStayAhead(t *testing.T) {
	s := newUnversionedScene(t)
	day := s.config.Settings.DayLength()
	s.save("1")
	s.setRules(config.LifecycleRule{Date: config.TimeOf(s.n.process.Now().Add(12 * day))})
	s.setAllClocks(100 * day)
	s.Run(11 * day)
	s.expect("1")
	s.Run(3 * day)
	s.expect("")
}

// The clocks may have been behind at first. Whoever puts the rule again has signed that call with the present time.
func TestARuleThatIsPutAgainGoesByClocksThatHaveJumped(t *testing.T) {
	s := newUnversionedScene(t)
	day := s.config.Settings.DayLength()
	s.save("1")
	rule := config.LifecycleRule{Date: config.TimeOf(s.n.process.Now().Add(50 * day))}
	s.setRules(rule)
	s.setAllClocks(100 * day)
	s.Run(9 * day)
	s.expect("1")
	s.setRules(rule)
	s.Run(day)
	s.expect("")
}
