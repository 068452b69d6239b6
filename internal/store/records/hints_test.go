package records

import (
	"testing"

	"baton.example/baton/internal/proto/record"
)

func TestWhichChangesAreHints(t *testing.T) {
	crossed := record.Record{Ballot: record.Ballot{Window: 1, Counter: 1}, Stamp: 2}
	if isHint(record.Key{Bucket: 1, Name: "a"}, new(record.Record), &crossed, 0) {
		t.Error("an absence that nobody has written is a hint")
	}
	crossed.Origin = crossed.Ballot
	for _, c := range []struct {
		what, name string
		old        record.Record
		floor      record.WindowNum
		want       bool
	}{
		{what: "a commit", name: "a", want: true},
		{what: "a merge of a write that crossed into the floor's window", name: "a", floor: 2, want: true},
		{what: "a merge from before the floor", name: "a", floor: 3},
		{what: "a promise alone", name: "a", old: crossed},
		{what: "an upload", name: record.Upload{File: "a"}.Name()},
	} {
		if got := isHint(record.Key{Bucket: 1, Name: c.name}, &c.old, &crossed, c.floor); got != c.want {
			t.Errorf("%s is a hint: %v", c.what, got)
		}
	}
}
