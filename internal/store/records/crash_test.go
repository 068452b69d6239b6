package records

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

// crashRun drives a store with random writes. At every sync it crashes a copy of the disk, and holds what that copy
// recovers against the reference. Now and then the store itself crashes, and goes on from what it recovers.
type crashRun struct {
	*rig
	keys []record.Key
	// possible lists the states that a crash may leave: the last acknowledged one, and those submitted since.
	possible []reference
	seen     record.Position
	inFlight []*env.Latch
	counter  uint64
	crashes  int
}

func TestCrashAtEverySync(t *testing.T) {
	eachSeed(t, 24, func(t *testing.T, seed uint64) { runCrashes(newRig(t, seed), 300) })
}

func TestCrashAtEverySyncWithPebble(t *testing.T) {
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		r := newRig(t, seed)
		r.pebble = vfs.NewCrashableMem()
		runCrashes(r, 200)
	})
}

func runCrashes(r *rig, steps int) {
	defer r.end()
	r.tuning.SegmentSize = world.Pick[int64](r.world, 1<<10, 4<<10)
	r.tuning.Retention = world.Pick(r.world, time.Second, time.Hour)
	c := &crashRun{rig: r}
	c.possible = []reference{{entries: map[record.Key]record.Entry{}, values: map[string]string{}}}
	for _, name := range []string{"", "a", "a\x00", "a\x00\x01", "a\x00\xffb", "ab"} {
		c.keys = append(c.keys, record.Key{Bucket: 1, Name: name}, record.Key{Bucket: 2, Name: name})
	}
	r.mem.OnSync(c.crashCopy)
	for steps > 0 {
		err := r.boot()
		if err == nil {
			c.inFlight = nil
			var state reference
			state, err = c.check(r.Store)
			c.possible = []reference{state}
		}
		for n := r.world.IntN(100); n > 0 && err == nil; n, steps = n-1, steps-1 {
			err = r.do(c.step)
		}
		if err != nil && !errors.Is(err, errDied) && !isSyncFailure(err) {
			r.t.Fatal(err)
		}
		r.world.Run(r.world.UpTo(2 * time.Millisecond))
		if r.world.Chance(0.5) {
			r.kill()
			r.mem.ScramblingPowerLoss()
		}
	}
	for _, err := range r.fatals {
		if !isSyncFailure(err) {
			r.t.Error(err)
		}
	}
	r.t.Logf("%d crashed copies checked, %d failed syncs", c.crashes, len(r.fatals))
}

func isSyncFailure(err error) bool { return errors.Is(err, disk.ErrIO) && !errors.Is(err, ErrCorrupt) }

func (c *crashRun) crashCopy() {
	f := c.fork()
	defer f.end()
	c.crashes++
	if f.world.Chance(0.8) {
		f.mem.ScramblingPowerLoss()
	}
	err := f.boot()
	if err == nil {
		_, err = c.check(f.Store)
	}
	if err != nil {
		c.world.Fail(fmt.Errorf("crash %d: %w", c.crashes, err))
	}
}

// check returns the state that a store is in, which must be a possible one.
func (c *crashRun) check(s *Store) (reference, error) {
	err := audit(s)
	if c.seen.Run != 0 && !s.Continues(c.seen) {
		err = errors.Join(err, fmt.Errorf("the log does not continue %v", c.seen))
	}
	var differs error
	for _, state := range slices.Backward(c.possible) {
		differs = state.compare(s, c.keys)
		if differs == nil {
			return state, err
		}
	}
	return reference{}, errors.Join(err, differs)
}

func (c *crashRun) step() error {
	w := c.world
	k := world.Pick(w, c.keys...)
	switch n := w.IntN(100); {
	case n < 68:
		c.submit(c.randomBatch())
	case n < 80:
		floor := record.WindowNum(w.IntN(int(c.counter/40) + 4))
		c.next().forget(k, floor)
		return c.Forget(k, floor)
	case n < 90:
		env.Sleep(c.process, w.UpTo(3*time.Millisecond))
	case n < 94:
		env.Sleep(c.process, w.UpTo(5*time.Second))
	case n < 95:
		c.mem.FailSync()
	default:
		if err := c.settle(); err != nil {
			return err
		}
		_, err := c.check(c.Store)
		return err
	}
	return nil
}

// next adds a possible state, and returns it for the caller to change.
func (c *crashRun) next() *reference {
	c.possible = append(c.possible, c.possible[len(c.possible)-1].clone())
	return &c.possible[len(c.possible)-1]
}

func (c *crashRun) submit(b Batch) {
	refused, states := c.next().submit(b), len(c.possible)
	ticket := c.Submit(b)
	c.onAck(ticket, func() error {
		// Later states keep their places, so the earlier ones are overwritten.
		for i := range states - 1 {
			c.possible[i] = c.possible[states-1]
		}
		c.seen = c.Head()
		if ticket.Refused() != refused {
			return fmt.Errorf("refused is %v for %v", ticket.Refused(), b.Commit)
		}
		return nil
	})
}

// onAck calls f at the moment at which a write is acknowledged.
func (c *crashRun) onAck(ticket *Ticket, f func() error) {
	done := new(env.Latch)
	c.inFlight = append(c.inFlight, done)
	c.process.Go(func() {
		err := ticket.Wait()
		if err == nil {
			err = f()
		}
		done.Open()
		if err != nil {
			c.world.Fail(err)
		}
	})
}

// settle waits until only one state is possible.
func (c *crashRun) settle() error {
	for _, done := range c.inFlight {
		done.Wait(c.process, env.Forever)
	}
	err := c.Submit(Batch{}).Wait()
	c.inFlight, c.possible = nil, c.possible[len(c.possible)-1:]
	return err
}

// randomBlob returns one of a few blobs, so that writes meet.
func (c *crashRun) randomBlob() record.Blob {
	return record.Blob{ID: record.BlobID{byte(c.world.IntN(3))}, Size: 1}
}

// randomVersion is usually, but not always, above those before it. It never repeats.
func (c *crashRun) randomBallot() record.Ballot {
	c.counter++
	n := c.counter + uint64(c.world.IntN(40))
	return record.Ballot{Window: record.WindowNum(n/40 + 1), Counter: n, Write: record.WriteID(c.counter)}
}

func (c *crashRun) randomEntry() record.Entry {
	k, v := world.Pick(c.world, c.keys...), c.randomBallot()
	return world.Pick(c.world, tombstone(k, v), inlineEntry(k, v, c.world.IntN(600)), inlineEntry(k, v, c.world.IntN(60)),
		blobEntry(k, v, c.randomBlob()), blobEntry(k, v, c.randomBlob(), c.randomBlob()))
}

func (c *crashRun) randomBatch() (b Batch) {
	w := c.world
	if w.Chance(0.08) {
		b.RangeDeletes = []record.Span{{Bucket: record.BucketID(1 + w.IntN(2)), To: world.Pick(w, w.Uint64(), 1<<64-1)}}
	}
	if w.Chance(0.3) {
		b.Values = []Value{{world.Pick(w, "x", "y"), world.Pick(w, nil, []byte{}, fmt.Append(nil, c.counter))}}
	}
	for w.Chance(0.4) {
		e := c.randomEntry()
		if w.Chance(0.5) {
			e.Promise, e.Record = c.randomBallot(), world.Pick(w, e.Record, record.Record{})
		}
		b.Merge = append(b.Merge, e)
	}
	e := c.randomEntry()
	if w.Chance(0.7) {
		b.Commit = &e
	}
	return b
}
