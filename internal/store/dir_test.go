package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton.example/baton/internal/env"
	"baton.example/baton/internal/record"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func openReal(dir string, tuning Tuning) (*Store, error) {
	return openDir(env.Real(0), dir, slog.New(slog.DiscardHandler), tuning)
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
					s.Submit(Batch{Void: []record.Span{{Bucket: 2}}}).Wait(),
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

func TestADirectoryHasOneStore(t *testing.T) {
	dir := t.TempDir()
	s, err := openReal(dir, Tuning{})
	must(t, err)
	if _, err := openReal(dir, Tuning{}); err == nil || errors.Is(err, ErrCorrupt) || SetAside(dir) == nil {
		t.Errorf("a second Open gives %v, or SetAside moved a store in use", err)
	}
	must(t, s.Close())
}

func TestALostIndexIsCorruptionAndCanBeSetAside(t *testing.T) {
	dir := t.TempDir()
	for range 2 {
		s, err := openReal(dir, Tuning{})
		must(t, err)
		if e, err := s.Get(key(1), false); err != nil || !e.Record.Version.IsZero() {
			t.Fatalf("a new store has %v, %v", e, err)
		}
		must(t, errors.Join(file{1, 1, 100}.put(s), s.Close(), os.RemoveAll(filepath.Join(dir, storeDir, indexDir))))
		if _, err := openReal(dir, Tuning{}); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("Open gives %v", err)
		}
		must(t, SetAside(dir))
	}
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
			if f.end(); err != nil && !errors.Is(err, ErrCorrupt) {
				t.Errorf("rot in %s at %d gives %v", name, at, err)
			}
		}
	}
}
