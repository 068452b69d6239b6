package pieces

import (
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
)

func TestPiecesOutliveAPowerLoss(t *testing.T) {
	r := started(t, 2)
	kept, dropped := []Piece{piece(1, 1, 1), piece(1, 2, record.MaxBlobSize), piece(2, 3, 70_000)}, piece(1, 4, 5000)
	r.put(dropped)
	r.put(kept...)
	r.must(func() error { return r.Drop(dropped.ID).Wait() })
	for _, m := range r.mems {
		m.PowerLoss()
	}
	must(t, r.boot())
	r.holds(kept...)
	r.getFails(ErrNotFound, dropped)
}

func TestPiecesOutliveARestartOnARealDisk(t *testing.T) {
	dir, p := t.TempDir(), piece(1, 1, 300_000)
	s := openReal(t, Small(), time.Hour, dir)
	must(t, s.Put(p))
	must(t, s.Close())
	must(t, holds(openReal(t, Small(), time.Hour, dir), p))
}
