package sim

import (
	"testing"
	"time"

	"baton.example/baton/internal/server/coord"
)

// The second version goes from beneath the third, so no removal sees both it and the first.
func TestAVersionThatIsCurrentAgainKnowsThatItSharedItsSecond(t *testing.T) {
	for gap, shares := range map[time.Duration]bool{0: true, time.Second: false} {
		s := newVersionScene(t)
		s.Run(s.Now().Truncate(time.Second).Add(1200 * ms).Sub(s.Now()))
		s.save("first")
		s.Run(gap)
		second := s.save("second")[0]
		s.Run(time.Second)
		third := s.save("third")[0]
		s.do(t, s.other, removing(second))
		s.do(t, s.other, removing(third))
		s.do(t, s.other, func(c *session) error {
			head, err := c.Records.Get(coord.Named("b", "k"), false)
			if meta := head.Record.Meta; meta.ETag != "first" || meta.SharedSecond != shares {
				t.Errorf("with %v between two saves, the file is %+v", gap, meta)
			}
			return err
		})
	}
}
