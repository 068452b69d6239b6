package owner

import (
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func numberedKey(i int) record.Key { return record.Key{Bucket: 1, Name: fmt.Sprint("job/", i)} }

// One key that seems to have changed refuses a whole DeleteObjects that has had to wait.
func TestAThousandKeysKeepTheirAgeWhileManyOthersChange(t *testing.T) {
	c := new(changeTimes)
	for i := range 20_000 {
		c.note(numberedKey(1000+i), time.Second)
	}
	for i := range 1000 {
		if last := c.last(numberedKey(i)); last != 0 {
			t.Fatalf("key %d seems to have changed at %v", i, last)
		}
	}
}

func TestAChangeTimeIsNeverTooOld(t *testing.T) {
	const keys = 300_000 // more than are remembered
	c, want := new(changeTimes), make([]time.Duration, keys)
	for i := range keys * 3 / 2 {
		now := time.Duration(i + i%7*10_000) // not quite in order
		c.note(numberedKey(i%keys), now)
		want[i%keys] = now
	}
	for i, changed := range want {
		if last := c.last(numberedKey(i)); last < changed {
			t.Fatalf("key %d changed at %v, and seems to have at %v", i, changed, last)
		}
	}
}
