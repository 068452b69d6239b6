package owner

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/feed"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/store/records"
)

const self config.ServerID = 1

// rig is server 1 of five, with one bucket whose first window it owns with servers 2 and 3.
type rig struct {
	*Owner
	t       *testing.T
	world   *world.World
	disk    *disk.Mem
	process *world.Process
	config  *config.Config
	// readTime is how long each read of the index takes.
	readTime time.Duration
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, world: world.New(1), disk: disk.NewMem(rand.New(rand.NewPCG(1, 1))), config: &config.Config{}}
	t.Cleanup(r.world.Close)
	r.disk.SetSyncTime(time.Millisecond)
	r.change(config.Delta{Format: format.Newest, Boots: []config.Boot{{Name: "s1"}, {Name: "s2"}, {Name: "s3"}, {Name: "s4"}, {Name: "s5"}}})
	r.open()
	r.change(config.Delta{CreateBuckets: []config.NewBucket{{Name: "b", Owners: config.Owners{1, 2, 3}}}})
	return r
}

func (r *rig) open() {
	r.process = r.world.NewProcess("s1")
	r.do(func() {
		files, index := r.disk.Mount(r.process)
		st, err := records.Open(records.Options{Runtime: r.process, Disk: files, Index: slowIndex{index, r}, Log: slog.New(slog.DiscardHandler), Fatal: r.world.Fail})
		if err == nil {
			r.Owner, err = Open(Options{
				Runtime: r.process, Store: st, Feed: feed.New(r.process, r.config), Self: self, Boot: r.config.Server(self).Boot, Page: 2,
				Fenced: func(config.RouteID) {}, Progressed: func() {},
			})
		}
		if err != nil {
			r.world.Fail(err)
		}
	})
}

// reboot cuts the power and starts the server again, on the given disk.
func (r *rig) reboot(on *disk.Mem) {
	r.process.Kill()
	r.disk.PowerLoss()
	r.disk = on
	r.change(config.Delta{Boots: []config.Boot{{Name: "s1", Intact: true}}})
	r.open()
}

func (r *rig) do(f func()) {
	r.t.Helper()
	if !r.process.Do(time.Minute, f) {
		r.t.Fatalf("stuck: %v", r.world.Err())
	}
}

func (r *rig) change(d config.Delta) {
	r.t.Helper()
	next, _, err := r.config.Apply(d.Encode())
	if err != nil {
		r.t.Fatal(err)
	}
	r.config = next
	if r.Owner != nil {
		r.Feed.Publish(next, nil)
	}
}

func key(name string) record.Key { return record.Key{Bucket: 1, Name: name} }

// under returns the head of a request for a key that begins now, under the last fixed window.
func (r *rig) under(name string) wire.Under {
	route := r.config.RouteOf(key(name))
	return wire.NewUnder(route, route.Last())
}

func (r *rig) fix(owners config.Owners) wire.Under {
	r.change(config.Delta{Fix: []config.Fix{{Route: 1, Owners: owners}}})
	return r.under("")
}

func (r *rig) complete(u wire.Under) {
	p := []config.Progress{{Route: u.Route, Window: u.Window}}
	r.change(config.Delta{Settle: p, AllPulled: p, Complete: p})
}

func commitOf(u wire.Under, name string, counter uint64) *wire.Commit {
	v := record.Ballot{Window: u.Window, Counter: counter}
	return &wire.Commit{Under: u, Key: key(name), Record: record.Record{Ballot: v, Origin: v, Stamp: u.Window, Live: true}}
}

func (r *rig) commit(u wire.Under, name string, counter uint64) (reply *wire.Reply) {
	r.do(func() { reply = r.Commit(commitOf(u, name, counter)) })
	return reply
}

func (r *rig) query(u wire.Under, name string) (reply *wire.Reply) {
	r.do(func() { reply = r.Query(&wire.Query{Under: u, Key: key(name)}) })
	return reply
}

// scanAll reads pages until the scan is done, and returns the names shown and the cursor.
func (r *rig) scanAll(u wire.Under, cursor wire.Cursor) (names []string, _ wire.Cursor) {
	r.t.Helper()
	for done := false; !done; {
		var reply *wire.Reply
		r.do(func() { reply = r.Scan(&wire.Scan{Pull: true, Routes: []wire.ScanRoute{{Under: u, Cursor: cursor}}}) })
		v := reply.Scan.Routes[0]
		if v.Status != wire.OK {
			r.t.Fatalf("scan: %v", v.Status)
		}
		for _, d := range reply.Scan.Digests {
			names = append(names, d.Key.Name)
		}
		cursor, done = v.Cursor, v.Done
	}
	return names, cursor
}

func (r *rig) want(reply *wire.Reply, status wire.Status) *wire.Reply {
	r.t.Helper()
	if reply.Status != status {
		r.t.Fatalf("got %v %s, want %v", reply.Status, reply.Problem, status)
	}
	return reply
}

func (r *rig) wantCounter(u wire.Under, name string, counter uint64) {
	r.t.Helper()
	if got := r.want(r.query(u, name), wire.OK).Entries[0].Record.Ballot.Counter; got != counter {
		r.t.Fatalf("%s has counter %d, want %d", name, got, counter)
	}
}
