package pieces

import (
	"errors"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

func TestADeviceThatRefusesAnythingForRoomCostsOnlyPuts(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, w *workload) {
		w.within = time.Second
		must(t, w.boot())
		var held [4][]Piece
		var stored, refused int
		running := len(held)
		for g := range record.GroupID(len(held)) {
			w.process.Go(func() {
				for n := uint64(1); n <= 150; n++ {
					p := piece(g, n, 1+w.world.IntN(20_000))
					if err := w.Put(p); errors.Is(err, ErrFull) {
						refused++
						env.Sleep(w.process, w.world.UpTo(4*doubtFor))
					} else {
						stored, held[g] = stored+1, append(held[g], p)
						w.failOn(err)
					}
					if len(held[g]) > 8 {
						w.failOn(w.Drop(held[g][0].ID).Wait())
						held[g] = held[g][1:]
					}
					if n%10 == 0 {
						w.failOn(w.holdsOnTheDevice(held[g]))
					}
				}
				running--
			})
		}
		w.mems[0].RefuseRoom(0.03)
		w.world.RunUntil(time.Hour, func() bool { return running == 0 })
		must(t, errors.Join(w.world.Err(), w.Disks()[0].Err))
		if running > 0 || stored < 100 || refused < 20 {
			t.Fatalf("%d tasks still run; %d puts were stored and %d refused", running, stored, refused)
		}
		w.mems[0].RefuseRoom(0)
		w.world.Run(2 * doubtFor)
		w.put(piece(0, 999, 9000))
		w.holds(slices.Concat(held[:]...)...)
		w.must(w.volumes[0].audit)
	})
}

// holdsOnTheDevice looks at the worst that a power loss could leave.
func (r *rig) holdsOnTheDevice(pieces []Piece) error {
	c := newRig(r.t, r.world.Uint64(), 0)
	defer c.world.Close()
	c.mems, c.tuning = append(c.mems, r.mems[0].Synced(c.world.Rand)), r.tuning
	if err := c.boot(); err != nil {
		return err
	}
	return c.do(func() error { return holds(c.Store, pieces...) })
}

func TestADeviceWithNoRoomAtAllRefusesPutsAtOnceAndServes(t *testing.T) {
	r, kept, dropped := started(t, 1), piece(1, 1, 9000), piece(1, 2, 9000)
	r.put(kept, dropped)
	r.mems[0].RefuseRoom(1)
	drop := r.Drop(dropped.ID)
	r.world.Run(10 * time.Minute)
	began := r.world.Elapsed()
	r.fails(ErrFull, func() error { return r.Put(piece(1, 3, 9000)) })
	if d := r.Disks()[0]; r.world.Elapsed()-began > tick || d.Room > 0 || d.Err != nil {
		t.Fatalf("it took %v: %+v", r.world.Elapsed()-began, d)
	}
	r.holds(kept)
	r.mems[0].RefuseRoom(0)
	r.must(drop.Wait)
}

func TestAPutThatAQuotaRefusesGoesToAnotherDisk(t *testing.T) {
	r := started(t, 2)
	r.put(piece(1, 1, 9000))
	r.withFaults().sizeLimit = r.volumes[0].data.files[0].least.Load()
	for n := range uint64(20) {
		r.put(piece(1, n+2, 9000))
	}
	if d := r.Disks()[0]; d.Room > 0 {
		t.Fatalf("%+v", d)
	}
}

func TestTheBallastGoesWhenTheLogIsRefusedAndComesBack(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.Ballast = 1 << 20 })
	held := []Piece{piece(1, 1, 9000), piece(1, 2, 9000), piece(1, 3, 9000)}
	r.put(held...)
	for i, step := range []struct {
		refuses float64
		want    bool
	}{{0, true}, {1, false}, {0, true}} {
		r.mems[0].RefuseRoom(step.refuses)
		r.Drop(held[i].ID)
		r.world.Run(2 * doubtFor)
		if r.taken() > r.tuning.Ballast != step.want {
			t.Fatalf("at %+v the files take %d bytes", step, r.taken())
		}
	}
}

func TestADiskThatCannotPunchServesAndErases(t *testing.T) {
	r, kept, dropped := started(t, 1, func(r *rig) { r.within = tick }), piece(1, 1, 9000), piece(1, 2, 9000)
	r.mems[0].ForbidHoles()
	for range 2 {
		r.put(dropped, kept)
		r.must(func() error { return r.Drop(dropped.ID).Wait() })
		r.world.Run(2 * r.within)
		r.must(r.volumes[0].audit)
		must(t, r.boot())
		r.holds(kept)
	}
}
