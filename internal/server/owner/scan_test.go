package owner

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/sys/env"
)

// The read takes many times as long as the log is kept, and names on both sides of it keep changing.
func TestAWholeReadOutlastsTheLogAndMissesNoChange(t *testing.T) {
	const files = 100
	r := newRig(t)
	r.Store.SetEraseDeadline(4 * time.Second)
	u, written, shown := r.under(""), map[string]uint64{}, map[string]uint64{}
	write := func(i int) {
		name := fmt.Sprintf("%03d", i%files)
		written[name]++
		r.want(r.commit(u, name, written[name]), wire.OK)
	}
	for i := range files {
		write(i)
	}
	began := r.Store.Head().Seq
	var v wire.ScanVerdict
	for page := 0; !v.Done; page++ {
		if page > 2*files {
			t.Fatalf("the read has only reached %q", v.Cursor.Rest)
		}
		write(7 * page)
		r.do(func() {
			env.Sleep(r.process, 200*time.Millisecond)
			reply := r.Scan(&wire.Scan{Routes: []wire.ScanRoute{{Under: u, Cursor: v.Cursor}}})
			v = reply.Scan.Routes[0]
			for _, d := range reply.Scan.Digests {
				shown[d.Key.Name] = d.Ballot.Counter
			}
		})
	}
	if r.Store.Trimmed() <= began {
		t.Fatal("the test needs the log to be trimmed")
	}
	for name, counter := range written {
		if shown[name] != counter {
			t.Errorf("%s was last shown with counter %d, and has %d", name, shown[name], counter)
		}
	}
}

func TestAReadOfWhatWasMissedOutlastsTheLogAgain(t *testing.T) {
	r := newRig(t)
	r.Store.SetEraseDeadline(4 * time.Second)
	u := r.under("")
	r.commit(u, "seen", 1)
	_, cursor := r.scanAll(u, wire.Cursor{})
	missed := []string{"a", "b", "c", "d", "e"}
	for _, name := range missed {
		r.commit(u, name, 1)
	}
	for range 2 {
		for r.Store.Trimmed() <= cursor.Log.Seq {
			r.commit(u, "z", uint64(r.Store.Head().Seq))
			r.do(func() { env.Sleep(r.process, time.Second) })
		}
		r.do(func() {
			cursor = r.Scan(&wire.Scan{Routes: []wire.ScanRoute{{Under: u, Cursor: cursor}}}).Scan.Routes[0].Cursor
		})
	}
	names, _ := r.scanAll(u, cursor)
	if !slices.Contains(names, "e") || slices.Contains(names, "seen") {
		t.Errorf("the last change was not shown, or an old one was: %q", names)
	}
}

// The routes join the read one at a time, so each is at another name.
func TestTheRoutesOfABucketShareOneReadAndEachSeesItsKeysOnce(t *testing.T) {
	const files = 200
	r := newRig(t)
	for i := range files {
		r.want(r.commit(r.under(""), fmt.Sprint(i), 1), wire.OK)
	}
	ids := func() (ids []config.RouteID) {
		for route := range r.config.Routes() {
			ids = append(ids, route.ID)
		}
		return ids
	}
	for range 5 {
		r.change(config.Delta{Split: ids()})
	}
	var reading []wire.ScanRoute
	shown, pages := map[string]int{}, 0
	for waiting := ids(); len(waiting)+len(reading) > 0; pages++ {
		if len(waiting) > 0 {
			route := r.config.Route(waiting[0])
			waiting, reading = waiting[1:], append(reading, wire.ScanRoute{Under: wire.NewUnder(route, route.Last())})
		}
		var page *wire.ScanReply
		r.do(func() { page = r.Scan(&wire.Scan{Routes: reading}).Scan })
		for _, d := range page.Digests {
			shown[d.Key.Name]++
		}
		var unfinished []wire.ScanRoute
		for i, v := range page.Routes {
			if !v.Done {
				unfinished = append(unfinished, wire.ScanRoute{Under: reading[i].Under, Cursor: v.Cursor})
			}
		}
		reading = unfinished
	}
	for i := range files {
		if times := shown[fmt.Sprint(i)]; times != 1 {
			t.Errorf("key %d was shown %d times", i, times)
		}
	}
	if most := files/r.Page + len(ids()); pages > most {
		t.Errorf("the read took %d pages, and needs %d at most", pages, most)
	}
}

func TestACursorPassesOverOnlyAStretchThatBeginsAtIt(t *testing.T) {
	r := newRig(t)
	u, at := r.under(""), func(seq record.Seq) record.Position { return record.Position{Run: 7, Seq: seq} }
	r.commit(u, "a", 1)
	for cursor, passes := range map[wire.Cursor]bool{
		{Log: at(5)}: true, {}: false, {Log: at(4)}: false, {Log: at(5), Partial: true, Rest: "m"}: false,
	} {
		r.Advance(u, 2, cursor)
		r.PassOver(u.Route, 2, at(5), at(9))
		if got := r.Cursor(u.Route, 2); passes && got != (wire.Cursor{Log: at(9)}) || !passes && got != cursor {
			t.Errorf("the cursor has gone from %v to %v", cursor, got)
		}
	}
}

func TestNoListOfTouchedBucketsIsPartial(t *testing.T) {
	r := newRig(t)
	since := r.Store.Head()
	r.commit(r.under(""), "a", 1)
	if got := r.Touched(since); got == nil || !slices.Equal(got.Buckets, []record.BucketID{key("a").Bucket}) {
		t.Fatalf("after one change, the list is %+v", got)
	}
	if got := r.Touched(record.Position{Run: since.Run + 2, Seq: since.Seq}); got != nil {
		t.Errorf("another run has the list %+v", got)
	}
	for i := range r.Page * examinedPerKey {
		r.commit(r.under(""), fmt.Sprint(i), 1)
	}
	if got := r.Touched(since); got != nil {
		t.Errorf("more changes than a page reads have the list %+v", got)
	}
}
