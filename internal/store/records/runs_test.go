package records

import (
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestAStoreOpensAfterAnyNumberOfStarts(t *testing.T) {
	r := started(t, 1)
	r.commit(tombstone(key(1), ballot(1)))
	shown := r.Head()
	// Format 3 left this many.
	r.view.Load().runs = append(make(record.Runs, record.KeptRuns), r.view.Load().runs...)
	rows, err := r.index.Begin()
	r.must(err)
	encoded, err := r.view.Load().runs.MarshalMsg(nil)
	r.must(err)
	rows.Set(runs.start(), encoded)
	r.must(rows.Commit())
	r.must(r.do(r.index.Flush))
	for range 3 {
		r.must(r.boot())
		expect(r, "the runs", []int{len(r.view.Load().runs)}, record.KeptRuns)
		expect(r, "the work done", []uint64{r.view.Load().runs[record.KeptRuns-2].Work}, 1)
		expect(r, "whether it continues", []bool{r.Continues(shown)}, true)
	}
}
