package records

import (
	"bytes"
	"errors"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func openReal(dir string, tuning Tuning) (*Store, error) {
	return openDir(env.Real(0), dir, testRing(), slog.New(slog.DiscardHandler), tuning, func(err error) { panic(err) })
}

// TestReadsRaceWritesAndCompaction runs on real files and threads, mainly for the race detector.
func TestReadsRaceWritesAndCompaction(t *testing.T) {
	dir, tuning := t.TempDir(), Tuning{SegmentSize: 16 << 10, Checkpoint: 20 * time.Millisecond, Scrub: 50 * time.Millisecond}
	s, err := openReal(dir, tuning)
	must(t, err)
	const writers, each = 8, 100
	var wg sync.WaitGroup
	for w := range writers {
		wg.Go(func() {
			for i := range each {
				// Files that stay share their segments with files that are overwritten.
				kept, hot := file{w*each + i, 1, 500}, file{-1 - w, i + 1, 2000}
				err := errors.Join(kept.put(s), hot.put(s), hot.check(s), file{w*each + i/2, 1, 500}.check(s),
					s.Submit(Batch{RangeDeletes: []record.Span{{Bucket: 2}}}).Wait(),
					s.Entries(key(0), func(*record.Entry) bool { return s.Head().Seq == 0 }))
				if err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
	must(t, s.Close())
	s, err = openReal(dir, tuning)
	must(t, err)
	for n := range writers * each {
		must(t, file{n, 1, 500}.check(s))
	}
	must(t, s.Close())
}

// TestTheCachesKeepUpWithAWriter reads on one thread what another is changing, through the row cache and the log's tail.
func TestTheCachesKeepUpWithAWriter(t *testing.T) {
	s, err := openReal(t.TempDir(), Tuning{SegmentSize: 4 << 10, Checkpoint: 20 * time.Millisecond})
	must(t, err)
	const last, size = 120, 600 // the tail keeps 32 to 64 changes, and the table at least 128
	var acknowledged atomic.Int64
	var writer sync.WaitGroup
	defer func() { writer.Wait(); must(t, s.Close()) }()
	from := s.Head().Seq
	writer.Go(func() {
		for v := 1; v <= last; v++ {
			if err := (file{0, v, size}).put(s); err != nil {
				t.Error(err)
			}
			acknowledged.Store(int64(v))
		}
	})
	for logged := uint64(0); logged < last && !t.Failed(); {
		least := uint64(acknowledged.Load())
		must(t, s.Changes(from, s.Head().Seq, func(seq record.Seq, d record.Digest) bool {
			from, logged = seq, logged+1
			if d.Ballot.Counter != logged {
				t.Errorf("change %d is to version %d", logged, d.Ballot.Counter)
			}
			return true
		}))
		e, err := s.Get(key(0), true)
		must(t, err)
		v := e.Record.Ballot.Counter
		if logged < least || v < logged || v > 0 && !bytes.Equal(e.Record.Inline, file{0, int(v), size}.inline().Record.Inline) {
			t.Errorf("after version %d was acknowledged, the log reached %d and a read gave %d, or the wrong bytes", least, logged, v)
		}
	}
}

func TestADirectoryHasOneStore(t *testing.T) {
	dir := t.TempDir()
	s, err := openReal(dir, Tuning{})
	must(t, err)
	if _, err := openReal(dir, Tuning{}); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("a second Open gives %v", err)
	}
	if SetAside(dir) == nil {
		t.Error("SetAside moved a store in use")
	}
	must(t, s.Close())
}

func TestALostIndexIsCorruptionAndCanBeSetAside(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		s, err := openReal(dir, Tuning{})
		must(t, err)
		if e, err := s.Get(key(1), false); err != nil || !e.Record.Ballot.IsZero() {
			t.Fatalf("a new store has %v, %v", e, err)
		}
		must(t, errors.Join(file{1, 1, 100}.put(s), s.Close(), os.RemoveAll(filepath.Join(dir, storeDir, indexDir))))
		if _, err := openReal(dir, Tuning{}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Open gives %v", err)
		}
		must(t, SetAside(dir))
	}
	must(t, os.Mkdir(filepath.Join(dir, damagedDir+".keep"), 0o700))
	kept, err := Damaged(dir)
	if want := []string{filepath.Join(dir, "store.damaged"), filepath.Join(dir, "store.damaged.2")}; err != nil || !slices.Equal(kept, want) {
		t.Errorf("the damaged stores are %v, %v", kept, err)
	}
}

var smallDisk = flag.String("small-disk", "", "an empty file system of about 200 MB, which a test may fill")

func TestARealDeviceFillsUp(t *testing.T) {
	if *smallDisk == "" {
		t.Skip("needs -small-disk")
	}
	s, err := openReal(*smallDisk, Tuning{})
	must(t, err)
	var files []file
	for n := 0; err == nil; n++ {
		f := file{n, 1, 10_000}
		if err = f.put(s); err == nil {
			files = append(files, f)
		}
	}
	if !errors.Is(err, ErrFull) {
		t.Fatal(err)
	}
	// Something else takes the reserve. Pebble meets the full device first, at Close.
	filler := filepath.Join(*smallDisk, "filler")
	if err := os.WriteFile(filler, make([]byte, 64<<20), 0o600); !errors.Is(err, disk.ErrNoSpace) {
		t.Fatalf("filling the device gives %v", err)
	}
	must(t, s.Close())
	s, err = openReal(*smallDisk, Tuning{})
	must(t, err)
	for i, f := range files {
		must(t, f.check(s))
		if i%4 > 0 {
			must(t, replace(s, tombstone(key(f.n), ballot(2))))
		}
	}
	for deadline := time.Now().Add(time.Minute); s.Full(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the store is still full")
		}
	}
	must(t, errors.Join(file{-1, 1, 10_000}.put(s), files[0].check(s), s.Close()))
	t.Logf("%d files of 10 KB fitted", len(files))
}

// TestRotInTheIndexIsNeverAbsence flips bytes all over Pebble's files.
func TestRotInTheIndexIsNeverAbsence(t *testing.T) {
	r := started(t, 1, func(r *rig) { r.pebble = vfs.NewCrashableMem() })
	files := r.fill(20, 300)
	r.must(r.do(r.Close))
	r.kill()
	names, err := r.pebble.List("")
	r.must(err)
	slices.Sort(names)
	for _, name := range names {
		info, err := r.pebble.Stat(name)
		r.must(err)
		for at := int64(0); at < info.Size(); at += 1 + info.Size()/24 {
			f := r.fork()
			damaged, err := f.pebble.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
			r.must(err)
			b := []byte{0}
			_, readErr := damaged.ReadAt(b, at)
			_, err = damaged.WriteAt([]byte{b[0] ^ 4}, at)
			r.must(errors.Join(readErr, err, damaged.Close()))
			err = f.boot()
			for i := 0; err == nil && i < len(files); i++ {
				err = f.do(func() error { return files[i].check(f.Store) })
			}
			if errors.Is(err, errDied) {
				err = f.fatals[0]
			}
			f.end()
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("rot in %s at %d gives %v", name, at, err)
			}
		}
	}
}
