package owner

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
)

func TestAListShowsAFolderUpToItsFirstLiveFile(t *testing.T) {
	r := newRig(t)
	u := r.under("")
	for folder, files := range map[string]int{"p/large": 3 * maxSteps, "p/small": 3, "q": 1} {
		for i := range files {
			r.commit(u, fmt.Sprintf("%s/%02d", folder, i), 1)
		}
	}
	r.commit(u, "p/large0", 1) // the least name past its folder
	deleted := commitOf(u, "p/large/00", 2)
	deleted.Record.Live = false
	r.do(func() { r.Commit(deleted) })

	all := []string{"p/large/00", "p/large/01", "p/large0", "p/small/00"}
	for limit := 1; limit < len(all); limit++ { // the tombstone does not count
		var reply *wire.Reply
		r.do(func() {
			reply = r.List(&wire.List{Routes: []wire.Under{u}, Prefix: "p/", Delimiter: "/", Limit: limit, Files: limit + 1}, 0)
		})
		var names []string
		for _, e := range r.want(reply, wire.OK).Entries {
			names = append(names, e.Key.Name)
		}
		if !slices.Equal(names, all[:limit+1]) || reply.More != (limit+1 < len(all)) {
			t.Errorf("limit %d: %v, more: %v", limit, names, reply.More)
		}
	}
}

func TestAListSeeksPastALargeFolder(t *testing.T) {
	run := listing{List: &wire.List{Delimiter: "/", Limit: 10}, spans: []record.Span{{Bucket: 1, To: 1<<64 - 1}}, reply: &wire.Reply{}}
	read := 1
	for read < 1000 && run.take(&record.Entry{Key: record.Key{Bucket: 1, Name: fmt.Sprintf("large/%03d", read)}, Record: record.Record{Live: true}}) {
		read++
	}
	if read > 10 || !run.seek || run.from != "large0" {
		t.Fatalf("read %d entries, and then seeks (%v) to %q", read, run.seek, run.from)
	}
}

// A record of 5 GiB names 5,120 blobs. A page of such records would be more than a message can carry.
func TestAListOfTheLargestFilesOrPartsIsSmall(t *testing.T) {
	const page, small = 1000, 4 << 20
	largest := record.Record{Live: true, Size: 5 << 30, Blobs: make([]record.Blob, 5<<30/record.MaxBlobSize)}
	list := func(name func(i int) string) *wire.Reply {
		run := listing{List: &wire.List{Limit: page, Files: page}, spans: []record.Span{{Bucket: 1, To: 1<<64 - 1}}, reply: &wire.Reply{}}
		for more := true; more; {
			more = run.take(&record.Entry{Key: key(name(len(run.reply.Entries))), Record: largest})
		}
		if size := run.reply.Msgsize(); size > small {
			t.Errorf("the answer that begins with %q takes %d bytes", name(0), size)
		}
		return run.reply
	}
	if files := list(func(i int) string { return fmt.Sprintf("%04d", i) }); len(files.Entries) != page {
		t.Errorf("the answer has %d files of %d", len(files.Entries), page)
	}
	parts := list(func(i int) string { return record.Upload{File: "k"}.PartName(record.Part{Number: uint16(i + 1)}) })
	if len(parts.Entries) == 0 || len(parts.Entries[0].Record.Blobs) != len(largest.Blobs) {
		t.Error("a file of parts cannot be read from the answer")
	}
}

func TestAListEndsAtSoManyBytes(t *testing.T) {
	run := listing{List: &wire.List{Limit: 1000, Files: 1000}, spans: []record.Span{{Bucket: 1, To: 1<<64 - 1}}, reply: &wire.Reply{}}
	heavy := record.Record{Live: true, Meta: record.Meta{Headers: []record.Header{{Name: "a", Value: strings.Repeat("x", 10_000)}}}}
	for i := 0; run.take(&record.Entry{Key: record.Key{Bucket: 1, Name: fmt.Sprintf("%04d", i)}, Record: heavy}); {
		i++
	}
	if n := len(run.reply.Entries); n < 100 || n > 110 {
		t.Errorf("the answer has %d files of 10 KB", n)
	}
}
