package seglog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/store/disk"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func emptyDisk() Options {
	m := disk.NewMem(rand.New(rand.NewPCG(1, 1)))
	m.SetSyncTime(0)
	files, _ := m.Mount(nil)
	return Options{Files: files, Name: "log", Random: func() uint64 { return 7 }}
}

func frameOf(meta, data string) *Frame {
	return &Frame{Meta: []byte(meta), Data: [][]byte{[]byte(data)}, DataLen: len(data), DataSum: Sum(0, []byte(data))}
}

func replay(o Options) (w *Writer, metas []string, err error) {
	w, err = Recover(o, Start, func(f Frame) error {
		metas = append(metas, string(f.Meta))
		return nil
	})
	return w, metas, err
}

func appendGroup(tb testing.TB, w *Writer, group ...*Frame) {
	var size int64
	for _, f := range group {
		size += f.Size()
	}
	must(tb, w.Reserve(size, MaxFrame))
	must(tb, w.Append(group))
}

// segmentOf returns the bytes of a segment that holds the groups.
func segmentOf(tb testing.TB, groups ...[]*Frame) []byte {
	o := emptyDisk()
	must(tb, Create(o))
	w, _, err := replay(o)
	must(tb, err)
	for _, g := range groups {
		appendGroup(tb, w, g...)
	}
	segment := make([]byte, w.Pos().Offset())
	_, err = w.file.ReadAt(segment, 0)
	must(tb, err)
	return segment
}

func diskWith(tb testing.TB, segment []byte) Options {
	o := emptyDisk()
	f, err := o.Files.Create(FileName(o.Name, 1))
	must(tb, err)
	must(tb, f.WriteAt(0, segment))
	return o
}

func TestOnlyTheLastGroupCanBeTorn(t *testing.T) {
	a, b, c, d := frameOf("a", "1"), frameOf("b", ""), frameOf("c", "333"), frameOf("d", "4")
	sound := segmentOf(t, []*Frame{a, b}, []*Frame{c, d})
	for at := range int64(len(sound)) {
		damaged := bytes.Clone(sound)
		damaged[at] ^= 1
		_, metas, err := replay(diskWith(t, damaged))
		want := []string{"a", "b", "c"}
		if at < d.Pos.Offset() {
			want = want[:2]
		}
		if at < c.Pos.Offset() && !errors.Is(err, disk.ErrCorrupt) || at >= c.Pos.Offset() && (err != nil || !slices.Equal(metas, want)) {
			t.Errorf("damage at %d gives %q, %v", at, metas, err)
		}
	}
}

func TestTheRestOfATornGroupNeverComesBack(t *testing.T) {
	torn := segmentOf(t, []*Frame{frameOf("a", strings.Repeat("1", 16*smallGroup)), frameOf("b", "")})
	torn[HeaderSize] ^= 1
	o := diskWith(t, torn)
	w, _, err := replay(o)
	must(t, err)
	appendGroup(t, w, frameOf("c", strings.Repeat("2", 16*smallGroup))) // ends where b began
	if _, metas, err := replay(o); err != nil || !slices.Equal(metas, []string{"c"}) {
		t.Fatalf("got %q, %v", metas, err)
	}
}

func TestStoredFramesDoNotPassForReal(t *testing.T) {
	copied := segmentOf(t, []*Frame{frameOf("a", "")}, []*Frame{frameOf("b", "")}, []*Frame{frameOf("c", "")})
	torn := segmentOf(t, []*Frame{frameOf("a backup of a segment", string(copied))})
	torn[HeaderSize] ^= 1
	if _, metas, err := replay(diskWith(t, torn)); err != nil || len(metas) > 0 {
		t.Fatalf("got %q, %v", metas, err)
	}
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	segment := segmentOf(t)
	segment[len(magic)]++
	binary.LittleEndian.PutUint32(segment[20:], segmentCheck(FileName("log", 1), segment[:20]))
	if _, _, err := replay(diskWith(t, segment)); !errors.Is(err, ErrFormat) || errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// FuzzSegment holds that any bytes are either refused, or give a log that keeps its frames and takes more.
// With signed set it mends the first frame's check, so that wild lengths get past it.
func FuzzSegment(f *testing.F) {
	f.Add(segmentOf(f), false)
	f.Add(segmentOf(f, []*Frame{frameOf("a", "1"), frameOf("", "")}, []*Frame{frameOf("c", "333")}), true)
	f.Fuzz(func(t *testing.T, segment []byte, signed bool) {
		if segment = bytes.Clone(segment); signed && len(segment) >= HeaderSize+FrameOverhead {
			first := segment[HeaderSize:][:FrameOverhead]
			binary.LittleEndian.PutUint32(first, salt(7).check(HeaderSize, first[4:]))
		}
		o := diskWith(t, segment)
		r, err := OpenReader(o.Files, o.Name, 1)
		if err == nil {
			err = r.Frames(func(f Frame) bool {
				if f.End().Offset() > int64(len(segment)) {
					t.Errorf("a frame ends at %d of %d bytes", f.End().Offset(), len(segment))
				}
				return true
			})
		}
		if err != nil && !errors.Is(err, disk.ErrCorrupt) && !errors.Is(err, ErrFormat) {
			t.Fatal(err)
		}
		w, before, err := replay(o)
		if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, ErrFormat) {
			return
		}
		must(t, err)
		appendGroup(t, w, frameOf("new", "data"))
		if _, after, err := replay(o); err != nil || !slices.Equal(after, append(before, "new")) {
			t.Fatalf("%q became %q, %v", before, after, err)
		}
	})
}
