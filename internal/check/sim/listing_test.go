package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/store/records"
)

func listings() requests { return func(p *world.Packet) bool { return p.Request.List != nil } }

// listThrough lists the bucket, which the history checks.
func (s *script) listThrough(n *node) {
	s.t.Helper()
	before := len(s.calls)
	s.list(n, filesBucket, coord.Selection{Limit: 10})
	s.until("a listing", func() bool { return len(s.calls) > before })
	s.wait(ms)
}

// One owner has missed a file, and another hides a delete that only it has. Neither shows anything.
func TestAListingTrustsNoTombstoneThatOneOwnerHides(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	a, b, c := s.owners()
	s.block(repairs())
	missed := s.block(commits().to(b))
	s.put()
	missed()
	deleter := s.outsider()
	s.block(commits().from(deleter).notTo(a))
	s.write(deleter, s.newWrite(s.key, true, false), func(bool) {})
	s.until("sending a lone tombstone", func() bool { return !s.shows(a).Live })
	s.kill(deleter)

	s.block(listings().to(c))
	s.listThrough(s.outsider())
	s.read(a)
}

// The new owners have copied a file ahead, and the old ones hide its delete.
func TestAListingTrustsNoFileThatOldOwnersHaveDeleted(t *testing.T) {
	s := newScript(t)
	s.keepInline()
	joining := s.plan(api.Move{Replace: 3})
	s.put()
	s.until("the pre-copy", func() bool { return s.shows(joining[0]).Live && s.shows(joining[1]).Live })
	s.block(scans())
	deletion := s.newWrite(s.key, true, false)
	s.write(s.outsider(), deletion, func(bool) {})
	s.awaitOK("a delete", deletion)
	s.openUnsettled()
	s.listThrough(s.outsider())
}

// bigFolder is a bucket whose listings are counted.
type bigFolder struct {
	*sim
	t *testing.T
	// The requests and the entries that have crossed the network, and the most routes in one request.
	requests, entries, routes int
	// markers has store leave delete markers in place of tombstones.
	markers bool
}

func folderName(i int) string { return fmt.Sprintf("dir/%06d", i) }

func newBigFolder(t *testing.T, servers int) *bigFolder {
	f := &bigFolder{sim: scripted(t, servers, time.Hour, "b"), t: t}
	f.net.Meddle = func(p *world.Packet) {
		if p.Request.List != nil && p.Reply != nil {
			f.requests, f.entries, f.routes = f.requests+1, f.entries+len(p.Reply.Entries), max(f.routes, len(p.Request.List.Routes))
		}
	}
	return f
}

// store gives every owner the files in [from, to), or their tombstones.
func (f *bigFolder) store(from, to int, live bool) {
	batches := map[config.ServerID][]record.Entry{}
	for i := from; i < to; i++ {
		k := record.Key{Bucket: 1, Name: folderName(i)}
		w := f.config.RouteOf(k).Last()
		v := record.Ballot{Window: w.Num, Counter: 2}
		if live {
			v.Counter = 1
		}
		r := record.Record{Ballot: v, Origin: v, Stamp: w.Num, Live: live}
		if f.markers && !live {
			r.History = &record.History{ID: v}
		}
		for _, id := range w.Owners {
			batches[id] = append(batches[id], record.Entry{Key: k, Record: r})
		}
	}
	for _, n := range f.nodes {
		f.do(f.t, n, func(*session) error { return n.store.Submit(records.Batch{Merge: batches[n.id]}).Wait() })
	}
}

// page lists through a server, and expects the files from one on.
func (f *bigFolder) page(n *node, s coord.Selection, first int) {
	f.t.Helper()
	f.requests, f.entries = 0, 0
	f.do(f.t, n, func(c *session) error {
		page, err := c.List("b", s)
		for i, file := range page.Files {
			if file.Name != folderName(first+i) {
				return fmt.Errorf("file %d of the page is %s", i, file.Name)
			}
		}
		if err == nil && len(page.Files) != s.Limit {
			err = fmt.Errorf("the page has %d files", len(page.Files))
		}
		return err
	})
}

func (f *bigFolder) outsider() *node {
	for _, n := range f.nodes {
		if !f.config.Route(1).Last().Owners.Has(n.id) {
			return n
		}
	}
	return nil
}

func TestAPageCostsTheSameHoweverManyRoutesThereAre(t *testing.T) {
	const servers, limit = 6, 1000
	f := newBigFolder(t, servers)
	for range 6 {
		f.outside.Do(time.Minute, func() {
			if _, err := f.operator().Split(api.Split{Bucket: "b"}); err != nil {
				t.Error(err)
			}
		})
		f.Run(20 * time.Second)
	}
	f.store(0, 10*limit, true)
	f.page(f.nodes[0], coord.Selection{Prefix: "dir/", Delimiter: "/", Limit: limit}, 0)
	if routes := len(f.config.BucketNamed("b").Routes); routes != 64 || f.routes < 16 || f.requests > servers || f.entries > 4*limit {
		t.Errorf("a page of %d routes took %d requests for up to %d routes, and %d entries", routes, f.requests, f.routes, f.entries)
	}
}

func TestListingAndDeletingIsLinear(t *testing.T) {
	const files, limit = 30_000, 1000
	f := newBigFolder(t, 4)
	f.store(0, files, true)
	for first := 0; first < files; first += limit {
		f.page(f.outsider(), coord.Selection{Limit: limit}, first)
		// No answer takes over 8,192 rows, so this bounds the reading too.
		if f.requests > 3 || f.entries > 3*limit {
			t.Fatalf("past %d deleted files, a page took %d requests and %d entries", first, f.requests, f.entries)
		}
		f.store(first, first+limit, false)
	}
}

func TestDeleteMarkersCrossTheNetworkOnlyIfTheyAreListed(t *testing.T) {
	const markers = 30_000
	f := newBigFolder(t, 4)
	f.markers = true
	f.store(0, markers, false)
	f.store(markers, markers+1, true)
	for _, most := range []int{15, 3} { // the first listing reads them, and the second has their range
		f.page(f.outsider(), coord.Selection{Limit: 1}, markers)
		if f.requests > most || f.entries > 1000 {
			t.Errorf("a page took %d requests and %d entries", f.requests, f.entries)
		}
	}
	f.page(f.outsider(), coord.Selection{Limit: 1000, Markers: true}, 0)
}

// One owner has missed some deletes, and the others hide their markers.
func TestAHiddenMarkerHidesAnotherOwnersFile(t *testing.T) {
	const deleted = 200
	f := newBigFolder(t, 3)
	f.markers = true
	f.store(0, deleted+1, true)
	f.net.Meddle = func(p *world.Packet) { p.Lost = p.Lost || scans()(p) }
	all := f.nodes
	f.nodes = all[1:]
	f.store(0, deleted, false)
	f.nodes = all
	f.page(all[1], coord.Selection{Limit: 1}, deleted)
}

func TestAListingPassesDeletedFilesWithAnOwnerPaused(t *testing.T) {
	f := newBigFolder(t, 4)
	f.store(0, 10_000, false)
	f.store(10_000, 10_001, true)
	f.node(f.config.Route(1).Last().Owners[0]).process.Pause()
	began := f.Elapsed()
	f.page(f.outsider(), coord.Selection{Limit: 1}, 10_000)
	if took := f.Elapsed() - began; took > 200*ms {
		t.Errorf("it took %v of fake time", took)
	}
}

func TestAListingStopsWhenItsClientHasGone(t *testing.T) {
	f := newBigFolder(t, 4)
	f.store(0, 30_000, false)
	err := f.try(f.outsider(), func(c *session) error {
		_, err := c.List("b", coord.Selection{Limit: 1, Abandoned: func() bool { return f.requests > 0 }})
		return err
	})
	f.Run(time.Second)
	if !errors.Is(err, coord.ErrAbandoned) || f.requests > 3 {
		t.Errorf("after %d requests: error %v", f.requests, err)
	}
}
