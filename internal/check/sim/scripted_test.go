package sim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"baton.example/baton/internal/check/harness"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/format"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/blob"
	"baton.example/baton/internal/server/object"
	"baton.example/baton/internal/server/upload"
	"baton.example/baton/internal/store/records"
)

// scripted returns a calm cluster, for cases that random seeds reach too rarely to be relied on.
func scripted(t *testing.T, servers int, renew time.Duration, buckets ...string) *sim {
	return scriptedWith(t, servers, config.Settings{LookBack: time.Second, RenewEvery: renew, Grace: 2 * time.Second, ReplaceAfter: time.Hour}, buckets...)
}

func scriptedWith(t *testing.T, servers int, settings config.Settings, buckets ...string) *sim {
	return scriptedAt(t, format.Newest, servers, settings, buckets...)
}

// A change to the product reshuffles every script as another seed would, so a script must pass at any shift.
var shift = flag.Uint64("shift", 0, "add this to the seed of every scripted test")

// isPlainRun reports whether the tests run with neither -all nor -run, as under the README's command.
func isPlainRun() bool {
	return flag.Lookup("all").Value.String() == "false" && flag.Lookup("test.run").Value.String() == ""
}

func takesMinutes(t *testing.T) {
	if isPlainRun() {
		t.Skip("takes minutes, so it needs -all or -run")
	}
}

// newWorld returns a world that is closed with the test. Worlds share nothing, so the test runs beside others.
func newWorld(t *testing.T, seed uint64) *world.World {
	harness.Parallel(t)
	w := world.New(seed + *shift)
	t.Cleanup(w.Close)
	return w
}

func scriptedAt(t *testing.T, level format.Level, servers int, settings config.Settings, buckets ...string) *sim {
	w := newWorld(t, 1)
	s := newSim(w, profile{servers: servers, zones: 7, controls: 1, syncTime: ms, settings: settings,
		tuning: records.Tuning{SegmentSize: 64 << 10, Reserve: 256 << 10}})
	s.startControlPlane()
	if level < format.Newest {
		succeeds(t, s.ledger.BeginAt(level))
	}
	s.startNodes()
	for _, b := range buckets {
		s.do(t, s.nodes[0], func(c *session) error { return c.CreateBucket(b) })
	}
	return s
}

func (s *sim) try(n *node, f func(*session) error) error {
	err := errors.New("stuck")
	n.process.Do(time.Minute, func() { err = f(n.coord) })
	return errors.Join(err, s.Err())
}

func (s *sim) do(t *testing.T, n *node, f func(*session) error) {
	t.Helper()
	if err := s.try(n, f); err != nil {
		t.Fatal(err)
	}
}

func putOf(bucket, name string, size int) func(*session) error {
	return func(c *session) error {
		w := object.Write{Bucket: bucket, Key: name}
		if size >= 0 {
			w.Body, w.Size = blob.From(bytes.NewReader(make([]byte, size))), int64(size)
		}
		_, err := c.Write(w)
		return err
	}
}

func getOf(bucket, name string) func(*session) error {
	return func(c *session) error { _, err := c.Read(object.Read{Bucket: bucket, Key: name}); return err }
}

// planMove plans to replace one owner of bucket "b" much later. It returns an owner that stays, and the planned one.
func (s *sim) planMove(t *testing.T) (staying, planned *node) {
	s.outside.Do(time.Minute, func() {
		m := api.Move{Bucket: "b", Replace: 1, In: 10 * time.Minute}
		if _, err := admin.NewClient(s.outside, s.net.From(s.outside), s.memberNames()).Move(m); err != nil {
			t.Error(err)
		}
	})
	r := s.config.Route(1)
	for _, id := range r.Planned[0].Owners {
		if r.Last().Owners.Has(id) {
			staying = s.node(id)
		} else {
			planned = s.node(id)
		}
	}
	return staying, planned
}

// A planned owner that once owned the route can hold a write that never won. Finishing assumes that no owner gains one.
func TestAnOwnerTakesNothingFromAPlannedOwner(t *testing.T) {
	s := scripted(t, 4, time.Hour, "b")
	_, planned := s.planMove(t)
	s.Run(2 * time.Second)
	key, v := record.Key{Bucket: 1, Name: "k"}, record.Ballot{Window: 1, Counter: 1}
	planned.process.Do(time.Second, func() {
		_ = planned.store.Submit(records.Batch{Merge: []record.Entry{{Key: key, Record: record.Record{Ballot: v, Origin: v, Stamp: 1, Live: true}}}}).Wait()
	})
	s.Run(10 * time.Second)
	for _, n := range s.nodes {
		if e, err := n.store.Get(key, false); err != nil || e.Record.Live != (n == planned) {
			t.Errorf("%s has %+v, %v", n.name, e.Record, err)
		}
	}
}

// The planned owner of an ordinary move is paused across a floor rise, and wakes with a file that has since been deleted.
func TestAPlannedOwnerBringsNoDeletedFileBack(t *testing.T) {
	s := scripted(t, 4, 30*time.Second, "b")
	route := func() *config.Route { return s.config.Route(1) }
	s.do(t, s.nodes[0], putOf("b", "k", 10))
	a, n := s.planMove(t)
	s.RunUntil(time.Minute, func() bool { return route().Last().Num == 2 })
	s.Run(200 * ms)
	n.process.Pause()
	s.do(t, a, putOf("b", "k", -1))
	s.Run(15 * time.Second)
	if route().Floor() != 2 {
		t.Fatalf("the floor is %d", route().Floor())
	}
	s.net.Meddle = func(p *world.Packet) { // its config takes 50 ms to arrive
		if p.Request.Watch != nil && p.From == n.name {
			p.Delay += 50 * ms
		}
	}
	mend := s.net.Cut("c1", n.name)
	n.process.Resume()
	s.Run(5 * time.Second)
	mend()
	if err := s.try(a, getOf("b", "k")); !errors.Is(err, object.ErrNoSuchKey) {
		t.Fatalf("GET of the deleted file: error %v", err)
	}
}

func TestARottenBodyThatNobodyElseHasHoldsUpNoFloor(t *testing.T) {
	s := scripted(t, 3, 5*time.Second, "rotten", "other")
	n := s.nodes[0]
	v := record.Ballot{Window: 1, Counter: 1}
	n.process.Do(time.Second, func() { // the state in which readPiece leaves an unacknowledged write
		_ = n.store.Submit(records.Batch{Merge: []record.Entry{{Key: record.Key{Bucket: 1, Name: "k"},
			Record: record.Record{Ballot: v, Origin: v, Stamp: 1, Live: true, Size: 10}}}}).Wait()
	})
	s.Run(3 * time.Minute)
	if a, b := s.config.Route(1).Floor(), s.config.Route(2).Floor(); a < 10 || b < 10 {
		t.Errorf("after 3 minutes the floors are %d (its route) and %d (another bucket)", a, b)
	}
}

func TestAFullServerThatRestartsGetsItsSpaceBack(t *testing.T) {
	t.Run("pieces", func(t *testing.T) {
		fillRestartAndDelete(t, 50<<10, func(n *node) bool { return n.store.Full() || n.pieces.Disks()[0].Room < 50<<10 })
	})
	t.Run("records", func(t *testing.T) {
		fillRestartAndDelete(t, record.InlineLimit, func(n *node) bool { return n.store.Full() })
	})
}

func fillRestartAndDelete(t *testing.T, size int, isFull func(*node) bool) {
	s := scripted(t, 3, time.Hour, "a", "b")
	full, c := s.nodes[2], s.nodes[0]
	full.disk.SetCapacity(4 << 20)
	files := 0
	for ; !isFull(full); files++ {
		s.do(t, c, putOf("a", fmt.Sprint("big", files), size))
	}
	for i := range 40 {
		s.do(t, c, putOf("a", fmt.Sprint("small", i), 8<<10))
	}
	s.kill(full)
	s.boot(full)
	s.Run(5 * time.Second)
	for i := range files {
		s.do(t, c, putOf("a", fmt.Sprint("big", i), -1))
	}
	s.Run(3 * time.Minute)
	if isFull(full) {
		t.Errorf("still full 3 minutes after all %d big files were deleted", files)
	}
	s.kill(s.nodes[1])
	s.Run(10 * time.Second)
	if err := s.try(c, getOf("b", "never-written")); !errors.Is(err, object.ErrNoSuchKey) {
		t.Errorf("with one server down, a read of another bucket: %v", err)
	}
}

func TestBusyHoldersAreNotFloodedWithTheSameBlob(t *testing.T) {
	s := scripted(t, 3, time.Hour, "b")
	busyUntil, sent := s.outside.Elapsed()+4*time.Second, map[string]int{}
	s.net.Meddle = func(p *world.Packet) {
		if p.Request.PutCopy != nil && p.Reply != nil && s.outside.Elapsed() < busyUntil {
			*p.Reply = wire.Reply{Status: wire.NotReady}
			sent[p.From]++
		}
	}
	s.do(t, s.nodes[0], putOf("b", "k", 50<<10))
	if late := s.outside.Elapsed() - busyUntil; late < 0 || late > 2*time.Second {
		t.Errorf("the write ended %v after the owners had room", late)
	}
	for name, n := range sent {
		if n > 5 {
			t.Errorf("%s refused the blob %d times in 4 s", name, n)
		}
	}
}

// With so long a grace, package reclaim cannot be what frees them.
func putInParts(name string) func(*session) error {
	return func(c *session) (err error) {
		u := record.Upload{File: name}
		if u.ID, err = c.CreateUpload(filesBucket, u.File, nil, nil); err != nil {
			return err
		}
		if err := s3test.WritePart(c, filesBucket, u, 1, object.Write{Body: blob.From(bytes.NewReader([]byte("part"))), Size: 4}, record.Meta{}); err != nil {
			return err
		}
		_, err = c.Complete(upload.Completion{Bucket: filesBucket, Upload: u, ETag: "whole",
			Assemble: func(_ []record.Header, stored []upload.Part) ([]record.Part, record.Meta, error) {
				return []record.Part{stored[0].Part}, record.Meta{ETag: "whole"}, nil
			}})
		return err
	}
}

func TestADeletedFilesPartsAreFreedAtOnce(t *testing.T) {
	s := scriptedWith(t, 3, config.Settings{RenewEvery: time.Hour, Grace: time.Hour, ReplaceAfter: time.Hour}, filesBucket)
	n := s.nodes[0]
	s.do(t, n, putInParts("k"))
	s.Run(time.Second)
	s.do(t, n, putOf(filesBucket, "k", -1))
	s.Run(time.Second)
	if s.keepsStrayPart(n) {
		t.Error("a part is still live a second after its file was deleted")
	}
}
