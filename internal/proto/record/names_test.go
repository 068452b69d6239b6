package record

import (
	"cmp"
	"strings"
	"testing"
	"unicode/utf8"
)

func FuzzInternalNames(f *testing.F) {
	f.Add("a", "a\x00", "\x00\x01\x00\xff", uint16(1), uint64(1))
	f.Add("\x00\x01", "", "\xffp", uint16(256), uint64(1<<64-1))
	f.Fuzz(func(t *testing.T, file, other, id string, number uint16, attempt uint64) {
		Hash(FirstInternal + id) // a name from the wire may be anything
		if !utf8.ValidString(file) || !utf8.ValidString(other) {
			return
		}
		u, p := Upload{File: file}, Part{Number: number, Attempt: attempt}
		copy(u.ID[:], id)
		for name, want := range map[string]Name{u.Name(): {Kind: UploadName, File: file, Upload: u},
			u.PartName(p): {Kind: PartName, File: file, Upload: u, Part: p}} {
			if got := ParseName(name); got != want || Hash(name) != Hash(file) || name <= other {
				t.Errorf("%q is read as %+v, or is out of place", name, got)
			}
		}
		if got := ParseName(file); got != (Name{Kind: FileName, File: file}) {
			t.Errorf("the file %q is read as %+v", file, got)
		}
		if file != other && cmp.Compare(u.Name(), Upload{File: other}.Name()) != cmp.Compare(file, other) {
			t.Errorf("the uploads of %q and %q sort unlike their files", file, other)
		}
		if strings.HasPrefix(u.Name(), UploadsPrefix(other)) != strings.HasPrefix(file, other) {
			t.Errorf("the prefix %q fits only one of %q and its upload", other, file)
		}
	})
}

func TestAVerdictIsNoUploadAndKeepsItsRoute(t *testing.T) {
	name := VerdictOn(42)
	if got := ParseName(name); name != "\xffv42" || got != (Name{Kind: VerdictName}) || Hash(name) != Hash("42") {
		t.Errorf("%q is read as %+v, or is out of place", name, got)
	}
}

func TestAllHoldsOfABucketShareARoute(t *testing.T) {
	for _, name := range []string{HoldsPrefix, HoldsBy(0), HoldsBy(1<<64 - 1)} {
		if KindOf(name) != HoldsName || Hash(name) != Hash("") {
			t.Errorf("%q is of kind %d, or is out of place", name, KindOf(name))
		}
	}
}
