package history

import (
	"strings"
	"testing"
	"time"
)

var testKey = Key{"team", "logo.svg"}

func op(kind Kind, value Value, start, end int) Op {
	return Op{Key: testKey, Kind: kind, Value: value, Start: time.Duration(start) * time.Second, End: time.Duration(end) * time.Second}
}

func (o Op) with(outcome Outcome) Op { o.Outcome = outcome; return o }
func (o Op) at(version string) Op    { o.Version = version; return o }
func (o Op) ifAbsent() Op            { o.Condition = IfAbsent; return o }
func (o Op) ifMatch(v Value) Op      { o.Condition, o.Match = IfMatch, v; return o }

func check(ops []Op, listings ...Listing) Report {
	var h History
	for _, o := range ops {
		h.Add(o)
	}
	for _, l := range listings {
		h.AddListing(l)
	}
	return h.Check(PromisedRefusal)
}

func firstFault(r Report) Fault {
	if r.Broken == 0 {
		return ""
	}
	return r.Violations[0].Fault
}

func TestFaultsAreNamed(t *testing.T) {
	for _, c := range []struct {
		name string
		want Fault
		ops  []Op
	}{
		{"in order", "", []Op{op(Get, Absent, 0, 1), op(Put, 1, 2, 3), op(Get, 1, 4, 5), op(Delete, 0, 6, 7), op(Head, Absent, 8, 9)}},
		{"an unknown put lands late", "", []Op{op(Put, 1, 0, 1).with(Unknown), op(Put, 2, 2, 3), op(Get, 1, 4, 5)}},
		{"an unknown delete lands late", "", []Op{op(Delete, 0, 0, 1).with(Unknown), op(Put, 1, 2, 3), op(Get, Absent, 4, 5)}},
		{"an unknown delete lands twice", LostWrite, []Op{op(Delete, 0, 0, 1).with(Unknown), op(Put, 1, 2, 3),
			op(Get, Absent, 4, 5), op(Put, 2, 6, 7), op(Get, Absent, 8, 9)}},
		{"an abandoned put lands late", "", []Op{op(Put, 1, 0, 1).with(Abandoned), op(Get, Absent, 2, 3), op(Get, 1, 4, 5)}},
		{"an abandoned put beats a write that began before the close", "", []Op{op(Put, 1, 0, 2).with(Abandoned), op(Put, 2, 1, 3), op(Get, 1, 4, 5)}},
		{"an abandoned put is seen while a later one runs", "", []Op{op(Put, 1, 0, 1).with(Abandoned), op(Put, 2, 2, 5), op(Get, 1, 3, 4)}},
		{"an abandoned put replaces a later one", UndoneWrite, []Op{op(Put, 1, 0, 1).with(Abandoned), op(Put, 2, 2, 3), op(Get, 1, 4, 5)}},
		{"an abandoned put replaces one that was only seen", UndoneWrite, []Op{op(Put, 1, 0, 1).with(Abandoned), op(Put, 2, 2, 9),
			op(Get, 2, 3, 4), op(Get, 1, 5, 6)}},
		{"an abandoned put undoes a delete", UndoneWrite, []Op{op(Put, 1, 0, 1).with(Abandoned), op(Delete, 0, 2, 3), op(Get, 1, 4, 5)}},
		{"an abandoned delete lands late", "", []Op{op(Put, 1, 0, 1), op(Delete, 0, 2, 3).with(Abandoned), op(Get, 1, 4, 5), op(Get, Absent, 6, 7)}},
		{"an abandoned delete undoes a put", UndoneWrite, []Op{op(Delete, 0, 0, 1).with(Abandoned), op(Put, 1, 2, 3), op(Get, Absent, 4, 5)}},
		{"another delete explains the miss", "", []Op{op(Delete, 0, 0, 1).with(Abandoned), op(Delete, 0, 0, 1).with(Unknown),
			op(Put, 1, 2, 3), op(Get, Absent, 4, 5)}},
		{"a file vanishes", LostWrite, []Op{op(Put, 1, 0, 1), op(Get, Absent, 2, 3)}},
		{"an overwrite vanishes", LostWrite, []Op{op(Put, 1, 0, 1), op(Put, 2, 2, 3), op(Get, 1, 4, 5)}},
		{"one old answer", StaleRead, []Op{op(Put, 1, 0, 1), op(Put, 2, 2, 3), op(Get, 1, 4, 5), op(Get, 2, 6, 7)}},
		{"one miss", StaleRead, []Op{op(Put, 1, 0, 1), op(Get, Absent, 2, 3), op(Get, 1, 4, 5)}},
		{"back after a delete", Resurrection, []Op{op(Put, 1, 0, 1), op(Delete, 0, 2, 3), op(Get, 1, 4, 5)}},
		{"back after an unknown delete was seen", Resurrection, []Op{op(Put, 1, 0, 1), op(Delete, 0, 2, 3).with(Unknown),
			op(Get, Absent, 4, 5), op(Get, 1, 6, 7)}},
		{"racing puts take turns", TwoWinners, []Op{op(Put, 1, 0, 2), op(Put, 2, 1, 3), op(Get, 1, 4, 5), op(Get, 2, 6, 7), op(Get, 1, 8, 9)}},
		{"garbled", WrongBytes, []Op{op(Put, 1, 0, 1), op(Get, Garbled, 2, 3)}},
		{"a refused put lands", Phantom, []Op{op(Put, 1, 0, 1).with(Refused), op(Get, 1, 2, 3)}},
		{"a version goes back", VersionOrder, []Op{op(Put, 1, 0, 1).at("b"), op(Put, 2, 2, 3).at("a")}},
		{"the lower version wins", VersionOrder, []Op{op(Put, 1, 0, 2).at("b"), op(Put, 2, 1, 3).at("a"), op(Get, 2, 4, 5).at("a")}},
		{"a version changes", VersionOrder, []Op{op(Put, 1, 0, 1).at("a"), op(Get, 1, 2, 3).at("b")}},
		{"a version is reused", TwoWinners, []Op{op(Put, 1, 0, 1).at("a"), op(Put, 2, 2, 3).at("a")}},
		{"one of two creators wins", "", []Op{op(Put, 1, 0, 2).ifAbsent(), op(Put, 2, 1, 3).ifAbsent().with(ConditionFailed)}},
		{"both creators win", WrongCondition, []Op{op(Put, 1, 0, 2).ifAbsent(), op(Put, 2, 1, 3).ifAbsent()}},
		{"both swaps win", WrongCondition, []Op{op(Put, 1, 0, 1), op(Put, 2, 2, 4).ifMatch(1), op(Put, 3, 3, 5).ifMatch(1)}},
		{"a true condition fails", WrongCondition, []Op{op(Put, 1, 0, 1), op(Put, 2, 2, 3).ifMatch(1).with(ConditionFailed)}},
		{"a value is reused", Inconclusive, []Op{op(Put, 1, 0, 1), op(Put, 1, 2, 3)}},
		{"a minute without an answer", LongRefusal, []Op{op(Put, 1, 0, 30).with(Unknown), op(Get, Absent, 30, 31), op(Put, 2, 31, 62)}},
		{"failures far apart", "", []Op{op(Put, 1, 0, 1).with(Unknown), op(Put, 2, 90, 91).with(Unknown), op(Put, 3, 200, 201)}},
		{"one request hangs while others are answered", "", []Op{op(Get, 0, 0, 100).with(Unknown), op(Get, 0, 49, 50)}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if r := check(c.ops); firstFault(r) != c.want || (r.Err() == nil) != (c.want == "") {
				t.Fatalf("want %q, got %v", c.want, r.Err())
			}
		})
	}
}

func TestListings(t *testing.T) {
	var ops []Op
	for i, name := range []string{"a/1", "a/2", "a/3", "b/1"} {
		ops = append(ops, Op{Key: Key{"team", name}, Kind: Put, Value: Value(i + 1), End: 1})
	}
	ops = append(ops, Op{Key: Key{"team", "a/3"}, Kind: Delete, Start: 2, End: 3})
	for _, c := range []struct {
		name string
		want Fault
		page Listing
	}{
		{"whole", "", Listing{Entries: []Entry{{"a/1", 1}, {"a/2", 2}, {"b/1", 4}}}},
		{"prefix", "", Listing{Prefix: "a/", Entries: []Entry{{"a/1", 1}, {"a/2", 2}}}},
		{"middle page", "", Listing{After: "a/1", Truncated: true, Entries: []Entry{{"a/2", 2}}}},
		{"skips a file", LostWrite, Listing{Entries: []Entry{{"a/1", 1}, {"b/1", 4}}}},
		{"ends early", LostWrite, Listing{Entries: []Entry{{"a/1", 1}, {"a/2", 2}}}},
		{"shows a deleted file", Resurrection, Listing{After: "a/2", Entries: []Entry{{"a/3", 3}, {"b/1", 4}}}},
		{"shows another file's ETag", WrongBytes, Listing{Prefix: "b/", Entries: []Entry{{"b/1", 1}}}},
		{"invents a file", BadListing, Listing{Prefix: "b/", Entries: []Entry{{"b/0", 9}, {"b/1", 4}}}},
		{"repeats a file", BadListing, Listing{Prefix: "b/", Entries: []Entry{{"b/1", 4}, {"b/1", 4}}}},
		{"out of order", BadListing, Listing{Entries: []Entry{{"a/2", 2}, {"a/1", 1}, {"b/1", 4}}}},
		{"out of range", BadListing, Listing{Prefix: "b/", Entries: []Entry{{"a/1", 1}, {"b/1", 4}}}},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.page.Bucket, c.page.Start, c.page.End = "team", 4, 5
			if r := check(ops, c.page); firstFault(r) != c.want {
				t.Fatalf("want %q, got %v", c.want, r.Err())
			}
		})
	}
}

func TestARefusalEndsWithTheFirstAnswer(t *testing.T) {
	failed, retried, later := op(Put, 1, 0, 0).with(Refused), op(Put, 2, 0, 0), op(Put, 3, 1, 1)
	retried.Start, retried.End = 100*time.Millisecond, 200*time.Millisecond
	if got := check([]Op{failed, retried, later}).LongestRefusal; got != (Refusal{Key: testKey.String(), Length: retried.End}) {
		t.Fatalf("got %+v", got)
	}
}

func TestAViolationShowsItsEvidence(t *testing.T) {
	got := check([]Op{op(Put, 1, 0, 1), op(Delete, 0, 2, 3), op(Get, 1, 4, 5)}).Violations[0].String()
	want := strings.Join([]string{
		"resurrection on team/logo.svg: a file was found after it had been deleted",
		"0.000000s to 1.000000s  PUT value 1: acknowledged",
		"2.000000s to 3.000000s  DELETE: acknowledged",
		"4.000000s to 5.000000s  GET found value 1",
	}, "\n    ")
	if got != want {
		t.Fatalf("got\n%s\nwant\n%s", got, want)
	}
}

func TestTooManyRacingConditionsAreInconclusive(t *testing.T) {
	ops := []Op{op(Put, 1, 0, 1).ifAbsent()}
	for i := range maxOpen + 1 {
		ops = append(ops, op(Put, Value(i+2), 2, 3))
	}
	if r := check(ops); firstFault(r) != Inconclusive || r.Err() == nil {
		t.Fatalf("got %v", r.Err())
	}
}
