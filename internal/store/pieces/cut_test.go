package pieces

import (
	"errors"
	"testing"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/sys/tip"
)

type tipInMemory struct{ mark tip.Mark }

func (t *tipInMemory) Last() tip.Mark    { return t.mark }
func (t *tipInMemory) Set(mark tip.Mark) { t.mark = mark }

func TestACutOfOnlyTheLastSyncedPieceDoesNotPassForATornWrite(t *testing.T) {
	must(t, cutLastPiece(t, func(*tipInMemory) {}))
}

func TestACutOfOnlyTheLastSyncedPieceIsNoticedAfterAReboot(t *testing.T) {
	known.Bug(t, cutLastPiece(t, func(machine *tipInMemory) { *machine = tipInMemory{} }))
}

func cutLastPiece(t *testing.T, meanwhile func(*tipInMemory)) error {
	machine, last := new(tipInMemory), piece(1, 2, 9000)
	r := started(t, 1, func(r *rig) { r.tipOf = func(string) Tip { return machine } })
	r.put(piece(1, 1, 9000), last)
	mark := r.Shelves()[0].Mark
	must(t, r.volumes[0].data.files[0].Truncate(r.firstPage(last).bytes()))
	meanwhile(machine)
	must(t, r.boot())
	if r.Shelves()[0].Continues(mark) {
		return errors.New("the disk has lost an acknowledged piece, and passes for whole")
	}
	return nil
}
