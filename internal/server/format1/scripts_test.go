package format1_test

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"baton.example/baton/internal/check/format1disk"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/proto/wire"
	"baton.example/baton/internal/server/coord"
	"baton.example/baton/internal/store/disk"
	"baton.example/baton/internal/sys/env"
)

const blobSize = record.InlineLimit + 1

// block resets the requests that match, until it is lifted.
func (c *cluster) block(match func(p *world.Packet) bool) (lift func()) {
	c.net.Meddle = func(p *world.Packet) { p.Reset = p.Reply == nil && match(p) }
	return func() { c.net.Meddle = nil }
}

// holdUpMigration lets no new blob become durable.
func (c *cluster) holdUpMigration() (lift func()) {
	return c.block(func(p *world.Packet) bool { return p.Request.PutCopy != nil })
}

func TestACopyThatFailsItsETagGivesWayToAnother(t *testing.T) {
	c := newCluster(t, 1)
	data := content(1, blobSize)
	names := []string{"a", "b", "c", "d", "e", "f"} // so that each holder's share has some
	for _, name := range names {
		r := c.oldRecord(1, data)
		giveRecord(name, r, c.nodes[:3]...)
		giveBytes(name, r, content(2, blobSize), c.nodes[:2]...)
		giveBytes(name, r, data, c.nodes[2])
	}
	c.upgrade(nil)
	c.awaitMigration()
	for _, name := range names {
		c.expect(name, data)
	}
}

func TestAFileThatFailsItsETagEverywhereIsReportedAndKept(t *testing.T) {
	c := newCluster(t, 1)
	r, stored := c.oldRecord(1, content(1, blobSize)), content(2, blobSize)
	giveRecord("bad", r, c.nodes[:3]...)
	giveBytes("bad", r, stored, c.nodes[:3]...)
	c.oldFile("good", blobSize)
	c.upgrade(nil)
	c.Run(time.Minute)
	status := c.status()
	troubles := strings.Join(status.MigrationTroubles(), "\n")
	if status.Routes.Migrating != 1 || strings.Count(troubles, `"bad" in old: its bytes do not match its ETag`) != 3 || c.nodes[0].hasOld("good") {
		t.Fatalf("%d routes are migrating: %s", status.Routes.Migrating, troubles)
	}
	c.expect("bad", stored)
	c.do(c.nodes[4].process, func() error {
		_, err := write(c.nodes[4].objects, "bad", stored)
		return err
	})
	c.awaitMigration()
}

// Two owners agree on a small file, so the chunks of the key look like garbage. They belong to a write that reached only the third.
func TestALoneRecordFromFormat1CannotWinOnceItsBytesAreGone(t *testing.T) {
	c := newCluster(t, 1)
	small, large := content(1, 100), content(2, blobSize)
	lone := c.oldRecord(2, large)
	giveRecord("k", c.oldRecord(1, small), c.nodes[:2]...)
	giveRecord("k", lone, c.nodes[2])
	giveBytes("k", lone, large, c.nodes[:2]...)
	c.upgrade(nil, c.nodes[2])
	c.awaitServing(c.nodes[:2]...)
	c.until("dropping the chunks", func() bool { return !c.nodes[0].hasOld("k") && !c.nodes[1].hasOld("k") })
	c.boot(c.nodes[2])
	c.awaitMigration()
	c.expect("k", small)
}

// A write is acknowledged between a migrator's copy and its round.
func TestMigratingNeverUndoesAWrite(t *testing.T) {
	c := newCluster(t, 1)
	c.oldFile("k", blobSize)
	copied, written := false, false
	c.block(func(p *world.Packet) bool {
		copied = copied || p.Request.PutCopy != nil
		return p.Request.PutCopy != nil && p.From != "s5" && !written
	})
	c.upgrade(nil)
	c.until("copying", func() bool { return copied })
	data := content(2, blobSize)
	c.do(c.nodes[4].process, func() error {
		_, err := write(c.nodes[4].objects, "k", data)
		return err
	})
	written = true
	c.awaitMigration()
	c.expect("k", data)
}

// The record that names a migrator's blobs reaches only its own disk, or none if the route has moved. Whoever migrates next, the old bytes must still be there.
func TestAMigratorThatDiesInMidCommitLosesNothing(t *testing.T) {
	for seed := range uint64(6) {
		c := newCluster(t, seed)
		old, data := c.oldFile("k", blobSize)
		var migrator *node
		lift := c.block(func(p *world.Packet) bool {
			if p.Request.Commit != nil && migrator == nil {
				migrator = c.nodes[p.From[1]-'1']
			}
			return p.Request.Commit != nil
		})
		owners := []config.Owners{{1, 2, 3}, {4, 5, 6}}[seed%2]
		c.upgrade([]config.Delta{{Fix: []config.Fix{{Route: 1, Owners: owners}}}})
		c.until("committing", func() bool { return migrator != nil })
		c.Run(time.Duration(seed/2) * 15 * time.Second) // the longest wait outlasts the commit's patience
		c.cutPower(migrator)
		lift()
		c.expect("k", data)
		c.Run(5 * time.Second)
		c.boot(migrator)
		c.awaitMigration()
		if now := c.expect("k", data); now.Origin != old.Origin || now.Meta.Modified != old.Meta.Modified {
			t.Fatalf("the file was %+v, and is %+v", old, now)
		}
	}
}

// slowClient takes one chunk at a time, and pauses after each.
type slowClient struct {
	bytes.Buffer
	rt    env.Runtime
	pause time.Duration
}

func (*slowClient) KeepingUp() bool { return false }

func (s *slowClient) CatchUp() error {
	env.Sleep(s.rt, s.pause)
	return nil
}

// download begins to read a file, and returns what waits for the end.
func (c *cluster) download(name string, pause time.Duration, want []byte) (finish func()) {
	n := c.nodes[servers-1]
	c.awaitServing(n)
	client, ended := &slowClient{rt: n.process, pause: pause}, false
	n.process.Go(func() {
		if _, err := read(n.objects, name, client); err != nil {
			c.Fail(err)
		}
		ended = true
	})
	c.until("the first bytes", func() bool { return client.Len() > 0 })
	return func() {
		c.t.Helper()
		c.until("the download", func() bool { return ended })
		if !bytes.Equal(client.Bytes(), want) {
			c.t.Fatalf("the download has %d bytes of %d, or the wrong ones", client.Len(), len(want))
		}
	}
}

func TestAStalledDownloadFollowsItsFileIntoGroups(t *testing.T) {
	c := newCluster(t, 1)
	_, data := c.oldFile("k", 5*format1disk.ChunkSize)
	lift := c.holdUpMigration()
	c.upgrade(nil)
	finish := c.download("k", 40*time.Second, data)
	lift()
	c.awaitMigration()
	finish()
}

func TestAMovingDownloadOutlastsTheDeletionOfItsOldFile(t *testing.T) {
	c := newCluster(t, 1)
	_, data := c.oldFile("k", 20*format1disk.ChunkSize)
	lift := c.block(func(p *world.Packet) bool { return p.Request.PutCopy != nil || isPromise(p.Request) })
	c.upgrade(nil)
	finish := c.download("k", grace/4, data)
	c.do(c.nodes[4].process, func() error {
		_, err := write(c.nodes[4].objects, "k", nil)
		return err
	})
	lift()
	finish()
	c.awaitMigration()
}

func isPromise(req *wire.Request) bool { return req.Query != nil && req.Query.Intent == wire.Promise }

func TestMigratingNeedsLittleSpareDisk(t *testing.T) {
	const files, size = 300, 100 << 10
	c := newCluster(t, 1)
	for i := range files {
		c.oldFile(etag([]byte{byte(i), byte(i >> 8)}), size)
	}
	c.upgrade(nil, c.nodes[3:]...)
	used := func() (sum int64) {
		for _, n := range c.nodes[:3] {
			sum += n.disk.FolderSize() + n.disk.Folder(1).FolderSize()
		}
		return sum
	}
	before, peak := used(), int64(0)
	var watch func()
	watch = func() {
		peak = max(peak, used())
		c.After(2*time.Millisecond, watch)
	}
	watch()
	c.awaitServing(c.nodes[:3]...)
	c.until("migrating", func() bool { return len(c.config.OldHolders(c.config.Route(1))) == 0 })
	t.Logf("the disks held %d bytes before, %d at the peak and %d after", before, peak, used())
	if peak > before+before/4 {
		t.Fail()
	}
}

// The route has moved, so the migrator's commit reaches no owner, not even itself. It lives on to hear that the commit has failed.
func TestAMigrationWhoseCommitTimesOutDropsNothing(t *testing.T) {
	c := newCluster(t, 1)
	_, data := c.oldFile("k", blobSize)
	c.renewEvery = time.Hour // or a rising floor would end the round before its commit had timed out
	migrator, commits := "", 0
	c.net.Meddle = func(p *world.Packet) {
		switch req := p.Request; {
		case req.Commit != nil && len(req.Commit.Record.Blobs) > 0:
			p.Lost = true
			commits++
		case req.PutCopy != nil && p.Reply == nil:
			// Another migrator would hold a copy of its own, and could save the file by committing that.
			migrator = cmp.Or(migrator, p.From)
			p.Reset = p.From != migrator
		}
	}
	c.upgrade([]config.Delta{{Fix: []config.Fix{{Route: 1, Owners: config.Owners{4, 5, 6}}}}})
	c.until("committing", func() bool { return commits > 0 })
	c.Run(3 * coord.Patience)
	c.expect("k", data)
	c.net.Meddle = nil
	c.awaitMigration()
	c.expect("k", data)
}

// The deleted files come after one that finds no room, in the order in which the servers walk their keys.
func TestDeletesFreeAFullClusterAndLetItMigrate(t *testing.T) {
	const files, size = 100, 50 << 10
	c := newCluster(t, 1)
	name := func(i int) string { return fmt.Sprintf("%02d", i) }
	_, first := c.oldFile(name(0), size)
	for i := 1; i < files; i++ {
		c.oldFile(name(i), size)
	}
	lift := c.holdUpMigration()
	c.upgrade(nil)
	c.awaitServing(c.nodes...)
	for _, n := range c.nodes {
		n.disk.SetCapacity(n.disk.FolderSize() + n.disk.Folder(1).FolderSize() + reserve + 64<<10)
	}
	c.Run(3 * time.Second)
	lift()
	c.Run(time.Minute)
	if troubles := strings.Join(c.status().MigrationTroubles(), "\n"); !strings.Contains(troubles, "no group has room") {
		t.Fatalf("the test needs the migration to be stuck for room: %s", troubles)
	}
	for i := files * 3 / 4; i < files; i++ {
		c.do(c.nodes[0].process, func() error {
			_, err := write(c.nodes[0].objects, name(i), nil)
			return err
		})
	}
	c.Run(time.Minute)
	for _, n := range c.nodes[:3] {
		if n.hasOld(name(files - 1)) {
			t.Fatalf("%s keeps the bytes of a deleted file", n.name)
		}
	}
	c.awaitMigration()
	c.expect(name(0), first)
}

// The copies were made before the upgrade, and are put back after the migration has ended.
func TestServersThatAreRestoredFromOldCopiesServeTheirOldBytes(t *testing.T) {
	c := newCluster(t, 1)
	_, data := c.oldFile("k", blobSize)
	lift := c.holdUpMigration()
	c.upgrade(nil)
	c.awaitServing(c.nodes...)
	var copies []*disk.Mem
	for _, n := range c.nodes[:3] {
		copies = append(copies, n.disk.Synced(c.Rand))
	}
	lift()
	c.awaitMigration()
	c.holdUpMigration()
	for i, n := range c.nodes[:3] {
		c.cutPower(n)
		n.disk = copies[i]
	}
	for _, n := range c.nodes[:3] {
		c.boot(n)
	}
	c.awaitServing(c.nodes...)
	c.Run(5 * time.Second)
	var found *api.Audited
	c.do(c.outside, func() (err error) {
		if _, err = c.operator().Salvage(api.Salvage{Confirm: true}); err == nil {
			found, err = c.operator().AuditAll(nil)
		}
		return err
	})
	if found.Checked != 1 || len(found.Lost)+found.Unreachable > 0 {
		t.Errorf("the audit says %+v", *found)
	}
	c.expect("k", data)
}
