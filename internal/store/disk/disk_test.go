package disk

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func newMem(seed uint64) *Mem {
	m := NewMem(rand.New(rand.NewPCG(seed, 0)))
	m.SetSyncTime(0)
	return m
}

// eachDisk holds the real disk and the one in memory to the same contract.
func eachDisk(t *testing.T, test func(*testing.T, FS, Index)) {
	t.Run("real", func(t *testing.T) {
		files, err := OpenDir(t.TempDir() + "/new/dir")
		must(t, err)
		index, err := OpenPebble(vfs.Default, t.TempDir(), 1<<28, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		must(t, err)
		test(t, files, index)
		must(t, errors.Join(files.Close(), index.Close()))
	})
	t.Run("memory", func(t *testing.T) {
		files, index := newMem(1).Mount(nil)
		test(t, files, index)
	})
}

func contents(t *testing.T, f File) []byte {
	size, err := f.Size()
	must(t, err)
	b, err := io.ReadAll(io.NewSectionReader(f, 0, size))
	must(t, err)
	return b
}

func TestFiles(t *testing.T) {
	eachDisk(t, func(t *testing.T, files FS, _ Index) {
		f, err := files.Create("a")
		must(t, err)
		many := slices.Repeat([][]byte{[]byte("xy"), nil}, maxBuffers)
		must(t, errors.Join(f.WriteAt(1, many...), f.Allocate(9999), f.Allocate(1), f.Truncate(2*maxBuffers+2), f.Sync()))
		must(t, errors.Join(files.Remove("a"), files.SyncDir()))
		if want := slices.Concat([]byte{0}, bytes.Join(many, nil), []byte{0}); !bytes.Equal(contents(t, f), want) {
			t.Error("an unlinked file does not hold what was written")
		}
		if _, err := files.Open("a"); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("opening a removed file gives %v", err)
		}
		must(t, f.Close())
	})
}

func keysOf(t *testing.T, rows Range) (keys string) {
	must(t, rows(func(key, _ []byte) bool {
		keys += string(key)
		return true
	}))
	return keys
}

func set(t *testing.T, index Index, keys string) Txn {
	txn, err := index.Begin()
	must(t, err)
	for _, k := range []byte(keys) {
		txn.Set([]byte{k}, nil)
	}
	return txn
}

func TestTransactionsAndRangesAreIsolated(t *testing.T) {
	eachDisk(t, func(t *testing.T, _ FS, index Index) {
		from, to := []byte("b"), []byte("g")
		must(t, set(t, index, "abcdg").Commit())
		txn := set(t, index, "f")
		txn.DeleteRange(from, []byte("d"))
		inside, pinned := keysOf(t, txn.Range(from, to)), index.Range(from, to)
		must(t, txn.Commit())
		got := []string{inside, keysOf(t, pinned), keysOf(t, index.Range(from, to))}
		if !slices.Equal(got, []string{"df", "bcd", "df"}) {
			t.Fatalf("inside, before and after the transaction: %q", got)
		}
	})
}

func TestPowerLossReachesEveryOutcome(t *testing.T) {
	seen, data := map[string]bool{}, bytes.Repeat([]byte{1}, 4*sector)
	for seed := range uint64(200) {
		m := newMem(seed)
		files, index := m.Mount(nil)
		f, err := files.Create("synced")
		must(t, errors.Join(err, f.WriteAt(0, []byte("safe")), f.Sync(), files.SyncDir(), f.WriteAt(4, data)))
		_, err = files.Create("unsynced")
		must(t, errors.Join(err, set(t, index, "a").Commit(), index.Flush(), set(t, index, "b").Commit(), set(t, index, "c").Commit()))
		m.PowerLoss()

		files, index = m.Mount(nil)
		f, err = files.Open("synced")
		must(t, err)
		rest, safe := bytes.CutPrefix(contents(t, f), []byte("safe"))
		if !safe {
			t.Fatalf("seed %d lost synced bytes", seed)
		}
		kept := bytes.Count(rest, []byte{1})
		_, err = files.Open("unsynced")
		for outcome, happened := range map[string]bool{
			"dropped": kept == 0, "torn": kept > 0 && kept < len(data), "kept": kept == len(data), "named": err == nil,
			"unnamed": err != nil, "index " + keysOf(t, index.Range([]byte("a"), []byte("z"))): true,
		} {
			if happened {
				seen[outcome] = true
			}
		}
	}
	want := []string{"dropped", "index a", "index ab", "index abc", "kept", "named", "torn", "unnamed"}
	if got := slices.Sorted(maps.Keys(seen)); !slices.Equal(got, want) {
		t.Fatalf("outcomes %q, want %q", got, want)
	}
}
