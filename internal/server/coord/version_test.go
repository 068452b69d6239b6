package coord

import (
	"testing"
	"time"
)

// A client that cached the future date must still see the change once that date has come.
func TestAWriteAfterAFutureDateIsInALaterSecond(t *testing.T) {
	const second = uint64(time.Second)
	now := 1_800_000_000 * second
	cached := now + 600*second + second/2
	date := nextCounter(cached, now)
	if date/second <= cached/second {
		t.Errorf("the date %d follows %d", date, cached)
	}
	for range 100_000 {
		date = nextCounter(date, now)
	}
	if date > cached+second {
		t.Errorf("a busy key's date has run from %d to %d", cached, date)
	}
	if got := nextCounter(now+second/2, now); got != now+second/2+1 {
		t.Errorf("a date that is just ahead is followed by %d", got)
	}
}
