package sim

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"baton.example/baton/internal/check/history"
	"baton.example/baton/internal/check/s3test"
	"baton.example/baton/internal/check/world"
	"baton.example/baton/internal/ops/admin"
	"baton.example/baton/internal/proto/api"
	"baton.example/baton/internal/proto/config"
	"baton.example/baton/internal/proto/record"
	"baton.example/baton/internal/server/object"
)

const (
	// livedInDisk is the size of a server's first disk. The other two are twice and three times as large.
	livedInDisk = 1536 << 10
	// fullness is the share of their room for pieces that the servers use.
	fullness = 0.75

	oldBucket   = "old"
	oldFileSize = 60_000
	// firstOldValue is above the value of any call.
	firstOldValue history.Value = 1 << 20
)

const livedInStorm Mark = "storm on a fleet that is three quarters full"

// ExpectedOfLivedIn returns the marks that a few seeds of RunLivedIn must reach between them.
func ExpectedOfLivedIn() []Mark {
	return []Mark{livedInStorm, slotMoved, blobWritten, diskLate, floorRose}
}

// RunLivedIn is a storm on a fleet as users have it: three quarters full, with three disks of unequal size in each server,
// and grown from half its servers. Every order must go through before the storm, and every old file must be whole after it.
func RunLivedIn(seed uint64, trace io.Writer) Result {
	return run(seed, trace, drawLivedInProfile, func(s *sim) []func() {
		f := &fleet{sim: s}
		return []func(){s.begin, f.age, f.giveOrders, s.storm, s.outlastOneFault, s.recover, f.checkOldFiles}
	})
}

func drawLivedInProfile(w *world.World) profile {
	p := drawPlainProfile(w)
	p.isDrill, p.servers, p.furtherDisks, p.diskSize, p.scratchFiles = false, config.Copies, 2, livedInDisk, 0
	p.pBlob, p.pLarge, p.pDrain = world.Pick(w, 0.5, 1), 0, 0 // a zone's other server has no room for a drain
	p.faults = append(p.faults, world.Pick(w, delayDisks, damageDisk, crash))
	return p.varied(w)
}

// fleet has the files that fill the disks. No client touches them.
type fleet struct {
	*sim
	oldFiles int
}

// age fills the servers, doubles them, rebalances, and fills them again.
func (f *fleet) age() {
	f.createBucket(oldBucket)
	f.await("creating a bucket", refusalLimit, func() bool { return f.config.BucketNamed(oldBucket) != nil })
	f.fillUp()
	f.servers *= 2
	for len(f.nodes) < f.servers {
		f.addNode()
	}
	f.Run(2 * time.Second) // until they have reported their disks
	f.carryOut("rebalance", func(c *admin.Client) (*api.Moved, error) { return c.Rebalance(api.Rebalance{}) })
	f.fillUp()
	f.reachIf(livedInStorm, f.Err() == nil)
}

func (f *fleet) usedShare() float64 {
	var used, room int64
	for _, n := range f.nodes {
		for _, d := range n.pieces.Disks() {
			used, room = used+d.Used, room+d.Room
		}
	}
	return float64(used) / float64(used+room)
}

func (f *fleet) fillUp() {
	for f.Err() == nil && f.usedShare() < fullness {
		w := object.Write{Bucket: oldBucket, Key: fmt.Sprint(f.oldFiles), Size: oldFileSize}
		w.Body = &body{value: firstOldValue + history.Value(f.oldFiles), size: oldFileSize}
		f.succeed(fmt.Sprintf("a write at %.0f%% full", 100*f.usedShare()), func(co *session) error {
			_, err := co.Write(w)
			return err
		})
		f.oldFiles++
	}
}

// succeed runs a request of a calm cluster, and waits for it.
func (f *fleet) succeed(what string, request func(*session) error) {
	n, err := f.coordinator(nil), error(Stuck)
	n.process.Do(settleLimit, func() { err = request(n.coord) })
	if err != nil {
		f.failf(Stuck, "%s failed: %v", what, err)
	}
}

func (f *fleet) giveOrders() {
	f.carryOut("split", func(c *admin.Client) (*api.Moved, error) { return c.Split(api.Split{Bucket: oldBucket}) })
	f.carryOut("loan", func(c *admin.Client) (*api.Moved, error) {
		return c.Move(api.Move{Bucket: oldBucket, For: time.Second})
	})
	f.carryOut("move", func(c *admin.Client) (*api.Moved, error) {
		return c.Move(api.Move{Bucket: oldBucket, Replace: 1 + f.IntN(config.Copies)})
	})
}

// carryOut gives an order, and waits until it is complete.
func (f *fleet) carryOut(what string, order func(*admin.Client) (*api.Moved, error)) {
	err := error(Stuck)
	f.outside.Do(2*settleLimit, func() {
		var moved *api.Moved
		if moved, err = order(f.operator()); err == nil {
			_, err = f.operator().Follow(context.Background(), moved.Plan, settleLimit, nil)
		}
	})
	if err != nil {
		f.failf(Stuck, "a %s at %.0f%% full: %v\n%s", what, 100*f.usedShare(), err, f.describeRoutes())
	}
}

// checkOldFiles reads each file, and looks for its blobs on all of their holders.
func (f *fleet) checkOldFiles() {
	for i := 0; i < f.oldFiles && f.Err() == nil; i++ {
		got := &verifier{value: firstOldValue + history.Value(i)}
		var blobs []record.Blob
		f.succeed("a read of old file "+fmt.Sprint(i), func(co *session) error {
			file, err := s3test.Read(co, oldBucket, fmt.Sprint(i), s3test.Whole)
			if err == nil {
				blobs = file.Blobs
				_, err = file.Body.SendTo(got)
			}
			return err
		})
		if f.Err() == nil && (got.wrong || got.offset != oldFileSize) {
			f.failf(Bytes, "old file %d has other bytes", i)
		}
		for _, b := range blobs {
			f.await("restoring blob "+blobText(b.ID), settleLimit, func() bool { return f.isRestored(b.ID) })
		}
	}
}

// isRestored reports whether a blob has all of its copies, or all of its shards.
func (f *fleet) isRestored(blob record.BlobID) bool {
	g, wanted := f.config.Group(blob.Group()), f.membersOf(blob)
	if g != nil && g.IsWide() {
		shards := 0
		for slot, id := range g.Holders {
			if f.hasPiece(f.node(id), blob.Shard(slot)) {
				shards++
			}
		}
		if shards == len(g.Holders) {
			return true
		}
		wanted = g.Holders[:config.Copies]
	}
	return !slices.ContainsFunc(wanted, func(id config.ServerID) bool { return !f.hasPiece(f.node(id), blob) })
}
