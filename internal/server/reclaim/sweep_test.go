package reclaim

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
)

func TestTheSweepKeepsUpAtAnySize(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for _, pieces := range []int64{0, 1000, 43_200_001, 300_000_000, 5_000_000_000} { // 18 TB are 300 million shards of 60 KB
		if gap := slowGap(pieces); gap <= 0 || gap*time.Duration(pieces) > week {
			t.Errorf("with %d pieces, it takes %v for each", pieces, gap)
		}
	}
	// 25,000 saves a second bring each of sixty servers 5,000 copies and shards.
	var s config.Settings
	if gap := firstGap(s.LoopDeadline()*2/3, s); gap > time.Second/5000/2 || gap >= firstGap(time.Second, s) {
		t.Errorf("a first pass that is nearly late takes %v for each piece", gap)
	}
}
