package pieces

import (
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/turns"
)

func (r *rig) putInTurn(p Piece, a Asker) error {
	turn, err := r.AwaitTurn([]Piece{p}, a)
	if err != nil {
		return err
	}
	defer turn.Leave()
	return r.Put(p)
}

func TestABucketThatAsksADiskForLittlePassesOneThatAsksForMuch(t *testing.T) {
	const flood, step = 64, 2 * time.Millisecond
	stored := piece(1, 1000, record.MaxBlobSize)
	for name, call := range map[string]func(*rig, uint64, Asker) error{
		"puts": func(r *rig, n uint64, a Asker) error { return r.putInTurn(piece(1, n, record.MaxBlobSize), a) },
		"reads": func(r *rig, _ uint64, a Asker) error {
			blocks, err := r.Read(stored.ID, 0, record.MaxBlobSize, a)
			blocks.Buffer.Release()
			return err
		},
	} {
		r, ended := started(t, 1), 0
		f := r.withFaults()
		r.put(stored)
		f.readTime = step
		r.mems[0].SetSyncTime(step)
		for n := range uint64(flood) {
			r.process.Go(func() {
				r.failOn(call(r, n, Asker{Bucket: 1}))
				ended++
			})
		}
		r.world.Run(step / 100)
		r.must(func() error { return call(r, flood, Asker{Bucket: 2}) })
		if ended > flood/2 {
			t.Errorf("%s: the light bucket waited for %d of the other's %d", name, ended, flood)
		}
		r.world.Run(time.Second)
	}
}

func TestAPutThatOutwaitsItsCallerIsNotWritten(t *testing.T) {
	for count, want := range map[uint64]error{2: nil, 10: turns.ErrExpired} {
		r, late := started(t, 1), piece(1, 101, 9)
		r.put(piece(1, 100, 9))
		r.mems[0].SetSyncTime(2 * time.Second)
		for n := range count {
			r.process.Go(func() { r.failOn(r.putInTurn(piece(1, n, 1<<20), Asker{})) })
		}
		r.world.Run(time.Millisecond)
		r.mems[0].SetSyncTime(time.Millisecond)
		r.fails(want, func() error { return r.putInTurn(late, Asker{Patience: 500 * time.Millisecond}) })
		r.world.Run(10 * time.Second)
		r.must(func() error {
			if held, err := r.Has(late.ID); held != (want == nil) {
				return errors.Join(err, errors.New("the piece is held only if its put has succeeded"))
			}
			return r.putInTurn(piece(1, 102, 9), Asker{})
		})
	}
}

func TestADiskWithSlowSyncsIsGivenMoreForEach(t *testing.T) {
	const flood = 48
	r, syncs := started(t, 1), 0
	r.mems[0].SetSyncTime(800 * time.Millisecond)
	for n := range uint64(8) {
		r.put(piece(1, 100+n, 9))
	}
	r.mems[0].OnSync(func() { syncs++ })
	ended := 0
	for n := range uint64(flood) {
		r.process.Go(func() {
			r.failOn(r.putInTurn(piece(1, n, record.MaxBlobSize), Asker{}))
			ended++
			if ended == flood && syncs > 3 {
				t.Errorf("%d blobs took %d syncs", flood, syncs)
			}
		})
	}
	r.world.Run(20 * time.Second)
	if ended != flood {
		t.Errorf("%d puts have ended", ended)
	}
}
