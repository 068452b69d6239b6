package seglog

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"baton.example/baton/internal/store/disk"
)

func TestStaleBytesInANewSegmentAreNoDamage(t *testing.T) {
	first := segmentOf(t, []*Frame{frameOf("a", "1")}, []*Frame{frameOf("b", "2")})
	noise, header := bytes.Repeat([]byte("y\n"), page), segmentHeader(FileName("log", 2), 8)
	for name, left := range map[string][]byte{
		"noise":                       noise,
		"its header, and then noise":  slices.Concat(header, noise),
		"an older segment":            first,
		"its header and older frames": slices.Concat(header, first[HeaderSize:]),
		"half a header":               header[:12],
	} {
		o := diskWith(t, first)
		next, err := o.Files.Create(FileName(o.Name, 2))
		must(t, err)
		must(t, next.WriteAt(0, left))
		if _, metas, err := replay(o); err != nil || !slices.Equal(metas, []string{"a", "b"}) {
			t.Errorf("%s gives %q, %v", name, metas, err)
		}
	}
}

func TestADamagedEndFrameIsNoticed(t *testing.T) {
	for name, c := range map[string]struct {
		segments int
		alsoAt   []int64 // in the second segment
	}{
		"alone":                  {2, nil},
		"with the next frame":    {2, []int64{HeaderSize}},
		"with the next's header": {3, []int64{0}},
	} {
		o := emptyDisk()
		must(t, Create(o))
		w, _, err := replay(o)
		must(t, err)
		appendGroup(t, w, frameOf("a", "1"))
		end := w.Pos()
		for range c.segments - 1 {
			must(t, w.Reserve(0, 0))
			appendGroup(t, w, frameOf("b", "2"), frameOf("c", "3"))
		}
		spoil := func(p Pos) {
			f, err := o.Files.Open(FileName(o.Name, p.Segment()))
			must(t, err)
			must(t, f.WriteAt(p.Offset(), []byte("rot")))
		}
		spoil(end)
		for _, at := range c.alsoAt {
			spoil(At(2, at))
		}
		if _, metas, err := replay(o); !errors.Is(err, disk.ErrCorrupt) {
			t.Errorf("%s: got %q, %v", name, metas, err)
		}
	}
}
