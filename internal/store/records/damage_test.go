package records

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/seglog"
)

// file is a small file, whose body is in its record.
type file struct {
	n, version, size int
}

func (f file) inline() record.Entry { return inlineEntry(key(f.n), ballot(f.version), f.size) }

// put runs as a task.
func (f file) put(s *Store) error { return replace(s, f.inline()) }

func replace(s *Store, e record.Entry) error { return s.Submit(Batch{Commit: &e}).Wait() }

func (f file) check(s *Store) error {
	e, err := s.Get(key(f.n), true)
	if e.Record.Ballot != ballot(f.version) || err == nil && !bytes.Equal(e.Record.Inline, f.inline().Record.Inline) {
		return errors.New(e.Key.Name + " has the wrong version or bytes")
	}
	return err
}

func (r *rig) put(f file) error { return r.do(func() error { return f.put(r.Store) }) }

func (r *rig) fill(n, size int) (files []file) {
	r.t.Helper()
	for i := range n {
		files = append(files, file{i, 1, size})
		r.must(r.put(files[i]))
	}
	return files
}

// TestRotInTheLogIsNeverATornTail rots frames that the index has not flushed, the very last ones included.
func TestRotInTheLogIsNeverATornTail(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.Checkpoint = time.Hour })
	files := r.fill(16, 500)
	r.idle(2 * sealDelay)
	refused := 0
	for range 1000 {
		f := r.fork()
		f.mem = r.mem.Synced(f.world.Rand)
		f.mem.Rot()
		err := f.boot()
		for i := 0; err == nil && i < len(files); i++ {
			r.must(files[i].check(f.Store))
		}
		f.end()
		if errors.Is(err, ErrCorrupt) {
			refused++
		} else {
			r.must(err)
		}
	}
	if refused < 900 {
		t.Fatalf("only %d of 1000 rotten logs were refused", refused)
	}
}

func TestTheScrubberTurnsRotIntoWants(t *testing.T) {
	eachSeed(t, 20, func(t *testing.T, seed uint64) {
		r := started(t, seed, func(r *rig) { r.tuning.Scrub = time.Minute })
		files := r.fill(40, 500)
		r.idle(time.Second)
		for range 15 {
			r.mem.Rot()
		}
		// Overwrites make compaction read rotten segments too.
		for i := range 16 {
			files[i].version++
			r.must(r.put(files[i]))
		}
		r.idle(2 * time.Minute)
		wanted := map[record.Key]bool{}
		for _, w := range collect(r, r.MissingFrom) {
			wanted[w.Key] = true
		}
		for _, f := range files {
			e := f.inline()
			switch err := f.check(r.Store); {
			case !wanted[e.Key]:
				r.must(err)
			case errors.Is(err, ErrCorrupt):
				r.must(r.wait(r.Heal(e)))
			default:
				t.Fatalf("%v is wanted, and reading it gives %v", e.Key, err)
			}
			r.must(f.check(r.Store))
		}
		expect(r, "wants after repair", collect(r, r.MissingFrom))
		r.must(audit(r.Store))
		if len(wanted) == 0 {
			t.Fatal("no rot was found")
		}
	})
}

func TestTheScrubberGetsThroughFrequentRestarts(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.tuning.SegmentSize, r.tuning.Scrub = 1<<20, 2*time.Second })
	var b Batch
	for n := range 6000 { // six seconds of scrubbing
		b.Merge = append(b.Merge, inlineEntry(key(n), ballot(1), 10))
	}
	r.must(r.wait(r.Submit(b)))
	last, err := r.entryRow(key(999))
	r.must(err)
	r.must(r.do(r.checkpoint))
	segment, err := r.disk.Open(last.Body.segment().fileName())
	r.must(errors.Join(err, segment.WriteAt(last.Body.Pos.Offset(), []byte{0})))
	for restarts := 0; len(collect(r, r.MissingFrom)) == 0; restarts++ {
		if restarts == 10 {
			t.Fatal("the scrubber never reached the last key")
		}
		r.must(r.boot())
		r.idle(3 * time.Second)
	}
}

func TestAMissingSegmentIsCorruption(t *testing.T) {
	for name, checkpoint := range map[string]time.Duration{"flushed": time.Millisecond, "to be replayed": time.Hour} {
		r := started(t, 1, func(r *rig) { r.tuning.Checkpoint = checkpoint })
		r.fill(40, 500)
		r.idle(time.Second)
		names, err := r.disk.List()
		r.must(err)
		for _, victim := range names {
			if _, _, ok := seglog.ParseFileName(victim); !ok {
				continue
			}
			f := r.fork()
			f.mem = r.mem.Synced(f.world.Rand)
			files, _ := f.mem.Mount(nil)
			r.must(files.Remove(victim))
			if err := f.boot(); !errors.Is(err, ErrCorrupt) {
				t.Errorf("%s: without %s, Open gives %v", name, victim, err)
			}
			f.end()
		}
	}
}

func TestAnUnknownFormatIsNotCorruption(t *testing.T) {
	r := started(t, 1)
	r.must(r.update(func(t *txn) { t.rows.Set(formats.start(), []byte{format + 1}) }))
	r.must(r.do(r.Close))
	if err := r.boot(); !errors.Is(err, ErrFormat) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open gives %v", err)
	}
}

func TestABadRowCondemnsTheStore(t *testing.T) {
	r := started(t, 1)
	r.must(r.update(func(t *txn) { t.rows.Set(entries.key(key(1)), []byte("junk")) }))
	err := r.do(func() error { return file{n: 1}.check(r.Store) })
	if !errors.Is(err, errDied) || !errors.Is(r.fatals[0], ErrCorrupt) || !errors.Is(r.boot(), ErrCorrupt) {
		t.Fatalf("the read gave %v, with the fatal errors %v", err, r.fatals)
	}
}

// TestAFailedSyncIsFatal also shows that what the next run finds in the page cache does reach the device.
func TestAFailedSyncIsFatal(t *testing.T) {
	r, f := started(t, 1), file{0, 1, 100}
	r.mem.FailSync()
	if err := r.put(f); !errors.Is(err, errDied) || !errors.Is(r.fatals[0], disk.ErrIO) {
		t.Fatalf("the write gave %v, with the fatal errors %v", err, r.fatals)
	}
	r.must(r.boot())
	r.must(f.check(r.Store))
	r.mem = r.mem.Synced(r.rand())
	r.must(r.boot())
	r.must(f.check(r.Store))
}
