package record

import "testing"

func TestAPositionOutlastsAnyNumberOfFailedStarts(t *testing.T) {
	var h Runs
	for i := range KeptRuns {
		h = append(h, RunEnd{Run(i + 1), Seq(i + 1), uint64(i + 1)})
	}
	const head, booted = KeptRuns, KeptRuns + 3
	for run := range Run(KeptRuns + 10) {
		h = h.Begin(KeptRuns+1+run, head, head)
	}
	for _, p := range []Position{{KeptRuns, head}, {booted, head}, {h.Current() - 1, head}} {
		if !h.Continues(p, head) || h.Continues(Position{p.Run, head + 1}, head) {
			t.Errorf("the history is wrong about %v", p)
		}
	}
	encoded, _ := h.MarshalMsg(nil)
	if _, err := new(Runs).UnmarshalMsg(encoded); err != nil {
		t.Fatal(err)
	}
}
