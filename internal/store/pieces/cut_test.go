package pieces

import (
	"testing"

	"baton.example/baton/internal/sys/tip"
)

type tipInMemory struct{ mark tip.Mark }

func (t *tipInMemory) Last() tip.Mark    { return t.mark }
func (t *tipInMemory) Set(mark tip.Mark) { t.mark = mark }

func TestACutOfOnlyTheLastSyncedPieceDoesNotPassForATornWrite(t *testing.T) {
	machine, last := new(tipInMemory), piece(1, 2, 9000)
	r := started(t, 1, func(r *rig) { r.tipOf = func(string) Tip { return machine } })
	r.put(piece(1, 1, 9000), last)
	mark := r.Shelves()[0].Mark
	must(t, r.volumes[0].data.files[0].Truncate(r.firstPage(last).bytes()))
	must(t, r.boot())
	if r.Shelves()[0].Continues(mark) {
		t.Error("the disk has lost an acknowledged piece, and passes for whole")
	}
}
