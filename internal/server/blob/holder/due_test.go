package holder

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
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

func TestSmallBlobsKeepTheirCopiesAndAreNoBacklog(t *testing.T) {
	r := newWideRig(t, 3, 3)
	early := r.saveCoded(1)
	settings := config.DefaultSettings()
	settings.CodeAfter, settings.CodeAbove = time.Second, 2*codedSize
	r.change(config.Delta{Settings: &settings})
	small := r.save(20)
	r.wait(aWhile)
	for slot := range config.Copies {
		if has := r.kinds(r.holder(slot), small); has != record.Copy.Set() {
			t.Errorf("slot %d has the pieces %b of a small blob", slot, has)
		}
	}

	s := r.holder(4)
	s.process.Do(time.Minute, func() { r.must(s.holder.Pieces.Discard(early.ID.Shard(4))) })
	r.wait(aWhile)
	if r.kinds(s, early) != record.ShardKind(4).Set() {
		t.Error("a small blob that was coded before is not repaired")
	}

	r.block(putShards)
	r.send(r.newBlob(1, 3*codedSize), r.group().Epoch, r.holder(0), r.holder(1), r.holder(2))
	r.wait(aWhile)
	if report := r.coder().reports[1]; report.DueBytes != 3*codedSize {
		t.Errorf("with one large blob due: %+v", report)
	}
}
