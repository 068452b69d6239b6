package cores

import (
	"runtime"
	"testing"
	"time"
)

func TestAProcessThatWantsItsOnlyCoreIsBusy(t *testing.T) {
	defer func(count int) { atStart = count }(atStart)
	atStart = 1
	var b Busy
	if first := b.Share(); first != 0 {
		t.Fatalf("the first share is %v", first)
	}
	for began := time.Now(); time.Since(began) < 300*time.Millisecond; {
		runtime.Gosched()
	}
	if share := b.Share(); share < 0.5 || share > 1 {
		t.Fatalf("the share is %v", share)
	}
}
