package records

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
	"baton.example/baton/internal/sys/seal"
)

// rig runs a store in fake time, on a disk in memory. Everything but Pebble's own background work follows the seed.
type rig struct {
	key *seal.Key // nil for a plain store
	*Store
	t      *testing.T
	world  *world.World
	tuning Tuning
	mem    *disk.Mem
	pebble *vfs.MemFS // nil if the index is mem's
	// deadline is for erasing, which zero leaves off.
	deadline time.Duration

	process *world.Process
	mounted disk.Index
	fatals  []error
}

func newRig(t *testing.T, seed uint64) *rig {
	w := world.New(seed)
	return &rig{t: t, world: w, mem: disk.NewMem(w.Rand), tuning: Tuning{
		SegmentSize: 4 << 10, Reserve: 32 << 10, Checkpoint: 300 * time.Millisecond, Retention: time.Hour, Scrub: time.Hour,
	}}
}

// started returns a rig whose store is open until the test ends.
func started(t *testing.T, seed uint64, tune ...func(*rig)) *rig {
	r := newRig(t, seed)
	t.Cleanup(r.end)
	for _, f := range tune {
		f(r)
	}
	r.must(r.boot())
	return r
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) rand() *rand.Rand { return rand.New(rand.NewPCG(r.world.Uint64(), 0)) }

func (r *rig) crashPebble() *vfs.MemFS {
	return r.pebble.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: r.world.IntN(3) * 50, RNG: r.rand()})
}

// fork returns another machine with a copy of the disk as it is now.
func (r *rig) fork() *rig {
	f := newRig(r.t, r.world.Uint64())
	f.key, f.tuning, f.mem = r.key, r.tuning, r.mem.Clone(f.world.Rand)
	if r.pebble != nil {
		f.pebble = r.crashPebble()
	}
	return f
}

// kill is kill -9.
func (r *rig) kill() {
	if r.process == nil {
		return
	}
	r.process.Kill()
	r.mem.Kill()
	if r.pebble != nil {
		r.pebble = r.crashPebble()
	}
	if r.mounted != nil {
		r.must(r.mounted.Close())
	}
	r.process, r.mounted = nil, nil
}

func (r *rig) end() {
	r.kill()
	r.world.Close()
}

// keptOpen leaves the closing of an index to the rig, which must do so for killed stores too.
type keptOpen struct{ disk.Index }

func (keptOpen) Close() error { return nil }

// boot starts a new process on the disk.
func (r *rig) boot() (err error) {
	r.kill()
	p, log := r.world.NewProcess("store"), slog.New(slog.DiscardHandler)
	fatal := func(err error) {
		r.fatals = append(r.fatals, err)
		p.Kill()
	}
	files, index := r.mem.Mount(p)
	if r.pebble != nil {
		// Pebble may report from a thread of its own. The call that met the failure returns it too.
		if index, err = disk.OpenPebble(disk.Encrypting(r.pebble, r.key), "", 1<<28, log, func(error) {}); err != nil {
			return err
		}
	}
	r.process, r.mounted = p, index
	return r.do(func() (err error) {
		r.Store, err = Open(Options{p, files, keptOpen{index}, log, fatal, r.tuning, r.key})
		if err == nil {
			r.SetEraseDeadline(r.deadline)
		}
		return err
	})
}

var errDied = errors.New("the process died")

// do runs f as a task of the store's process.
func (r *rig) do(f func() error) (err error) {
	done := false
	r.process.Go(func() { err, done = f(), true })
	r.world.RunUntil(time.Hour, func() bool { return done || r.process.Dead() })
	switch {
	case r.world.Err() != nil:
		return r.world.Err()
	case r.process.Dead():
		return errDied
	case !done:
		return errors.New("stuck for an hour")
	}
	return err
}

func (r *rig) wait(t *Ticket) error { return r.do(t.Wait) }

func (r *rig) idle(d time.Duration) {
	r.t.Helper()
	r.must(r.do(func() error {
		env.Sleep(r.process, d)
		return nil
	}))
}

func (r *rig) commit(e record.Entry) {
	r.t.Helper()
	r.must(r.wait(r.Submit(Batch{Commit: &e})))
}

// diskUse returns the bytes in the store's files.
func (r *rig) diskUse() int64 {
	free, total, err := r.disk.Space()
	r.must(err)
	return total - free
}

// collect gathers what one of the store's scans yields.
func collect[T any](r *rig, scan func(record.Key, func(T) bool) error) (all []T) {
	r.t.Helper()
	r.must(scan(record.Key{}, func(v T) bool {
		all = append(all, v)
		return true
	}))
	return all
}

func key(n int) record.Key { return record.Key{Bucket: 1, Name: fmt.Sprint("file", n)} }

func ballot(n int) record.Ballot { return record.Ballot{Window: 1, Counter: uint64(n)} }

// content returns bytes that only these numbers give, and none of which is zero.
func content(size int, a, b uint64) []byte {
	data, r := make([]byte, size), rand.NewPCG(a, b)
	for i := range data {
		data[i] = byte(r.Uint64()) | 1
	}
	return data
}

func inlineEntry(k record.Key, v record.Ballot, size int) record.Entry {
	return record.Entry{Key: k, Record: record.Record{
		Ballot: v, Origin: v, Stamp: v.Window, Live: true, Size: int64(size),
		Inline: content(size, record.Hash(k.Name), v.Counter),
	}}
}

func blobEntry(k record.Key, v record.Ballot, blobs ...record.Blob) record.Entry {
	return record.Entry{Key: k, Record: record.Record{Ballot: v, Origin: v, Stamp: v.Window, Live: true, Size: 1, Blobs: blobs}}
}

func tombstone(k record.Key, v record.Ballot) record.Entry {
	return record.Entry{Key: k, Record: record.Record{Ballot: v, Origin: v, Stamp: v.Window}}
}

// eachSeed runs f for seeds from 1, each as a subtest that is named after it.
func eachSeed(t *testing.T, n int, f func(t *testing.T, seed uint64)) {
	for seed := range uint64(n * *seedFactor) {
		t.Run(fmt.Sprint("seed=", seed+1), func(t *testing.T) {
			t.Parallel()
			f(t, seed+1)
		})
	}
}

var seedFactor = flag.Int("seeds", 1, "run this many times the usual number of seeds")
