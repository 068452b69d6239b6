package pieces

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/sys/env"
)

// filled returns a closed store's folder, with its pieces and a position.
func filled(t *testing.T) (folder string, all []Piece, head record.Position) {
	dir := t.TempDir()
	s := openReal(t, Small(), time.Hour, dir)
	for n := range uint64(20) {
		all = append(all, piece(1, n, 1000*int(n+1)))
		must(t, s.Put(all[n]))
	}
	head, err := s.Head(1)
	must(t, errors.Join(err, s.Close()))
	return filepath.Join(dir, piecesDir), all, head
}

func overwrite(t *testing.T, path string, offset int64, b []byte) {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	must(t, err)
	_, err = f.WriteAt(b, offset)
	must(t, errors.Join(err, f.Close()))
}

func TestDamageToAnythingButAPieceLosesNoPiece(t *testing.T) {
	each := func(pattern string, damage func(t *testing.T, path string)) func(*testing.T, string) {
		return func(t *testing.T, folder string) {
			paths, err := filepath.Glob(filepath.Join(folder, pattern))
			if err != nil || len(paths) == 0 {
				t.Fatalf("nothing matches %s: %v", pattern, err)
			}
			for _, path := range paths {
				damage(t, path)
			}
		}
	}
	remove := func(t *testing.T, path string) { must(t, os.RemoveAll(path)) }
	garble := func(from, pages page) func(*testing.T, string) {
		return func(t *testing.T, path string) {
			overwrite(t, path, from.bytes(), bytes.Repeat([]byte{7}, int(pages.bytes())))
		}
	}
	for name, c := range map[string]struct {
		damage  func(*testing.T, string)
		rebuilt bool
	}{
		"no index":           {each(indexDir, remove), true},
		"no tables":          {each("index/*.sst", remove), true},
		"garbled tables":     {each("index/*.sst", garble(0, 1)), true},
		"garbled manifest":   {each("index/MANIFEST-*", garble(0, 1)), true},
		"no manifest marker": {each("index/marker.manifest*", remove), true},
		"garbled log":        {each("data-0", garble(logStart, pagesFor(int(Small().LogSize)))), true},
		"no label":           {each(labelName, remove), false},
		"garbled label":      {each(labelName, garble(0, 1)), false},
		"garbled first page": {each("data-0", garble(0, 1)), false},
	} {
		t.Run(name, func(t *testing.T) {
			folder, all, head := filled(t)
			c.damage(t, folder)
			for range 2 {
				s := openReal(t, Small(), time.Hour, filepath.Dir(folder))
				must(t, holds(s, all...))
				if s.Continues(1, head) == c.rebuilt {
					t.Fatalf("rebuilt is %v, and so is Continues", c.rebuilt)
				}
				all = append(all, piece(2, uint64(len(all)), 50_000))
				must(t, errors.Join(s.Put(all[len(all)-1]), s.Close()))
			}
		})
	}
}

func TestACutDataFileCostsOnlyWhatWasCut(t *testing.T) {
	folder, all, head := filled(t)
	path := filepath.Join(folder, dataName(0))
	b, err := os.ReadFile(path)
	must(t, errors.Join(err, os.Truncate(path, int64(len(bytes.TrimRight(b, "\x00"))-2*pageSize))))
	s := openReal(t, Small(), time.Hour, filepath.Dir(folder))
	must(t, holds(s, all[:19]...))
	if _, err := s.Get(all[19].ID); !errors.Is(err, ErrNotFound) || s.Continues(1, head) {
		t.Fatalf("the disk still claims the last piece: %v", err)
	}
}

func TestADiskThatCannotBeRecognizedIsLeftAlone(t *testing.T) {
	later := label{}.sealed(format)
	binary.LittleEndian.PutUint16(later[4:], encryptedFormat+1)
	binary.LittleEndian.PutUint64(later[8:], checksum(0, 0, later[:sealSize+len(encode(&label{}))]))
	for want, firstPage := range map[error][]byte{ErrFormat: later, ErrDiskFailed: make([]byte, pageSize)} {
		folder, _, _ := filled(t)
		overwrite(t, filepath.Join(folder, labelName), 0, firstPage)
		overwrite(t, filepath.Join(folder, dataName(0)), 0, firstPage)
		before, _ := os.ReadFile(filepath.Join(folder, dataName(0)))
		_, err := Open(Options{Runtime: env.Real(0), Disks: Dirs(filepath.Dir(folder)), Log: slog.New(slog.DiscardHandler)})
		if after, _ := os.ReadFile(filepath.Join(folder, dataName(0))); !errors.Is(err, want) || !bytes.Equal(before, after) {
			t.Errorf("got %v, want %v and no change", err, want)
		}
	}
}

func TestADiskThatDidNotMountIsNotRefilled(t *testing.T) {
	device, err := os.MkdirTemp("/dev/shm", "pieces")
	if err != nil || mountPoint(device) == mountPoint(t.TempDir()) {
		t.Skip("needs a second file system at /dev/shm")
	}
	defer os.RemoveAll(device)
	first, second := t.TempDir(), filepath.Join(t.TempDir(), "disk")
	failure := func() error {
		s := openReal(t, Small(), time.Hour, first, second)
		return errors.Join(s.Disks()[0].Err, s.Disks()[1].Err, s.Close())
	}
	must(t, os.Symlink(device, second)) // which looks like a mount
	must(t, failure())
	must(t, CheckDirs([]string{second, first}, "store"))

	must(t, errors.Join(os.Remove(second), os.Mkdir(second, 0o700)))
	for range 2 {
		if err := failure(); err == nil || !strings.Contains(err.Error(), second+" is not mounted") || isPrepared(second) {
			t.Fatal(err)
		}
	}
	if err := CheckDirs([]string{second, first}, "store"); err == nil || !strings.Contains(err.Error(), "is not mounted") {
		t.Fatalf("as the first directory: %v", err)
	}
	must(t, os.Mkdir(filepath.Join(second, piecesDir), 0o700))
	must(t, failure())
}

func TestOnlyTheFirstDirectoryIsRefilledUnasked(t *testing.T) {
	dirs := []string{t.TempDir(), t.TempDir(), t.TempDir()}
	must(t, openReal(t, Small(), time.Hour, dirs...).Close())
	must(t, errors.Join(os.RemoveAll(dirs[0]), os.RemoveAll(dirs[1]), CheckDirs(dirs, "store")))
	for range 2 {
		s := openReal(t, Small(), time.Hour, dirs...)
		disks := s.Disks()
		must(t, errors.Join(disks[0].Err, disks[2].Err, s.Close()))
		if !errors.Is(disks[1].Err, ErrDiskFailed) || exists(dirs[1]) {
			t.Fatalf("the missing directory is back, or has not failed: %v", disks[1].Err)
		}
	}
}

func TestListsOfDirectoriesThatCouldDoHarmAreRefused(t *testing.T) {
	a, b, c, link := t.TempDir(), t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "link")
	s, err := Open(Options{
		Runtime: env.Real(0), Disks: Dirs(a, b, c), Tuning: Small(),
		Log: slog.New(slog.DiscardHandler), EraseWithin: func() time.Duration { return time.Hour },
	})
	must(t, err)
	must(t, errors.Join(s.Close(), os.Mkdir(filepath.Join(a, "store"), 0o700), os.Symlink(b, link)))
	must(t, CheckDirs([]string{a, c, b}, "store"))
	for want, err := range map[string]error{
		"must come first":         CheckDirs([]string{b, a, c}, "store"),
		"are the same directory":  CheckDirs([]string{a, b, link}, "store"),
		"new and " + a + "/./new": CheckDirs([]string{a + "/new", a + "/./new"}, "store"),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// traces returns the files under dir that have the piece's name, or its first or last bytes.
func traces(dir string, p Piece) (paths []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // a folder, or a file that has just gone, has none
		for _, trace := range [][]byte{[]byte(p.Key.Name), p.Data.Bytes()[:32], p.Data.Bytes()[p.Data.Len()-32:]} {
			if bytes.Contains(content, trace) {
				paths = append(paths, path)
			}
		}
		return nil
	})
	return paths
}

func TestADroppedPieceIsInNoFile(t *testing.T) {
	dir, kept, dropped, ofGroup := t.TempDir(), piece(1, 1, 9000), piece(1, 2, 300_000), piece(2, 3, 9000)
	s := openReal(t, Small(), 100*time.Millisecond, dir)
	must(t, errors.Join(s.Put(dropped), s.Put(kept), s.Put(ofGroup), s.volumes[0].checkpoint()))
	must(t, errors.Join(s.Drop(dropped.ID).Wait(), s.DropGroup(2).Wait()))
	for deadline := time.Now().Add(time.Minute); len(traces(dir, dropped))+len(traces(dir, ofGroup)) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(traces(dir, dropped), traces(dir, ofGroup))
		}
	}
	if found := traces(dir, kept); len(found) != 3 {
		t.Fatalf("a piece that is held is in %v", found)
	}
}

// This one is for the race detector, since the simulator runs one task at a time.
func TestManyCallersOnRealDisks(t *testing.T) {
	s := openReal(t, Tuning{LogSize: 64 * pageSize, Slack: 1, Scrub: time.Millisecond}, 20*time.Millisecond, t.TempDir(), t.TempDir())
	var wg sync.WaitGroup
	for g := range record.GroupID(8) {
		wg.Go(func() {
			var m groupModel
			for n := range uint64(60) {
				p := piece(g, n+1, 1+rand.IntN(100_000))
				err := s.Put(p)
				m.pieces = append(m.pieces, p)
				if n%25 == 24 {
					m = groupModel{}
					err = errors.Join(err, s.DropGroup(g).Wait())
				} else if n%2 == 1 {
					err = errors.Join(err, s.Drop(m.pieces[0].ID).Wait())
					m.pieces = m.pieces[1:]
				}
				if _, readErr := s.Get(piece((g+1)%8, n, 1).ID); !errors.Is(readErr, ErrNotFound) {
					err = errors.Join(err, readErr)
				}
				if err := errors.Join(err, m.compare(s, g), s.Disks()[0].Err, s.Disks()[1].Err); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
}

// This one is for the race detector too.
func TestGroupsMoveUnderManyCallersOnRealDisks(t *testing.T) {
	s := openReal(t, Tuning{LogSize: 64 * pageSize, Slack: 1}, 20*time.Millisecond, t.TempDir(), t.TempDir(), t.TempDir())
	var wg sync.WaitGroup
	for g := range record.GroupID(4) {
		wg.Go(func() {
			var m groupModel
			var f follower
			var mover sync.WaitGroup
			defer mover.Wait()
			for n := range uint64(40) {
				m.pieces = append(m.pieces, piece(g, n+1, 1+rand.IntN(50_000)))
				err := s.Put(m.pieces[len(m.pieces)-1])
				if n%3 == 2 {
					err, m.pieces = errors.Join(err, s.Drop(m.pieces[0].ID).Wait()), m.pieces[1:]
				}
				if err := errors.Join(err, m.compareMoving(s, g), f.catchUp(s, g, m.pieces...)); err != nil {
					t.Error(err)
					return
				}
				s.mu.Lock()
				next := move{s.groups[g], s.groups[g].parts[0].volume, s.volumes[n/8%3]}
				s.mu.Unlock()
				if n%8 == 0 && next.from != next.to {
					mover.Go(func() { s.carryOut(next) })
				}
			}
		})
	}
	wg.Wait()
}

func TestAFolderIsUnusedUntilItTakesAPiece(t *testing.T) {
	dir := t.TempDir()
	s := openReal(t, Small(), time.Hour, dir)
	if !IsUnused(FolderIn(dir)) {
		t.Error("a new store passes for used")
	}
	must(t, s.Put(piece(1, 1, 10)))
	if IsUnused(FolderIn(dir)) {
		t.Error("a store with a piece passes for unused")
	}
}
