package seglog

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/store/disk"
)

func TestABlankedFrameLeavesOnlyItsHeader(t *testing.T) {
	o := emptyDisk()
	must(t, Create(o))
	w, _, err := replay(o)
	must(t, err)
	gone := frameOf(strings.Repeat("secret name ", 500), "secret body")
	appendGroup(t, w, frameOf("first", "1"), gone, frameOf("last", "3"))
	must(t, w.Reserve(0, 0)) // ends the segment
	r, err := OpenReader(o.Files, o.Name, Start.Segment())
	must(t, err)

	if _, err := r.FrameOf(gone.DataPos()+1, uint32(gone.DataLen)); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("looking for the frame of bytes that have none: %v", err)
	}
	for range 2 {
		at, err := r.FrameOf(gone.DataPos(), uint32(gone.DataLen))
		must(t, err)
		must(t, errors.Join(r.Blank(at), r.Sync()))
	}
	var metas []string
	must(t, r.Frames(func(f Frame) bool {
		metas = append(metas, string(f.Meta))
		return true
	}))
	raw := make([]byte, r.size)
	_, err = r.file.ReadAt(raw, 0)
	must(t, err)
	if !slices.Equal(metas, []string{"first", "", "last"}) || bytes.Contains(raw, []byte("secret")) {
		t.Errorf("the frames are %q, in %q", metas, raw)
	}
}
