package pieces

import (
	"errors"
	"slices"
	"testing"

	"baton.example/baton/internal/proto/record"
)

// rebuildAtNextBoot does as a run that has found the index damaged.
func (r *rig) rebuildAtNextBoot() {
	r.must(func() error { return createFile(r.volumes[0].dir, rebuildName, nil) })
}

func TestARebuildFindsEveryLivePieceAmongDroppedOnes(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, w *workload) {
		w.within *= 1000
		must(t, w.boot())
		var live []Piece
		for n := range uint64(150) {
			live = append(live, piece(1, n, 1+w.world.IntN(60_000)))
			w.put(live[len(live)-1])
			if i := w.world.IntN(16); i < len(live) {
				w.must(func() error { return w.Drop(live[i].ID).Wait() })
				live = slices.Delete(live, i, i+1)
			}
		}
		w.rebuildAtNextBoot()
		// The power goes at each sync of the rebuild in turn, until one gets through.
		for allowed := 0; ; allowed++ {
			left := allowed
			w.mems[0].OnSync(func() {
				left--
				if left < 0 {
					w.mems[0].PowerLoss()
				}
			})
			if w.boot() == nil {
				break
			}
		}
		w.mems[0].OnSync(nil)
		must(t, w.boot())
		w.world.Run(tick)
		w.must(w.volumes[0].audit)
		w.holds(live...)
	})
}

func TestARebuildKeepsBothOfTwoPiecesThatSharePages(t *testing.T) {
	r := started(t, 1)
	r.world.Run(tick) // until the eraser is done
	zeros := func(n uint64) Piece {
		p := piece(1, n, 5000)
		clear(p.Data.Bytes())
		p.Sums = record.SumBlob(p.ID, p.Data.Bytes())
		return p
	}
	a, b, data := zeros(1), zeros(2), &r.volumes[0].data
	start := data.usable(0).Start
	for i, p := range []Piece{a, b} {
		h := header{ID: p.ID, Key: p.Key, Size: p.Data.Len(), Sums: p.Sums, Extents: []extent{{start + page(2*i), 1}, {start + 4, 1}}}
		must(t, data.write(h.Extents, padded(append(seal(headerMagic, data.Salt, h.Extents[0].Start, &h), p.Data.Bytes()...))))
	}
	r.rebuildAtNextBoot()
	must(t, r.boot())
	r.must(func() error { return r.Drop(a.ID).Wait() })
	r.put(piece(1, 3, 5000))
	r.holds(b)
}

func TestAFilesBytesCannotPassForAPiece(t *testing.T) {
	r, carrier, forged := started(t, 1), piece(1, 1, 5*pageSize), piece(1, 2, 100)
	at := r.volumes[0].data.usable(0).Start + 2
	h := header{ID: forged.ID, Key: forged.Key, Size: forged.Data.Len(), Sums: forged.Sums, Extents: []extent{{at, 1}}}
	// Its maker knows the layout and the very page, and everything but the salt.
	r.put(carrier)
	var row pieceRow
	r.must(func() (err error) {
		row, err = r.volumes[0].find(carrier.ID)
		return errors.Join(err, r.Drop(carrier.ID).Wait())
	})
	copy(carrier.Data.Bytes()[2*pageSize-row.HeaderSize:], append(seal(headerMagic, 0, at, &h), forged.Data.Bytes()...))
	carrier.Sums = record.SumBlob(carrier.ID, carrier.Data.Bytes())
	r.put(carrier)
	if b, _ := r.volumes[0].data.readAround(extent{at, 1}); sealedSize(headerMagic, 0, at, b) == 0 {
		t.Fatal("the forgery is not where it should be")
	}
	r.rebuildAtNextBoot()
	must(t, r.boot())
	r.holds(carrier)
	r.getFails(ErrNotFound, forged)
}

func TestABadFrameAmongThoseToReplayLeadsToARebuild(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.LogSize = 64 * pageSize })
	all := []Piece{piece(1, 1, 9), piece(1, 2, 9), piece(1, 3, 9)}
	r.put(all...)
	v := r.volumes[0]
	f := &faults{badPage: v.data.framePage(v.state.Applied - 1)}
	r.mems[0], r.wrap = r.mems[0].Synced(r.world.Rand), f.wrap(r)
	must(t, r.boot())
	r.holds(all...)
}
