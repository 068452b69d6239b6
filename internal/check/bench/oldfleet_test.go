package bench

import (
	"math"
	"testing"
	"time"
)

func TestAnOldFleetReadsOnlyCodedColdFilesAndReplacesRecentOnesBeforeTheyAreDue(t *testing.T) {
	const rate, codeAfter, calls = 1000, 10 * time.Second, 200_000
	b, err := New(Target{Endpoints: []string{"http://127.0.0.1:1"}, AccessKey: "a", SecretKey: "s", Client: Plain}, OldFleet(rate, codeAfter))
	if err != nil {
		t.Fatal(err)
	}
	w := &worker{caller: b.newCaller(t.Context(), new(counters))}
	saved, puts, coldPuts, inFirstBucket := map[keyID]time.Duration{}, 0.0, 0.0, 0.0
	for call := range calls {
		now := time.Duration(call) * time.Second / rate
		if w.rng.Float64() >= b.workload.Puts {
			if at, ok := saved[w.pickColdKey()]; ok && now-at < codeAfter*3/2 {
				t.Fatalf("a cold GET found a file that is %v old", now-at)
			}
			continue
		}
		id := w.pickKeyToPut()
		if at, ok := saved[id]; ok && (now-at > codeAfter) != (id.family == coldKeys) {
			t.Fatalf("a PUT replaced %s at the age of %v", id.name(""), now-at)
		}
		saved[id] = now
		puts++
		if id.family == coldKeys {
			coldPuts++
		}
		if id.bucket == 0 {
			inFirstBucket++
		}
	}
	// Among 40,000 buckets, an exponent of 0.9 gives the first 5.1%.
	if math.Abs(coldPuts/puts-1.0/3) > 0.01 || math.Abs(inFirstBucket/puts-0.051) > 0.02 {
		t.Errorf("of %v PUTs, %v replaced a cold file, and %v went to the first bucket", puts, coldPuts, inFirstBucket)
	}
}

func TestTheChecksOfAnOldFleetReachEveryFile(t *testing.T) {
	t.Parallel()
	for f, broken := range map[flaw]bool{sound: false, losesWrites: true, listsTooLittle: true} {
		_, target := startFake(t, f)
		w := OldFleet(100, time.Second)
		w.Size = 1000
		b := prepare(t, target, w)
		result := runUntil(t, b, Pace{Workers: 4}, 1000)
		report, err := b.Verify(t.Context(), time.Minute, nil)
		if (err != nil) != broken || !broken && (result.Misses > 0 || report.Keys != w.ColdFiles+w.RecentFiles) {
			t.Errorf("%s: %d keys, %d misses, and the verdict %v", f, report.Keys, result.Misses, err)
		}
	}
}
