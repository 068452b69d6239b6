package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/store/keyfile"
)

// sampleArchive returns a file that has seen every kind of write, and the size of its header.
func sampleArchive(tb testing.TB) (file []byte, want contents, headerBytes int) {
	path := filepath.Join(tb.TempDir(), "config")
	a := must(openArchive(path, []clusterID{{1}}, keyfile.Ring{Plain: true}, slog.New(slog.DiscardHandler), func(err error) { tb.Error(err) }))
	defer a.close()
	must(0, errors.Join(
		a.promise(3), a.replace(history{Epoch: 3, Members: []string{"a:1", "b:1"}, Deltas: [][]byte{[]byte("one"), []byte("two")}}),
		a.append([][]byte{[]byte("three")}), a.compact(2, []byte("snapshot")), a.compact(1, []byte("stale")), a.compact(9, []byte("early")),
		a.append([][]byte{[]byte("four"), []byte("five")}), a.promise(4)))
	want = contents{history{3, []string{"a:1", "b:1"}, 2, []byte("snapshot"), [][]byte{[]byte("three"), []byte("four"), []byte("five")}}, 4, true}
	return must(os.ReadFile(path)), want, recordPrefix + 1 + headerPrefix + len(want.Snapshot)
}

func isPrefix(c, of contents) bool {
	return c.Epoch == of.Epoch && c.Base == of.Base && bytes.Equal(c.Snapshot, of.Snapshot) && c.promised <= of.promised &&
		(c.Members == nil || slices.Equal(c.Members, of.Members)) &&
		len(c.Deltas) <= len(of.Deltas) && slices.EqualFunc(c.Deltas, of.Deltas[:len(c.Deltas)], bytes.Equal)
}

func TestArchiveCutAnywhereKeepsAPrefix(t *testing.T) {
	file, want, headerBytes := sampleArchive(t)
	if c, err := parseArchive(file, clusterID{1}); err != nil || !isPrefix(c, want) || !isPrefix(want, c) {
		t.Fatalf("read back %+v, %v", c, err)
	}
	for n := headerBytes; n < len(file); n++ {
		if c, err := parseArchive(file[:n], clusterID{1}); err != nil || !isPrefix(c, want) {
			t.Errorf("cut at %d: %+v, %v", n, c, err)
		}
	}
}

// After a power cut, any part of an append that was not synced may be zeros or noise.
func TestATornAppendCostsNothingThatWasSynced(t *testing.T) {
	synced, want, _ := sampleArchive(t)
	path := filepath.Join(t.TempDir(), "config")
	must(0, os.WriteFile(path, synced, 0o600))
	a := must(openArchive(path, []clusterID{{1}}, keyfile.Ring{Plain: true}, slog.New(slog.DiscardHandler), nil))
	defer a.close()
	synced = must(os.ReadFile(path))
	must(0, a.append([][]byte{[]byte("six"), []byte("seven")}))
	whole := must(os.ReadFile(path))
	must(0, a.promise(5))
	later := must(os.ReadFile(path))[len(whole):]

	for from := len(synced); from < len(whole); from++ {
		for to := from + 1; to <= len(whole); to++ {
			for _, noise := range []byte{0, 0xa5} {
				torn := slices.Concat(whole[:from], bytes.Repeat([]byte{noise}, to-from), whole[to:])
				if bytes.Equal(torn, whole) {
					continue
				}
				if c, err := parseArchive(torn, clusterID{1}); err != nil || !isPrefix(c, want) || !isPrefix(want, c) {
					t.Fatalf("with %#x from %d to %d: %+v, %v", noise, from, to, c, err)
				}
				if _, err := parseArchive(append(torn, later...), clusterID{1}); !errors.Is(err, errDamaged) {
					t.Fatalf("with %#x from %d to %d, and then a later append: %v", noise, from, to, err)
				}
			}
		}
	}
}

func TestArchiveWithAFlippedBitNeverLies(t *testing.T) {
	file, want, _ := sampleArchive(t)
	for bit := range 8 * len(file) {
		damaged := slices.Clone(file)
		damaged[bit/8] ^= 1 << (bit % 8)
		if c, err := parseArchive(damaged, clusterID{1}); !errors.Is(err, errDamaged) && (err != nil || !isPrefix(c, want)) {
			t.Errorf("bit %d: %+v, %v", bit, c, err)
		}
	}
}

func TestArchiveOfAnotherClusterOrFormatIsLeftAlone(t *testing.T) {
	file, _, _ := sampleArchive(t)
	newer := appendRecord(nil, headerRecord, []byte{byte(format.Newest + 1)})
	for problem, content := range map[string][]byte{"another secret": file, fmt.Sprint("has format ", format.Newest+1): newer} {
		path := filepath.Join(t.TempDir(), "config")
		must(0, os.WriteFile(path, content, 0o600))
		_, err := openArchive(path, []clusterID{{2}}, keyfile.Ring{Plain: true}, slog.New(slog.DiscardHandler), nil)
		if err == nil || !strings.Contains(err.Error(), problem) || !bytes.Equal(must(os.ReadFile(path)), content) {
			t.Errorf("got %v, expected %q and an unchanged file", err, problem)
		}
	}
}

func TestFailedWriteIsNeverShownOrRetried(t *testing.T) {
	failures := 0
	a := must(openArchive(filepath.Join(t.TempDir(), "config"), []clusterID{{}}, keyfile.Ring{Plain: true}, slog.New(slog.DiscardHandler), func(error) { failures++ }))
	must(0, a.file.Close())
	if a.append([][]byte{{1}}) == nil || a.replace(history{Epoch: 1}) == nil || a.contents().rank() != (rank{}) || failures != 1 {
		t.Errorf("%+v after %d failures", a.contents(), failures)
	}
}

func FuzzArchive(f *testing.F) {
	file, _, _ := sampleArchive(f)
	f.Add(file)
	f.Fuzz(func(t *testing.T, b []byte) {
		c, err := parseArchive(b, clusterID{1})
		if size := len(c.Snapshot) + len(bytes.Join(c.Deltas, nil)); err == nil && size > len(b) {
			t.Errorf("%d bytes came out of %d", size, len(b))
		}
	})
}
