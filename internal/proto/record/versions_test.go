package record

import (
	"fmt"
	"slices"
	"testing"
)

func at(counter uint64) Ballot { return Ballot{Window: 1, Counter: counter} }

func TestWhichHeadFollowsWhich(t *testing.T) {
	head := Record{Live: true, Ballot: at(1), Origin: at(1)}
	add := func(mode Versioning) func(Ballot) Record {
		return func(b Ballot) Record { return Record{Live: true, Ballot: b, Origin: b, History: head.Adding(b, mode)} }
	}
	remove := func(heir uint64, ids ...Ballot) func(Ballot) Record {
		var row *Record
		if heir != 0 {
			row = &Record{History: &History{ID: at(heir)}}
		}
		return func(b Ballot) Record { return head.Removing(ids, row, b) }
	}
	for i, step := range []struct {
		next func(Ballot) Record
		want string
	}{
		{add(Enabled), "2 null 1 cut 1 gone [] kept, row 1"},
		{add(Suspended), "3 null 3 cut 3 gone [1] kept, row 2"},
		{add(Suspended), "4 null 4 cut 4 gone [3] kept, tombstone 1"},
		{add(Enabled), "5 null 4 cut 4 gone [] kept, row 4, tombstone 3"},
		{remove(0, at(4)), "5 null 0 cut 6 gone [4] kept"},
		{remove(2, at(5)), "2 null 0 cut 7 gone [5] kept, tombstone 4"},
		{remove(0), "2 null 0 cut 7 gone [] kept, tombstone 5"},
		{remove(0, at(2)), "0 null 0 cut 9 gone [2] kept"},
		{remove(0), "0 null 0 cut 10 gone [], tombstone 2"},
		{add(Enabled), "11 null 0 cut 11 gone [] kept"},
	} {
		head = step.next(at(uint64(i) + 2))
		head.Stamp = 7
		h, gone := head.History, []uint64{}
		for _, id := range h.Gone {
			gone = append(gone, id.Counter)
		}
		got := fmt.Sprint(h.ID.Counter, " null ", h.Null.Counter, " cut ", h.Cut.Counter, " gone ", gone)
		if head.IsKept() {
			got += " kept"
		}
		for row := range head.Carry(Key{Name: "k"}) {
			kind := map[bool]string{true: ", row ", false: ", tombstone "}[row.Record.HasVersion()]
			got += fmt.Sprint(kind, ParseName(row.Key.Name).Version().ID.Counter)
			if row.Record.Stamp != head.Stamp {
				got += " with an old stamp"
			}
		}
		if got != step.want {
			t.Errorf("head %d is %q, want %q", i+2, got, step.want)
		}
	}
}

func TestRowsSortByFileAndThenNewestFirst(t *testing.T) {
	var names []string
	for _, file := range []string{"a", "a\x00", "a\x01", "a/b", "ü"} {
		for _, id := range []Ballot{{Window: 2}, {1, 256, 0, 0}, {1, 255, 1<<64 - 1, 47}, {1, 255, 1<<64 - 1, 0}} {
			name, ref := Key{Name: file}.Row(id).Name, VersionRef{ID: id}
			parsed, _ := ParseVersionRef(ref.String())
			if n := ParseName(name); n.File != file || n.Version() != ref || parsed != ref || Hash(name) != Hash(file) {
				t.Errorf("the row %v of %q is taken for %+v", id, file, n)
			}
			if (Folder(name, RowsPrefix(""), "/") != "") != (file == "a/b") {
				t.Errorf("the row %v of %q is in the wrong folder", id, file)
			}
			names = append(names, name)
		}
	}
	if !slices.IsSorted(names) {
		t.Errorf("the names are out of order: %q", names)
	}
}

func TestOnlyOlderRowsBelongToAHead(t *testing.T) {
	older, newer := Ballot{Counter: 1}, Ballot{Counter: 3}
	if h := (History{ID: Ballot{Counter: 2}}); !h.Covers(older) || h.Covers(h.ID) || h.Covers(newer) {
		t.Error("the head covers the wrong rows")
	}
}
