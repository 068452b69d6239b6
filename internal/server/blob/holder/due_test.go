package holder

import (
	"testing"
	"time"
)

func TestAllOfABurstIsReportedAsDueOnceItIs(t *testing.T) {
	r := newWideRig(t, 3, 3)
	r.block(putShards)
	r.codeAfter(time.Minute)
	r.save(20)
	r.wait(50 * time.Second)
	if report := r.coder().reports[1]; report.DueBytes != 0 {
		t.Fatalf("before code-after: %+v", report)
	}
	r.wait(20 * time.Second)
	if report := r.coder().reports[1]; report.DueBytes < 20*codedSize {
		t.Fatalf("after code-after: %+v", report)
	}
}
