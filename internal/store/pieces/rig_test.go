package pieces

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/buffer"
	"baton.example/baton/internal/sys/env"
)

// rig runs a store in fake time, on disks in memory.
type rig struct {
	*Store
	t       testing.TB
	world   *world.World
	mems    []*disk.Mem
	process *world.Process
	tuning  Tuning
	within  time.Duration
	losses  [][]record.GroupID
	// unbooted says that its server never gets as far as starting the mover.
	unbooted bool
	tipOf    func(disk string) Tip
	// wrap, if set, stands between the store and each disk.
	wrap func(i int, d Disk) Disk
}

func newRig(t testing.TB, seed uint64, disks int) *rig {
	r := &rig{t: t, world: world.New(seed), tuning: Small(), within: time.Hour}
	for range disks {
		r.mems = append(r.mems, disk.NewMem(r.world.Rand))
	}
	return r
}

// started returns a rig whose store is open until the test ends.
func started(t *testing.T, disks int, tune ...func(*rig)) *rig {
	r := newRig(t, 1, disks)
	t.Cleanup(r.world.Close)
	for _, f := range tune {
		f(r)
	}
	must(t, r.boot())
	return r
}

func (r *rig) boot() (err error) {
	r.kill()
	r.process = r.world.NewProcess("store")
	o := Options{
		Runtime: r.process, Log: slog.New(slog.DiscardHandler), Tuning: r.tuning, TipOf: r.tipOf,
		EraseWithin: func() time.Duration { return r.within },
		OnLoss:      func(groups []record.GroupID) { r.losses = append(r.losses, groups) },
	}
	for i, m := range r.mems {
		d := Memory(fmt.Sprint("disk", i), r.process, m)
		if r.wrap != nil {
			d = r.wrap(i, d)
		}
		o.Disks = append(o.Disks, d)
	}
	return r.do(func() error {
		if r.Store, err = Open(o); err == nil && !r.unbooted {
			r.StartMover()
		}
		return err
	})
}

func (r *rig) kill() {
	if r.process != nil {
		r.process.Kill()
	}
}

// do runs f as a task of the store's process.
func (r *rig) do(f func() error) (err error) {
	if !r.process.Do(24*time.Hour, func() { err = f() }) {
		return errors.Join(errors.New("the task did not end"), r.world.Err())
	}
	return errors.Join(err, r.world.Err())
}

func (r *rig) must(f func() error) {
	r.t.Helper()
	must(r.t, r.do(f))
}

func (r *rig) put(pieces ...Piece) {
	r.t.Helper()
	for _, p := range pieces {
		r.must(func() error { return r.Put(p) })
	}
}

func (r *rig) holds(pieces ...Piece) {
	r.t.Helper()
	r.must(func() error { return holds(r.Store, pieces...) })
}

func (r *rig) fails(want error, f func() error) {
	r.t.Helper()
	if err := r.do(f); !errors.Is(err, want) {
		r.t.Fatalf("got %v, want %v", err, want)
	}
}

func (r *rig) getFails(want error, p Piece) {
	r.t.Helper()
	r.fails(want, func() error {
		got, err := r.Get(p.ID)
		got.Data.Release()
		return err
	})
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func holds(s *Store, pieces ...Piece) error {
	for _, want := range pieces {
		got, err := s.Get(want.ID)
		if err != nil {
			return fmt.Errorf("piece %x: %w", want.ID, err)
		}
		defer got.Data.Release()
		if got.Key != want.Key || !bytes.Equal(got.Data.Bytes(), want.Data.Bytes()) || got.Sums.Check(want.ID, got.Data.Bytes()) != nil {
			return fmt.Errorf("piece %x has changed", want.ID)
		}
	}
	return nil
}

// piece returns the nth piece of a group, with bytes and a name that no other has.
func piece(g record.GroupID, n uint64, size int) Piece {
	p := Piece{ID: record.NewBlobID(g, record.Era(n%3), n), Data: buffer.Of(make([]byte, size))}
	p.Key = record.Key{Bucket: record.BucketID(n), Name: fmt.Sprintf("the name of %x", p.ID)}
	var seed [32]byte
	copy(seed[:], p.ID[:])
	_, _ = rand.NewChaCha8(seed).Read(p.Data.Bytes())
	p.Sums = record.SumBlob(p.ID, p.Data.Bytes())
	return p
}

func openReal(t testing.TB, tuning Tuning, within time.Duration, dirs ...string) *Store {
	t.Helper()
	s, err := Open(Options{
		Runtime: env.RealWith(0, buffer.NewPool(32<<20)),
		Disks:   Dirs(dirs...), Log: slog.New(slog.DiscardHandler), Tuning: tuning,
		EraseWithin: func() time.Duration { return within },
	})
	must(t, err)
	s.StartMover()
	t.Cleanup(func() { _ = s.Close() })
	return s
}
