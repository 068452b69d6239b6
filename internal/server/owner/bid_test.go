package owner

import (
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestWhichBidsAreGranted(t *testing.T) {
	at := func(counter uint64) record.Ballot { return record.Ballot{Window: 1, Counter: counter} }
	for name, test := range map[string]struct {
		bid  wire.Bid
		edit func(*wire.Reply)
		want bool
	}{
		"the expected file":     {wire.Bid{ETag: "a"}, func(*wire.Reply) {}, true},
		"another file":          {wire.Bid{ETag: "b"}, func(*wire.Reply) {}, false},
		"a file, and not none":  {wire.Bid{Absent: true}, func(*wire.Reply) {}, false},
		"a tombstone":           {wire.Bid{Absent: true}, func(r *wire.Reply) { r.Entries[0].Record.Live = false }, true},
		"an announcement":       {wire.Bid{}, func(r *wire.Reply) { r.Proposed = 20 }, false},
		"a higher promise":      {wire.Bid{}, func(r *wire.Reply) { r.Entries[0].Promise = at(30) }, false},
		"a later date":          {wire.Bid{}, func(r *wire.Reply) { r.Entries[0].Record.Meta.Modified = 30 }, false},
		"a file, and no room":   {wire.Bid{NeedsRoom: true}, func(r *wire.Reply) { r.NoRoom = true }, false},
		"a delete, and no room": {wire.Bid{}, func(r *wire.Reply) { r.NoRoom = true }, true},
	} {
		file := record.Record{Ballot: at(10), Live: true, Meta: record.Meta{ETag: "a"}}
		look := &wire.Reply{Entries: []record.Entry{{Record: file}}}
		test.edit(look)
		if got := grants(&wire.Query{Ballot: at(20), Bid: &test.bid}, look); got != test.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
