package s3

import (
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"baton.example/baton/internal/check/known"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/s3/cond"
	"baton.example/baton/internal/server/access"
	"baton.example/baton/internal/server/object"
)

func ballotAt(second int64) record.Ballot {
	return record.Ballot{Window: 1, Counter: uint64(second * int64(time.Second))}
}

// savedAt returns the head that a save makes of another.
func savedAt(second int64, before *record.Record) *record.Record {
	id := ballotAt(second)
	meta := record.Meta{Modified: id.Date()}
	return &record.Record{Ballot: id, Origin: id, Live: true, Meta: meta, History: before.Adding(id, record.Enabled)}
}

func TestARemovedVersionIsNotRevalidated(t *testing.T) {
	second := savedAt(20, savedAt(10, new(record.Record)))
	head := second.Removing([]record.Ballot{second.Origin}, second.Carried(), ballotAt(30))
	f := start(t, func(f *fixture) {
		f.backend.read = func(object.Read) (*object.File, error) { return fileOf(head, nil), nil }
	})
	for _, test := range []struct {
		query, condition string
		second           int64
		want             int
	}{
		{"", "If-Modified-Since", 20, http.StatusOK},
		{"", "If-Unmodified-Since", 20, http.StatusPreconditionFailed},
		{"", "If-Modified-Since", 10, http.StatusNotModified},
		{"", "If-Unmodified-Since", 10, http.StatusOK},
		{"", "If-Modified-Since", 31, http.StatusNotModified},
		{"?versionId=" + head.Version().String(), "If-Modified-Since", 10, http.StatusNotModified},
	} {
		header := test.condition + ": " + time.Unix(test.second, 0).UTC().Format(http.TimeFormat)
		if got := f.do(http.MethodHead, "/files/k"+test.query, "", header); got.status != test.want {
			t.Errorf("%+v: got %d", test, got.status)
		}
	}
}

// revalidates returns an error if a head is taken for unchanged by a client that has a removed version's date.
func revalidates(head record.Record, removed *record.Record) error {
	if new(cond.Read).ChangedSince(&head, cond.Modified(removed)) {
		return nil
	}
	return errors.New("the heir passes for the removed version")
}

func TestARemovedVersionOfItsHeirsSecondIsNotRevalidated(t *testing.T) {
	twin := savedAt(11, savedAt(10, new(record.Record)))
	twin.Meta.Modified--
	if err := revalidates(twin.Removing([]record.Ballot{twin.Origin}, twin.Carried(), ballotAt(30)), twin); err != nil {
		t.Error(err)
	}
	twin.MarkCarriedSecond()
	top := savedAt(20, twin).Removing([]record.Ballot{twin.Origin}, nil, ballotAt(25))
	if err := revalidates(top.Removing([]record.Ballot{ballotAt(20)}, twin.Carried(), ballotAt(30)), twin); err != nil {
		t.Errorf("after a removal from beneath another: %v", err)
	}
}

// deletedAndSavedInOneSecond returns the head once the marker, that save and a later one have gone, and the save.
func deletedAndSavedInOneSecond(note func(head, last, heir *record.Record)) (head record.Record, twin *record.Record) {
	first := savedAt(10, new(record.Record))
	follow := func(last *record.Record, after time.Duration, live bool) *record.Record {
		id := record.Ballot{Window: 1, Counter: first.Origin.Counter + uint64(after)}
		next := &record.Record{Ballot: id, Origin: id, Live: live, Meta: record.Meta{Modified: id.Date()}}
		next.History = last.Adding(id, record.Enabled)
		next.MarkCarriedSecond()
		note(next, last, nil)
		return next
	}
	marker := follow(first, time.Millisecond, false)
	twin = follow(marker, 2*time.Millisecond, true)
	top := follow(twin, time.Minute, true)
	pruned := top.Removing([]record.Ballot{marker.Origin, twin.Origin}, nil, ballotAt(80))
	head = pruned.Removing([]record.Ballot{top.Origin}, marker.Carried(), ballotAt(90))
	note(&head, &pruned, marker.Carried())
	return head, twin
}

func TestAFileThatWasDeletedAndSavedInItsSecondIsNotRevalidated(t *testing.T) {
	if err := revalidates(deletedAndSavedInOneSecond(func(head, last, heir *record.Record) { head.NoteTenure(last, heir, false) })); err != nil {
		t.Error(err)
	}
}

func TestAFileThatLostItsTwinBeforeFormat6IsNotRevalidated(t *testing.T) {
	known.Bug(t, revalidates(deletedAndSavedInOneSecond(func(_, _, _ *record.Record) {})))
}

func TestAVersionsIDTellsItFromOthersOfItsSecond(t *testing.T) {
	shared := savedAt(10, new(record.Record))
	shared.Meta.SharedSecond = true
	f := start(t, func(f *fixture) {
		f.backend.read = func(object.Read) (*object.File, error) { return fileOf(*shared, nil), nil }
	})
	for query, want := range map[string]int{
		"": http.StatusOK, "?versionId=null": http.StatusOK, "?versionId=" + shared.Version().String(): http.StatusNotModified,
	} {
		got := f.do(http.MethodHead, "/files/k"+query, "", "If-Modified-Since: "+cond.Modified(shared).Format(http.TimeFormat))
		if got.status != want {
			t.Errorf("%q: got %d, want %d", query, got.status, want)
		}
	}
}

func TestPruningLeavesACopysSourceTheSameAndTagsDoNot(t *testing.T) {
	read := savedAt(20, savedAt(10, new(record.Record)))
	pruned, tagged := read.Removing([]record.Ballot{ballotAt(10)}, nil, ballotAt(30)), *read
	tagged.Meta.Retag("a=b", ballotAt(30))
	for present, same := range map[*record.Record]bool{&pruned: true, &tagged: false} {
		err := new(source).ifStill(read, errSourceChanged, nil)(present)
		if pinned := pinOf(read) == pinOf(present); (err == nil) != same || pinned != same {
			t.Errorf("the same file: %t. The condition says %v, and the pin %t", same, err, pinned)
		}
	}
}

func TestACopyOfNullOntoItselfTestsItsRow(t *testing.T) {
	var ifNull atomic.Value
	f := start(t, func(f *fixture) {
		f.backend.write = func(w object.Write) (object.Staged, error) {
			ifNull.Store(w.IfNull)
			return f.backend.Backend.Stage(access.Caller{}, w)
		}
	})
	f.put("k", "old")
	read, err := f.backend.Backend.Read(access.Caller{}, object.Read{Bucket: bucket, Key: "k"})
	if err != nil {
		t.Fatal(err)
	}
	f.do(http.MethodPut, "/files/k", "", "X-Amz-Copy-Source: files/k?versionId=null")
	tagged := read.Record
	tagged.Meta.Retag("a=b", ballotAt(30))
	if test := ifNull.Load().(func(*record.Record) error); test == nil || test(&read.Record) != nil || test(&tagged) == nil {
		t.Error("the copy does not tell the row that it has read from one with other tags")
	}
}

func TestAPageOfVersionsEndsAtAPlaceThatCannotMove(t *testing.T) {
	f := start(t)
	f.put("a", "1")
	f.put("b", "2")
	_, rest, _ := strings.Cut(f.do(http.MethodGet, "/files?versions&max-keys=1", "").body, "<NextVersionIdMarker>")
	marker, _, _ := strings.Cut(rest, "<")
	if place, _ := record.ParseVersionRef(marker); place.ID.IsZero() {
		t.Errorf("the next page starts after %q", marker)
	}
}
