package records

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/sys/env"
)

// harms are the simple ways to damage a file. Each returns the new content, or nil to remove the file.
var harms = map[string]func([]byte) []byte{
	"one byte short":      func(b []byte) []byte { return b[:max(len(b)-1, 0)] },
	"halved":              func(b []byte) []byte { return b[:len(b)/2] },
	"emptied":             func([]byte) []byte { return []byte{} },
	"removed":             func([]byte) []byte { return nil },
	"one byte long":       func(b []byte) []byte { return append(b, 0) },
	"junk appended":       func(b []byte) []byte { return append(b, content(100, 1, 1)...) },
	"first byte flipped":  flipAt(0),
	"early byte flipped":  flipAt(0.03),
	"middle byte flipped": flipAt(0.5),
	"late byte flipped":   flipAt(0.9),
	"last byte flipped":   flipAt(1),
}

func flipAt(share float64) func([]byte) []byte {
	return func(b []byte) []byte {
		if len(b) > 0 {
			b[int(share*float64(len(b)-1))] ^= 0x10
		}
		return b
	}
}

// readTree returns the content of each file under dir, by its path from there.
func readTree(t *testing.T, dir string) map[string][]byte {
	tree := map[string][]byte{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			tree[path], err = os.ReadFile(filepath.Join(dir, path))
		}
		return err
	}))
	return tree
}

var smallSegments = Tuning{SegmentSize: 16 << 10, Checkpoint: time.Hour}

// usedStore makes a store with several tables, and with ended, compacted and open segments.
func usedStore(t *testing.T) (dir string, files []file) {
	dir = t.TempDir()
	for round := range 3 {
		s, err := openReal(dir, smallSegments)
		must(t, err)
		for i := range files {
			if i%3 == 0 {
				files[i].version++
				must(t, files[i].put(s))
			}
		}
		for i := range 12 {
			files = append(files, file{round*12 + i, 1, 2000})
			must(t, files[len(files)-1].put(s))
		}
		must(t, s.lanes[journalLane].roll(uint32(round+1)).Wait())
		if round == 1 {
			must(t, s.compact(segmentOf(journalLane, 1)))
		}
		must(t, errors.Join(s.checkpoint(), s.Close()))
	}
	return dir, files
}

func TestEveryFileIsDamagedInEveryWay(t *testing.T) {
	sound, files := usedStore(t)
	tree := readTree(t, sound)
	for _, kind := range []string{"journal-", "moved-", "ballast", ".sst", "MANIFEST-", "OPTIONS-", "marker.manifest", "marker.format", "LOCK"} {
		found := false
		for path := range tree {
			found = found || strings.Contains(path, kind)
		}
		if !found {
			t.Errorf("the store has no file like %q", kind)
		}
	}
	for path, data := range tree {
		var tried [][]byte
		for name, harm := range harms {
			damaged := harm(bytes.Clone(data))
			if damaged != nil && slices.ContainsFunc(append(tried, data), func(b []byte) bool { return bytes.Equal(b, damaged) }) {
				continue
			}
			if damaged != nil {
				tried = append(tried, damaged)
			}
			t.Run(filepath.Base(path)+"/"+name, func(t *testing.T) {
				t.Parallel()
				dir := t.TempDir()
				must(t, os.CopyFS(dir, os.DirFS(sound)))
				if damaged == nil {
					must(t, os.Remove(filepath.Join(dir, path)))
				} else {
					must(t, os.WriteFile(filepath.Join(dir, path), damaged, 0o600))
				}
				checkRightOrCorrupt(t, dir, files)
			})
		}
	}
}

// checkRightOrCorrupt allows a damaged store to give right answers, to ask for bytes that it has lost, or to say that
// it is corrupt. One that says so as it opens must have destroyed nothing.
func checkRightOrCorrupt(t *testing.T, dir string, files []file) {
	before := readTree(t, dir)
	exits := make(chan error, 1)
	open := func() (*Store, error) {
		return openDir(env.Real(0), dir, testRing(), slog.New(slog.DiscardHandler), smallSegments, func(err error) {
			select {
			case exits <- err:
			default:
			}
		})
	}
	s, err := open()
	if errors.Is(err, ErrCorrupt) {
		after := readTree(t, dir)
		for path, data := range before {
			holdsData := strings.HasSuffix(path, ".seg") || strings.HasSuffix(path, ".sst") || strings.Contains(path, "MANIFEST")
			// A replay cuts what follows a lane's last frame.
			if holdsData && !bytes.HasPrefix(after[path], bytes.TrimRight(data, "\x00")) {
				t.Errorf("%s was changed or deleted before the store was given up", path)
			}
		}
		return
	}
	must(t, err)
	for _, f := range files {
		if err := checkRightOrWanted(s, f); err != nil && len(exits) == 0 {
			t.Error(err)
		}
	}
	err = s.Close()
	if len(exits) == 0 {
		must(t, err)
		return
	}
	if _, err := open(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("the process would have ended for %q, and the next start gives %v", <-exits, err)
	}
}

func checkRightOrWanted(s *Store, f file) error {
	e, err := s.Get(key(f.n), false)
	if err != nil {
		return err
	}
	if e.Record.Ballot != ballot(f.version) {
		return errors.New(e.Key.Name + " has the wrong version")
	}
	problem := f.check(s)
	err = s.MissingFrom(e.Key, func(w Missing) bool {
		if w.Key == e.Key {
			problem = nil
		}
		return false
	})
	return errors.Join(problem, err)
}

// Pebble begins to compact as it opens. If it met the damage again, every start could end before the store is set aside.
func TestACondemnedIndexIsNotOpenedAgain(t *testing.T) {
	dir, _ := usedStore(t)
	must(t, os.WriteFile(filepath.Join(dir, storeDir, condemnedName), nil, 0o600))
	before := readTree(t, dir)
	if _, err := openReal(dir, smallSegments); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("Open gives %v", err)
	}
	if !maps.EqualFunc(before, readTree(t, dir), bytes.Equal) {
		t.Error("the files have changed")
	}
}
